package dev.semel.server.deploy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.semel.format.Deployment;
import dev.semel.format.Deployment.Jar;
import dev.semel.format.JarSettings;
import dev.semel.http.HttpResponse;
import dev.semel.server.admin.OperatorClient;
import dev.semel.server.map.NodeEntry;
import dev.semel.server.map.StatusJson;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The calls to a node's {@link DeploymentRoutes}, and their documents. */
public final class DeploymentCalls {
  static final String JARS = "/v1/jars/";
  static final String DEPLOYMENT = "/v1/deployment";
  static final String CHECK = DEPLOYMENT + "/check";

  /**
   * What a node knows.
   *
   * @param cluster empty until the node is in one
   * @param deployment the latest that is committed
   * @param loaded the jars that the node has loaded
   * @param given the settings that those jars were given; null from an earlier release
   */
  public record Known(
      String cluster, Deployment deployment, List<Jar> loaded, @Nullable JarSettings given) {
    /** Settings are only for nodes and operators, since an earlier file may have held a secret. */
    Known shown(boolean withSettings) {
      return withSettings ? this : new Known(cluster, deployment.withoutSettings(), loaded, null);
    }
  }

  /** Without settings, a node tries those of its cluster file. */
  record Candidate(List<Jar> jars, @Nullable JarSettings settings) {
    Candidate {
      jars = List.copyOf(jars);
    }
  }

  /**
   * A node has loaded a candidate. An earlier release names no settings.
   *
   * @param dropped what the node runs now, and the candidate lacks
   * @param given the settings that its jars got, which leave out the built-in applications'
   * @param listed the same of the node's cluster file
   */
  public record Checked(
      List<String> dropped, @Nullable JarSettings given, @Nullable JarSettings listed) {}

  private DeploymentCalls() {}

  public static CompletableFuture<Known> newest(OperatorClient calls, NodeEntry node) {
    return calls
        .ask(node, "GET", DEPLOYMENT, new byte[0])
        .thenApply(it -> StatusJson.read(it, Known.class));
  }

  /** Whether any of these nodes says that it is in a cluster. It blocks. */
  public static boolean isAnyFounded(OperatorClient calls, List<NodeEntry> nodes) {
    return nodes.stream()
        .map(node -> newest(calls, node).handle((it, _) -> it != null && !it.cluster.isEmpty()))
        .toList()
        .stream()
        .anyMatch(CompletableFuture::join);
  }

  static CompletableFuture<byte[]> download(
      OperatorClient calls, NodeEntry node, Jar jar, long offset) {
    return calls.ask(node, "GET", JARS + jar.sha256() + "?offset=" + offset, new byte[0]);
  }

  /** Sends a jar from this offset on. It ends early if the node has the jar. */
  public static CompletableFuture<?> upload(
      OperatorClient calls, NodeEntry node, Jar jar, byte[] content, int offset) {
    int end = Math.min(content.length, offset + JarStore.PART_BYTES);
    String target = JARS + jar.sha256() + "?offset=" + offset + "&bytes=" + content.length;
    return calls
        .ask(node, "PUT", target, Arrays.copyOfRange(content, offset, end))
        .thenCompose(
            answer ->
                StatusJson.read(answer, JsonNode.class).path("stored").asBoolean()
                    ? CompletableFuture.completedFuture(jar)
                    : upload(calls, node, jar, content, end).thenApply(_ -> jar));
  }

  /** Has a node load jars with these settings, or else with those of its cluster file. */
  public static CompletableFuture<Checked> check(
      OperatorClient calls, NodeEntry node, List<Jar> jars, @Nullable JarSettings settings) {
    return calls
        .ask(node, "POST", CHECK, StatusJson.write(new Candidate(jars, settings)))
        .thenApply(it -> StatusJson.read(it, Checked.class));
  }

  /** The node must lead the map's group. */
  public static CompletableFuture<HttpResponse> propose(
      OperatorClient calls, NodeEntry node, Deployment next) {
    return calls.send(node, "POST", DEPLOYMENT, StatusJson.write(next));
  }
}
