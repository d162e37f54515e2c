package dev.semel.simulator.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.semel.api.Application;
import dev.semel.api.Registry;
import dev.semel.api.Settings;
import dev.semel.app.Handlers;
import dev.semel.app.NodeApplications;
import dev.semel.app.NodeApplications.Standing;
import dev.semel.base.Digests;
import dev.semel.format.Deployment;
import dev.semel.format.Deployment.Jar;
import dev.semel.format.FeatureLevel;
import dev.semel.format.JarSettings;
import dev.semel.server.deploy.JarStore;
import dev.semel.server.deploy.LoadedJars;
import dev.semel.server.map.StatusJson;
import dev.semel.simulator.check.OneJar;
import dev.semel.simulator.world.Prng;
import dev.semel.simulator.world.Rare;
import dev.semel.simulator.world.Violation;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * A process's jars, and its cluster file. The jars' bytes mean nothing, and each loads as an
 * application that knows its jar and its setting. The file may be wrong at any start.
 */
final class FakeJars implements JarStore {
  /** So small that a jar travels in several parts. */
  private static final int SMALL_PART = 3;

  /** The entry among a machine's jars that notes its last deployment. */
  private static final String KEPT = "deployment";

  private static final String APP = "tariff";
  private static final String FIRST = "first";

  /** Reads the one setting of a jar, whose name later jars may have changed. */
  private record Tariff(String setting) implements Application {
    @Override
    public String name() {
      return APP;
    }

    @Override
    public void register(Registry registry, Settings settings) {
      var _ = settings.text(setting, "");
    }
  }

  private final Machine machine;
  private final NodeApplications applications;
  private final Function<Jar, Application> loader;
  private final Map<String, byte[]> partial = new HashMap<>();
  private final Prng prng;
  private final JarSettings listed;
  private final boolean hasLeftover;

  /** The jars that this process's release refuses, though an earlier one ran them. */
  private List<Jar> refused = List.of();

  FakeJars(Machine machine, NodeApplications applications, Function<Jar, Application> loader) {
    this.machine = machine;
    this.applications = applications;
    this.loader = loader;
    prng = machine.cluster.world.prng();
    Map<String, String> table = new HashMap<>();
    table.put(settingOf(FIRST), prng.chance(0.05) ? OneJar.STRAY + stray() : OneJar.LISTED);
    hasLeftover = prng.chance(0.1);
    if (hasLeftover) {
      table.put("leftover", OneJar.STRAY);
    }
    listed = new JarSettings(Map.of(APP, table));
  }

  /** A jar's content is its name. */
  static Jar named(String name) {
    byte[] content = name.getBytes(UTF_8);
    return new Jar(
        name, HexFormat.of().formatHex(Digests.sha256().digest(content)), content.length);
  }

  /** The settings that give a jar this value. */
  static JarSettings settingsFor(Jar jar, String value) {
    return new JarSettings(Map.of(APP, Map.of(settingOf(jar.name()), value)));
  }

  /** A jar's name ends with its setting's, if that has been renamed. */
  private static String settingOf(String jar) {
    return jar.contains("/") ? jar.substring(jar.indexOf('/') + 1) : "fee";
  }

  /**
   * Begins with what the disk remembers, or else with the cluster file's jar, which now and then is
   * another than the other nodes'. A cluster that is yet to be upgraded has its first jar from a
   * release that logged no settings.
   */
  void start() {
    if (machine.featureLevel() < FeatureLevel.HIGHEST && !has(KEPT)) {
      keep(Deployment.NONE.next(List.of(stored(FIRST)), null));
    }
    if (has(KEPT) && prng.chance(0.7)) {
      applications.onCommitted(kept());
      refused = prng.chance(0.05) ? kept().jars() : List.of();
      return;
    }
    List<Jar> jars = List.of(stored(prng.chance(0.1) ? OneJar.STRAY + stray() : FIRST));
    try {
      applications.install(LoadedJars.of(this, jars, listed).asFirst());
    } catch (IOException | IllegalArgumentException e) {
      applications.install(
          new NodeApplications.Installed(
              Deployment.NONE, Standing.REFUSED, applications.builtIn()));
    }
  }

  /** Whether this process cannot be expected to run the last deployment. */
  boolean needsAnother() {
    Deployment last = applications.newest();
    return applications.isBehind()
        && (last.jars().stream().anyMatch(refused::contains)
            || (hasLeftover && !last.hasSettings()));
  }

  private String stray() {
    return " " + machine.node() + "-" + prng.nextInt(100);
  }

  private Jar stored(String name) {
    var _ = write(named(name), 0, name.getBytes(UTF_8));
    return named(name);
  }

  private Deployment kept() {
    return StatusJson.read(requireNonNull(machine.jars.get(KEPT)), Deployment.class);
  }

  @Override
  public boolean has(String sha256) {
    return machine.jars.containsKey(sha256);
  }

  @Override
  public boolean write(Jar jar, long offset, byte[] part) {
    byte[] whole = partial.computeIfAbsent(jar.sha256(), _ -> new byte[(int) jar.bytes()]);
    System.arraycopy(part, 0, whole, (int) offset, part.length);
    if (offset + part.length == whole.length) {
      if (!named(new String(whole, UTF_8)).sha256().equals(jar.sha256())) {
        throw new Violation("a jar arrives whole", jar.toString());
      }
      machine.jars.put(jar.sha256(), whole);
    }
    return has(jar.sha256());
  }

  @Override
  public byte[] read(String sha256, long offset) {
    machine.cluster.world.reached(Rare.JAR_FETCHED);
    byte[] whole = requireNonNull(machine.jars.get(sha256));
    return Arrays.copyOfRange(
        whole, (int) offset, (int) Math.min(whole.length, offset + SMALL_PART));
  }

  @Override
  public Map<String, Handlers> load(List<Jar> jars, JarSettings settings) {
    Jar jar = jars.getFirst();
    if (!has(jar.sha256())) {
      throw new IllegalArgumentException(jar + " is missing");
    } else if (refused.contains(jar)) {
      machine.cluster.world.reached(Rare.JAR_REFUSED);
      throw new IllegalArgumentException(jar + " is refused");
    }
    String setting = settingOf(jar.name());
    String label = OneJar.label(jar, settings.of(APP).getOrDefault(setting, "its default"));
    return applications.register(
        List.of(loader.apply(new Jar(label, jar.sha256(), jar.bytes())), new Tariff(setting)),
        Map.of(APP, new Settings(settings.of(APP))));
  }

  @Override
  public JarSettings listedSettings() {
    return listed;
  }

  @Override
  public boolean listsFormerSettings() {
    return true;
  }

  @Override
  public boolean hasRun(Deployment deployment) {
    return has(KEPT) && kept().equals(deployment);
  }

  @Override
  public void prune(Deployment deployment) {}

  @Override
  public void keep(Deployment deployment) {
    machine.jars.put(KEPT, StatusJson.write(deployment));
  }

  @Override
  public void archive(Deployment next) {}
}
