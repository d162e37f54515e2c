package dev.semel.server.config;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import dev.semel.api.Settings;
import dev.semel.app.Handlers;
import dev.semel.format.JarSettings;
import dev.semel.host.port.HostSettings.CopyRates;
import dev.semel.primary.port.Limits;
import dev.semel.server.api.Caller;
import dev.semel.server.api.NamedTokens;
import dev.semel.server.apps.remote.RemoteSettings;
import dev.semel.server.destinations.DestinationSettings;
import dev.semel.server.map.Address;
import dev.semel.server.map.ClusterMap;
import dev.semel.server.map.LivenessReport;
import dev.semel.server.map.NodeEntry;
import dev.semel.server.security.Credentials;
import dev.semel.server.settings.BadSetting;
import dev.semel.server.settings.SettingsTable;
import dev.semel.server.settings.TextFile;
import dev.semel.server.tracing.TracingSettings;
import dev.semel.server.webhooks.Webhooks;
import dev.semel.vsr.port.ReplicaSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The one file that describes a cluster, with its defaults filled in.
 *
 * @param folder where the file lies, and where its relative paths start
 * @param listedGroups null unless the file says how many groups there are
 * @param healAfterMillis how long a node may be silent before it is dead, or {@link
 *     LivenessReport#NEVER}
 * @param nodes where nodes listen and find each other. The cluster map decides which nodes are
 *     members.
 * @param hostNames other names under which a node without tokens answers
 * @param writtenSettings each application's own, with its references to secrets
 * @param credentials null for a cluster without TLS and tokens
 * @param access the holders of the named tokens
 * @param backup null for a cluster without an archive
 * @param detached names the last detachment that the archive could not record, if there was one
 */
public record ClusterFile(
    Path folder,
    @Nullable Integer listedGroups,
    int loops,
    Limits limits,
    Duration erasureDelay,
    ReplicaSettings replicaSettings,
    long healAfterMillis,
    CopyRates copyRates,
    List<NodeEntry> nodes,
    List<String> hostNames,
    List<Path> applications,
    JarSettings writtenSettings,
    List<DestinationSettings> destinations,
    List<RemoteSettings> remotes,
    Webhooks webhooks,
    @Nullable TracingSettings tracing,
    @Nullable Credentials credentials,
    List<Caller> access,
    @Nullable BackupSettings backup,
    @Nullable String detached) {
  public static final int DEFAULT_GROUPS = 64;

  public static final String DETACHED = "detached";
  private static final String DETACHMENT_NAME = "(?i)[0-9a-f]{12}-[0-9a-z]{1,64}";
  private static final int MAX_LOOPS = 64;
  private static final String RETENTION = "idempotency-retention";
  private static final String RESTART_WAIT = "restart-wait";

  /** Longer than a reboot takes, so that none causes a copy of all of a node's data. */
  private static final Duration DEFAULT_HEAL_AFTER = Duration.ofMinutes(10);

  /** Throws a {@link BadSetting} that names the file and the setting at fault. */
  public static ClusterFile read(Path file) throws IOException {
    return read(file, null);
  }

  /** The same, for a command that shows the named token. */
  public static ClusterFile read(Path file, @Nullable String tokenName) throws IOException {
    Path folder = file.toAbsolutePath().resolveSibling("");
    JsonNode tree = parse(file);
    SettingsTable top = new SettingsTable(tree, folder);
    try {
      refuseMisplacedDetachment(tree);
      ClusterFile read = of(top, folder, tokenName);
      top.refuseUnknown();
      return read;
    } catch (IllegalArgumentException e) {
      throw new BadSetting(file + ": " + e.getMessage());
    }
  }

  /** Reads only the applications' settings, whatever else the file has. */
  public static JarSettings settingsIn(Path file) throws IOException {
    Path folder = file.toAbsolutePath().resolveSibling("");
    return settings(new SettingsTable(parse(file), folder).table("settings"));
  }

  /**
   * Reads the applications' settings from a cluster file, or from a file that has nothing else. A
   * misspelt table, or none at all, is refused, since settings would otherwise take their defaults.
   */
  public static JarSettings settingsToDeploy(Path file) throws IOException {
    SettingsTable top = new SettingsTable(parse(file), file.toAbsolutePath().resolveSibling(""));
    boolean isClusterFile = top.has("nodes");
    if (isClusterFile) {
      var _ = read(file);
    }
    try {
      SettingsTable tables = top.table("settings");
      JarSettings settings = settings(tables);
      if (!isClusterFile) {
        top.refuseUnknown();
      }
      if (!top.has("settings") || tables.names().equals(List.of(Handlers.OUTBOX))) {
        throw new BadSetting(
            "it has no settings of a jar. Leave --settings out to keep the deployed ones, or give an empty [settings.APP] to remove them all");
      }
      return settings;
    } catch (IllegalArgumentException e) {
      throw new BadSetting(file + ": " + e.getMessage());
    }
  }

  /** An application's settings, with their secrets. */
  public Settings settingsOf(String application) {
    return ApplicationSecrets.fill(writtenSettings, application, folder);
  }

  /** The node with this number, which must be listed. */
  public NodeEntry node(int id) {
    return nodes.stream()
        .filter(node -> node.id() == id)
        .findFirst()
        .orElseThrow(() -> new BadSetting("the cluster file has no [[nodes]] with id " + id));
  }

  /** The nodes' own names, and the others that clients may use for them. */
  public List<String> servedNames() {
    return Stream.concat(nodes.stream().map(node -> node.http().host()), hostNames.stream())
        .toList();
  }

  /** The settings as written, unchecked. */
  public static JsonNode parse(Path file) throws IOException {

    try {
      return TomlMapper.builder()
          .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          .build()
          .readTree(TextFile.read(file));

    } catch (JacksonException e) {
      String line =
          e.getLocation() == null
              ? ""
              : " at line "
                  + e.getLocation().getLineNr()
                  + ", column "
                  + e.getLocation().getColumnNr();
      throw new BadSetting(file + ": not valid TOML" + line + ": " + e.getOriginalMessage());
    }
  }

  private static ClusterFile of(SettingsTable top, Path folder, @Nullable String tokenName) {
    int defaultLoops = Math.clamp(3L * Runtime.getRuntime().availableProcessors() / 4, 1, 8);
    Map<Integer, Address> webhookAddresses = new TreeMap<>();
    Integer groups = top.has("groups") ? top.number("groups", 1, ClusterMap.MAX_GROUPS) : null;
    BackupSettings backup =
        top.has("backup") ? new BackupSettings(top.table("backup"), folder) : null;
    SettingsTable destinations = top.table("destinations");
    return new ClusterFile(
        folder,
        groups,
        top.number("loops", 1, MAX_LOOPS, defaultLoops),
        limits(top).withStableNames(backup != null && backup.stableNames()),
        erasureDelay(top),
        replicaSettings(top),
        wait(top, "heal-after", DEFAULT_HEAL_AFTER)
            .map(Duration::toMillis)
            .orElse(LivenessReport.NEVER),
        new CopyRates(
            bytesPerSecond(top, "heal-rate", CopyRates.DEFAULT.heal(), CopyRates.MOST.heal()),
            bytesPerSecond(top, "move-rate", CopyRates.DEFAULT.move(), CopyRates.MOST.move())),
        nodes(top, webhookAddresses),
        top.texts("host-names"),
        top.paths("applications"),
        settings(top.table("settings")),
        DestinationSettings.readAll(destinations),
        RemoteSettings.readAll(top.table("remote"), destinations.names()),
        Webhooks.read(top, webhookAddresses),
        top.has("tracing") ? TracingSettings.read(top.table("tracing")) : null,
        top.has("security")
            ? new Credentials(top.table("security").path("directory"), tokenName)
            : null,
        access(top),
        backup,
        top.has(DETACHED) ? detached(top) : null);
  }

  /** Reads only the named tokens' holders, whatever else the file has. */
  static List<Caller> accessIn(Path file) throws IOException {
    return access(new SettingsTable(parse(file), file.toAbsolutePath().resolveSibling("")));
  }

  private static List<Caller> access(SettingsTable top) {
    if (top.has("access") && !top.has("security")) {
      throw top.bad("access", "needs [security], without which anyone may do anything");
    }
    return NamedTokens.readAll(top.table("access"));
  }

  /** A line that is appended belongs to the last table, and some tables take any name. */
  private static void refuseMisplacedDetachment(JsonNode tree) {
    for (Map.Entry<String, JsonNode> table : tree.properties()) {
      if (table.getValue().findValuesAsText(DETACHED).stream()
          .anyMatch(it -> it.strip().matches(DETACHMENT_NAME))) {
        throw new BadSetting(
            "the `detached` line is inside [%s], where a restore would miss it; move it to the top of the file"
                .formatted(table.getKey()));
      }
    }
  }

  private static String detached(SettingsTable top) {
    String name = top.text(DETACHED, "").strip().toLowerCase(Locale.ROOT);
    if (!name.matches(DETACHMENT_NAME)) {
      throw top.bad(
          DETACHED,
          "must be as `semel backup detach` wrote it: the cluster's name, a hyphen, and letters or digits");
    }
    return name;
  }

  /** The file counts in MB a second. */
  private static long bytesPerSecond(SettingsTable top, String name, long usual, long most) {
    return 1_000_000L * top.number(name, 1, (int) (most / 1_000_000), (int) (usual / 1_000_000));
  }

  private static Duration erasureDelay(SettingsTable top) {
    Duration delay = top.duration("erasure-delay", Duration.ofDays(1));
    if (delay.toSeconds() < 1 || delay.toDays() > 365) {
      throw top.bad("erasure-delay", "must be from 1s to 365d");
    }
    return delay;
  }

  private static Limits limits(SettingsTable top) {
    Duration retention = top.duration(RETENTION, Limits.DEFAULT.idempotencyRetention());
    if (retention.toSeconds() < 1 || retention.toDays() > 3650) {
      throw top.bad(RETENTION, "must be from 1s to 3650d");
    }
    return Limits.DEFAULT
        .withIdempotencyRetention(retention)
        .withTimerQuota(
            top.number("timer-quota", 1, Integer.MAX_VALUE, (int) Limits.DEFAULT.timerQuota()));
  }

  private static ReplicaSettings replicaSettings(SettingsTable top) {
    ReplicaSettings usual = ReplicaSettings.DEFAULTS;
    return usual.withRestartWait(
        wait(top, RESTART_WAIT, Duration.ofNanos(usual.restartWaitNanos()))
            .map(Duration::toNanos)
            .orElse(ReplicaSettings.FOR_EVER));
  }

  /** It is empty if the wait is for ever. */
  private static Optional<Duration> wait(SettingsTable top, String name, Duration usual) {
    if (top.text(name, "").equals("forever")) {
      return Optional.empty();
    }
    Duration wait = top.duration(name, usual);
    if (wait.toSeconds() < 1 || wait.toDays() > 365) {
      throw top.bad(name, "must be from 1s to 365d, or \"forever\"");
    }
    return Optional.of(wait);
  }

  private static List<NodeEntry> nodes(SettingsTable top, Map<Integer, Address> webhookAddresses) {
    List<NodeEntry> nodes = new ArrayList<>();
    for (SettingsTable node : top.tables("nodes")) {
      nodes.add(
          new NodeEntry(
              node.number("id", 1, NodeEntry.MAX_ID),
              node.parsed("http", Address::parse),
              node.parsed("peer", Address::parse),
              zone(node),
              NodeEntry.State.ACTIVE));
      if (node.has("webhooks")) {
        webhookAddresses.put(nodes.getLast().id(), node.parsed("webhooks", Address::parse));
      }
    }
    if (nodes.isEmpty()) {
      throw top.bad("nodes", "is missing; give each node a [[nodes]] table with id, http and peer");
    }
    NodeEntry.checkDistinct(nodes);
    return List.copyOf(nodes);
  }

  /** See {@link NodeEntry#zone}. */
  private static String zone(SettingsTable node) {
    String zone = NodeEntry.normalize(node.text("zone", ""));
    String region = NodeEntry.normalize(node.text("region", ""));
    if (region.contains("/")) {
      throw node.bad("region", "must have no slash");
    } else if (zone.isEmpty() && !region.isEmpty()) {
      throw node.bad("zone", "is missing; a node with a region needs a zone within it");
    }
    return region.isEmpty() ? zone : region + "/" + zone;
  }

  private static JarSettings settings(SettingsTable all) {
    Map<String, Map<String, String>> settings = new TreeMap<>();
    for (String application : all.names()) {
      SettingsTable own = all.table(application);
      Map<String, String> values = new TreeMap<>();
      own.names().forEach(name -> values.put(name, own.scalar(name)));
      settings.put(application, values);
    }
    return new JarSettings(settings);
  }

  /** How many groups {@code semel init} founds. */
  public int groups() {
    return listedGroups == null ? DEFAULT_GROUPS : listedGroups;
  }
}
