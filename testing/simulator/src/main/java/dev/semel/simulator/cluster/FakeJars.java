package dev.semel.simulator.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.semel.api.Application;
import dev.semel.app.Handlers;
import dev.semel.app.NodeApplications;
import dev.semel.app.NodeApplications.Standing;
import dev.semel.base.Digests;
import dev.semel.format.Deployment;
import dev.semel.format.Deployment.Jar;
import dev.semel.server.deploy.JarStore;
import dev.semel.simulator.world.Rare;
import dev.semel.simulator.world.Violation;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * A process's jars. Their bytes mean nothing, and each loads as an application that knows its jar.
 */
final class FakeJars implements JarStore {
  /** So small that a jar travels in several parts. */
  private static final int SMALL_PART = 3;

  private final Machine machine;
  private final NodeApplications applications;
  private final Function<Jar, Application> loader;
  private final Map<String, byte[]> partial = new HashMap<>();

  FakeJars(Machine machine, NodeApplications applications, Function<Jar, Application> loader) {
    this.machine = machine;
    this.applications = applications;
    this.loader = loader;
  }

  /** A jar's content is its name. */
  static Jar named(String name) {
    byte[] content = name.getBytes(UTF_8);
    return new Jar(
        name, HexFormat.of().formatHex(Digests.sha256().digest(content)), content.length);
  }

  /** Begins with a cluster file's jar. Unlike a real node, it never remembers what was deployed. */
  void start(Jar listed) {
    var _ = write(listed, 0, listed.name().getBytes(UTF_8));
    List<Jar> jars = List.of(listed);
    applications.install(
        new NodeApplications.Installed(
            Deployment.NONE.next(jars), Standing.LISTED, load(jars, false)));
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
  public Map<String, Handlers> load(List<Jar> jars, boolean isNew) {
    if (!jars.stream().allMatch(jar -> has(jar.sha256()))) {
      throw new IllegalArgumentException(jars + " is missing");
    }
    return applications.register(jars.stream().map(loader).toList(), Map.of());
  }

  @Override
  public List<String> settingNames() {
    return List.of();
  }

  @Override
  public void addSettingNames(List<String> read) {}

  @Override
  public void prune(Deployment deployment) {}

  @Override
  public void keep(Deployment deployment) {}

  @Override
  public void archive(Deployment next) {}
}
