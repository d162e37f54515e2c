package dev.semel.server.deploy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.semel.base.Digests;
import dev.semel.format.Deployment;
import dev.semel.format.Deployment.Jar;
import dev.semel.http.HttpResponse;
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
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Deploys jars from outside the cluster. Nothing changes until one request commits the deployment,
 * and after that the nodes finish it by themselves. Every method blocks.
 */
public final class Deployer {
  private static final int MOST_ATTEMPTS = 10;

  /** One attempt to commit a deployment. It gives null if no answer came. */
  interface Proposal {
    @Nullable HttpResponse send() throws IOException, InterruptedException;
  }

  private final ClusterAdmin admin;
  private final Consumer<String> progress;
  private final ClusterStatus status;
  private final List<NodeEntry> nodes;
  private Deployment current = Deployment.NONE;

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
    for (var known : onEach(nodes, node -> DeploymentCalls.newest(admin.client(), node))) {
      current = current.later(known.deployment());
    }
  }

  /**
   * Commits a deployment of these files. If they run already, nodes only read their settings again.
   *
   * @param mayDrop whether they may lack what {@link DroppedParts} lists
   */
  public Deployment deploy(List<Path> files, boolean mayDrop)
      throws IOException, InterruptedException {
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
    List<Jar> jars = List.copyOf(contents.keySet());
    return commit(
        Deployment.same(jars, current.jars()) ? keepingPrevious(jars) : current.next(jars),
        mayDrop);
  }

  /**
   * Commits a deployment of the jars that ran before the present ones. They stay its previous jars,
   * so a rollback that is run again does not return to those that it replaced.
   */
  public Deployment rollBack(boolean mayDrop) throws IOException, InterruptedException {
    if (current.previous().isEmpty()) {
      throw new IllegalArgumentException("no jar was deployed before the present ones");
    }
    for (Jar jar : current.previous()) {
      upload(jar, download(jar));
    }
    return commit(keepingPrevious(current.previous()), mayDrop);
  }

  private Deployment keepingPrevious(List<Jar> jars) {
    return new Deployment(current.number() + 1, jars, current.previous(), current.first());
  }

  /** Waits until every group runs this deployment. */
  public void await(Deployment deployment, Duration timeout)
      throws IOException, InterruptedException, TimeoutException {
    try {
      Deployment last =
          admin.await(it -> it.groupsBefore(deployment).isEmpty(), timeout).deployment();
      if (last.comesAfter(deployment) && !Deployment.same(last.jars(), deployment.jars())) {
        throw new IOException("these jars have already been replaced, by " + last);
      }
    } catch (TimeoutException e) {
      throw new TimeoutException(
          "deployment %d is committed, and the remaining groups will switch by themselves; %s"
              .formatted(deployment.number(), e.getMessage()));
    }
  }

  private void upload(Jar jar, byte[] content) throws IOException {
    progress.accept("Sending " + jar + " to " + nodes.size() + " nodes.");
    onEach(nodes, node -> DeploymentCalls.upload(admin.client(), node, jar, content, 0));
  }

  /** A node that joined after a jar was replaced does not have it. */
  private byte[] download(Jar jar) throws IOException {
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
        "no node gave " + jar + "; check that you have operator.token, or deploy its file");
  }

  private Deployment commit(Deployment next, boolean mayDrop)
      throws IOException, InterruptedException {
    for (ClusterStatus.Group group : status.groups()) {
      if (group.members().stream().filter(status::isServing).count()
          <= group.members().size() / 2) {
        throw new IOException(
            "most members of group " + group.group() + " do not answer, so nothing was deployed");
      }
    }
    // One node goes first, so that a jar which ends its process ends only one.
    Set<String> dropped = new TreeSet<>();
    for (List<NodeEntry> some : List.of(nodes.subList(0, 1), nodes.subList(1, nodes.size()))) {
      onEach(some, node -> DeploymentCalls.check(admin.client(), node, next.jars()))
          .forEach(dropped::addAll);
      if (!dropped.isEmpty() && !mayDrop) {
        throw new IllegalArgumentException(
            "nothing was deployed, because these jars lack %s. If that is meant, add --drop. Outcomes that need a missing handler then wait until it is back, so look at `semel effects list` first"
                .formatted(String.join(", ", dropped)));
      }
    }
    progress.accept("Every node that answers can run it. Switching the groups.");
    propose(() -> send(next));
    return next;
  }

  private @Nullable HttpResponse send(Deployment next) throws IOException, InterruptedException {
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
