package dev.semel.server.deploy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.semel.base.Digests;
import dev.semel.format.Deployment;
import dev.semel.format.Deployment.Jar;
import dev.semel.format.FeatureLevel;
import dev.semel.format.JarSettings;
import dev.semel.http.HttpResponse;
import dev.semel.primary.report.PrimaryReport;
import dev.semel.server.admin.ClusterAdmin;
import dev.semel.server.admin.ClusterStatus;
import dev.semel.server.admin.MapAuthority;
import dev.semel.server.admin.OperatorClient;
import dev.semel.server.map.NodeEntry;
import dev.semel.server.map.StatusJson;
import dev.semel.server.settings.BadSetting;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Deploys jars and their settings from outside the cluster. Nothing changes until one request
 * commits the deployment, and after that the nodes finish it by themselves. Every method blocks.
 */
public final class Deployer {
  private static final int MOST_ATTEMPTS = 10;

  /** Groups reach the new level by themselves, a moment after their last member has. */
  private static final Duration RAISE_PATIENCE = Duration.ofSeconds(10);

  /** What an operator lets a deployment do, though it is most often a mistake. */
  public enum Waiver {
    /** To lack what {@link DroppedParts} lists. */
    DROP,
    /** To log values that look like secrets. */
    LOG_SECRETS
  }

  /** One attempt to commit a deployment. It gives null if no answer came. */
  interface Proposal {
    @Nullable HttpResponse send() throws IOException, InterruptedException;
  }

  private final ClusterAdmin admin;
  private final Consumer<String> progress;
  private final ClusterStatus status;
  private final List<NodeEntry> nodes;
  private final Deployment current;

  public Deployer(ClusterAdmin admin, Consumer<String> progress)
      throws IOException, InterruptedException {
    this.admin = admin;
    this.progress = progress;
    status = admin.settledStatus();
    nodes =
        status.map().nodes().stream()
            .filter(node -> status.isServing(node.id()))
            .map(node -> admin.addressOf(node.id(), status.map()))
            .toList();
    current =
        onEach(nodes, node -> DeploymentCalls.newest(admin.client(), node)).stream()
            .map(DeploymentCalls.Known::deployment)
            .reduce(Deployment.NONE, Deployment::later);
  }

  /** The latest deployment that any node knew of at the start. */
  public Deployment current() {
    return current;
  }

  /**
   * Commits a deployment of these files, or of the present jars if there are none. Even if nothing
   * changes, nodes read their secrets again.
   *
   * @param settings null to keep the present ones. If none are logged, the nodes' files give them.
   */
  public Deployment deploy(List<Path> files, @Nullable JarSettings settings, Set<Waiver> waivers)
      throws IOException, InterruptedException {
    boolean logsSettings = mayLogSettings(settings != null || current.hasSettings());
    return commit(
        files.isEmpty() ? resend(current.jars()) : send(files), settings, logsSettings, waivers);
  }

  /**
   * The same, but it keeps each present jar that has none of these files' applications, and the
   * settings of each application that has no table in {@code tables}.
   */
  public Deployment deployOnly(
      List<Path> files, Map<String, Map<String, String>> tables, Set<Waiver> waivers)
      throws IOException, InterruptedException {
    boolean logsSettings = mayLogSettings(!tables.isEmpty() || current.hasSettings());
    JarSettings logged = current.settings();
    if (current.number() == 0 || (logged == null && !tables.isEmpty())) {
      throw new IOException(
          "nothing was deployed, because the cluster has not logged the jars and settings that --only would keep; first deploy them all");
    }
    List<Jar> jars = new ArrayList<>(send(files));
    List<JarIdentity> replacing = new ArrayList<>();
    for (Path file : files) {
      replacing.add(JarIdentity.of(Files.readAllBytes(file)));
    }
    for (Jar jar : current.jars()) {
      byte[] content = download(jar);
      if (replacing.stream().anyMatch(JarIdentity.of(content)::overlaps)) {
        progress.accept("Replacing " + jar + ".");
      } else {
        upload(jar, content);
        jars.add(jar);
      }
    }
    Map<String, Map<String, String>> all =
        new TreeMap<>(logged == null ? Map.of() : logged.applications());
    all.putAll(tables);
    return commit(jars, tables.isEmpty() ? null : new JarSettings(all), logsSettings, waivers);
  }

  private Deployment commit(
      List<Jar> jars, @Nullable JarSettings settings, boolean logsSettings, Set<Waiver> waivers)
      throws IOException, InterruptedException {
    List<DeploymentCalls.Checked> checks =
        check(jars, settings == null ? current.settings() : settings, waivers);
    SettingsChoice choice = new SettingsChoice(current, checks, progress);
    JarSettings chosen = settings == null ? choice.present() : choice.given(settings);
    if (!waivers.contains(Waiver.LOG_SECRETS)) {
      JarSettings logged = Objects.requireNonNullElse(current.settings(), JarSettings.NONE);
      SettingsChoice.refuse(SettingsFindings.secretsIn(chosen.without(logged::has)));
    }
    return commit(current.next(jars, logsSettings ? chosen : null));
  }

  /** Commits a deployment of the jars and the settings that ran before the present ones. */
  public Deployment rollBack(Set<Waiver> waivers) throws IOException, InterruptedException {
    Deployment next = current.rolledBack();
    var _ = mayLogSettings(true);
    var _ = check(resend(next.jars()), next.settings(), waivers);
    return commit(next);
  }

  /** Waits until every group runs this deployment. */
  public void await(Deployment deployment, Duration timeout)
      throws IOException, InterruptedException, TimeoutException {
    try {
      var _ = admin.await(it -> it.groupsBefore(deployment).isEmpty(), timeout);
    } catch (TimeoutException e) {
      throw new TimeoutException(
          "deployment %d is committed, and the remaining groups will switch by themselves; %s"
              .formatted(deployment.number(), e.getMessage()));
    }
    Deployment last = newest();
    if (last.comesAfter(deployment) && !deployment.isMetBy(last.jars(), last.settings())) {
      throw new IOException("this deployment has already been replaced, by " + last);
    }
  }

  /** A node that no longer answers is left out. */
  private Deployment newest() {
    return nodes.stream()
        .map(node -> DeploymentCalls.newest(admin.client(), node).thenApply(it -> it.deployment()))
        .toList()
        .stream()
        .map(answer -> answer.exceptionally(_ -> Deployment.NONE).join())
        .reduce(Deployment.NONE, Deployment::later);
  }

  /** A group below level 12 may get a primary that knows only its own cluster file's settings. */
  private boolean mayLogSettings(boolean must) throws IOException, InterruptedException {
    boolean isUpgraded =
        status.unreachable().isEmpty()
            && status.answers().values().stream()
                .map(it -> it.condition().featureLevel())
                .allMatch(level -> level == 0 || level >= FeatureLevel.FEWER_CHOICES);
    try {
      if (!logsSettings(status)) {
        var _ = admin.await(this::logsSettings, isUpgraded ? RAISE_PATIENCE : Duration.ZERO);
      }
      return true;
    } catch (TimeoutException notYet) {
      if (must) {
        throw new IOException(
            "nothing was deployed, because some groups cannot log settings yet. A group can once all its members have been up together on this release, so start or upgrade the other nodes"
                + (current.hasSettings()
                    ? ""
                    : ". Until then, put the settings into each node's cluster file, and deploy without --settings"),
            notYet);
      }
      return false;
    }
  }

  /** Once settings are logged, a group that is between two primaries need not be waited for. */
  private boolean logsSettings(ClusterStatus now) {
    List<PrimaryReport> reports = now.primaries();
    return (current.hasSettings() || reports.size() == now.map().groups())
        && reports.stream().allMatch(it -> it.featureLevel() >= FeatureLevel.FEWER_CHOICES);
  }

  private List<Jar> send(List<Path> files) throws IOException {
    Map<Jar, byte[]> contents = new LinkedHashMap<>();
    for (Path file : files) {
      Jar jar = JarFiles.describe(file);
      if (jar.bytes() > JarStore.MOST_BYTES) {
        throw new BadSetting(file + " has over " + (JarStore.MOST_BYTES >> 20) + " MiB");
      }
      contents.put(jar, Files.readAllBytes(file));
    }
    // Even jars that are deployed are sent, since every copy may have been lost.
    for (var each : contents.entrySet()) {
      upload(each.getKey(), each.getValue());
    }
    return List.copyOf(contents.keySet());
  }

  private List<Jar> resend(List<Jar> jars) throws IOException {
    for (Jar jar : jars) {
      upload(jar, download(jar));
    }
    return jars;
  }

  private void upload(Jar jar, byte[] content) throws IOException {
    progress.accept("Sending " + jar + " to " + nodes.size() + " nodes.");
    onEach(nodes, node -> DeploymentCalls.upload(admin.client(), node, jar, content, 0));
  }

  /** A node that joined after a jar was replaced does not have it. */
  public byte[] download(Jar jar) throws IOException {
    for (NodeEntry node : nodes) {
      ByteArrayOutputStream content = new ByteArrayOutputStream();
      byte[] part;
      do {
        part =
            DeploymentCalls.download(admin.client(), node, jar, content.size())
                .exceptionally(_ -> new byte[0])
                .join();
        content.write(part);
      } while (part.length > 0);
      byte[] whole = content.toByteArray();
      if (HexFormat.of().formatHex(Digests.sha256().digest(whole)).equals(jar.sha256())) {
        return whole;
      }
    }
    throw new IOException(
        "no node gave " + jar + "; check that your token may deploy, or deploy its file");
  }

  private List<DeploymentCalls.Checked> check(
      List<Jar> jars, @Nullable JarSettings settings, Set<Waiver> waivers) throws IOException {
    for (ClusterStatus.Group group : status.groups()) {
      if (group.members().stream().filter(status::isServing).count()
          <= group.members().size() / 2) {
        throw new IOException(
            "most members of group " + group.group() + " do not answer, so nothing was deployed");
      }
    }
    // One node goes first, so that a jar which ends its process ends only one.
    List<DeploymentCalls.Checked> checks = new ArrayList<>();
    Set<String> dropped = new TreeSet<>();
    for (List<NodeEntry> some : List.of(nodes.subList(0, 1), nodes.subList(1, nodes.size()))) {
      checks.addAll(
          onEach(some, node -> DeploymentCalls.check(admin.client(), node, jars, settings)));
      checks.forEach(it -> dropped.addAll(it.dropped()));
      if (!dropped.isEmpty() && !waivers.contains(Waiver.DROP)) {
        throw new IllegalArgumentException(
            "nothing was deployed, because these jars lack %s. If that is meant, add --drop. Outcomes that need a missing handler then wait until it is back, so look at `semel effects list` first"
                .formatted(String.join(", ", dropped)));
      }
    }
    return checks;
  }

  private Deployment commit(Deployment next) throws IOException, InterruptedException {
    JarSettings before = current.settings();
    JarSettings after = next.settings();
    if (before != null && after != null && !before.equals(after)) {
      progress.accept("This changes " + String.join(", ", after.differencesFrom(before)) + ".");
    }
    progress.accept("Every node that answers can run it. Switching the groups.");
    propose(() -> submit(next));
    return next;
  }

  private @Nullable HttpResponse submit(Deployment next) throws IOException, InterruptedException {
    ClusterStatus now = admin.settledStatus();
    Integer primary = now.groups().get(MapAuthority.groupIn(now.map())).primary();
    return primary == null
        ? null
        : DeploymentCalls.propose(admin.client(), admin.addressOf(primary, now.map()), next)
            .exceptionally(_ -> null)
            .join();
  }

  /**
   * The authority takes a repeat of the deployment that it has, so an attempt in doubt is repeated.
   */
  static void propose(Proposal proposal) throws IOException, InterruptedException {
    for (int attempt = 0; attempt < MOST_ATTEMPTS; attempt++) {
      HttpResponse answer = proposal.send();
      if (answer != null && answer.status() == 200) {
        return;
      } else if (answer != null && Set.of(400, 409, 500).contains(answer.status())) {
        String why = StatusJson.read(answer.body(), JsonNode.class).path("detail").asText();
        throw new IOException(
            (attempt == 0
                    ? "nothing was deployed, because "
                    : "an unanswered attempt may have deployed the jars. Its repeat failed, because ")
                + (answer.status() == 409
                    ? "another deployment came first; see `semel status`"
                    : why));
      }
      Thread.sleep(Duration.ofMillis(200));
    }
    throw new IOException(
        "the map's group did not confirm the deployment, which may still take effect; see `semel status`");
  }

  private static <T> List<T> onEach(
      List<NodeEntry> nodes, Function<NodeEntry, CompletableFuture<? extends T>> call)
      throws IOException {
    List<CompletableFuture<? extends T>> calls = nodes.stream().map(call).toList();
    List<T> results = new ArrayList<>();
    for (int i = 0; i < calls.size(); i++) {
      try {
        results.add(calls.get(i).join());
      } catch (CompletionException e) {
        throw new IOException(
            "nothing was deployed. Node %d: %s"
                .formatted(nodes.get(i).id(), OperatorClient.reason(e)),
            e);
      }
    }
    return results;
  }
}
