package dev.semel.server.api;

import dev.semel.http.server.Responder;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.primary.state.ViewFailures;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * The route to a group's feed. A node reads only a few pages at once, and writes their JSON off its
 * loops, so however many readers there are, commands keep the loops and most of the disk's readers.
 * Its threads have the usual priority, since a reader that is starved must copy afresh, which costs
 * far more.
 */
final class FeedRoutes {
  private static final int PAGES_AT_ONCE = 4;
  private static final int PAGE_SECONDS = 30;

  private final ClusterAccess cluster;
  private final Gateway gateway;
  private final ThreadPoolExecutor pages =
      new ThreadPoolExecutor(
          PAGES_AT_ONCE,
          PAGES_AT_ONCE,
          1,
          TimeUnit.MINUTES,
          new LinkedBlockingQueue<>(),
          new DefaultThreadFactory("feed", true));

  FeedRoutes(ClusterAccess cluster, Gateway gateway) {
    this.cluster = cluster;
    this.gateway = gateway;
    pages.allowCoreThreadTimeOut(true);
  }

  void addTo(Router router) {
    router.addFiltering("/v1/groups/{group}/changes", Access.FEED, this::read);
  }

  private void read(RouteRequest request, Responder out) {
    int group = gateway.group(request.variable(0));
    Map<String, String> parameters = request.parametersAmong(List.of("app", "after"));
    GroupRequest read =
        new GroupRequest.ReadChanges(
            parameters.getOrDefault("app", ""), parameters.getOrDefault("after", "").strip());
    if (cluster.primary(group) != cluster.self() || gateway.isForAnotherCluster(request.http())) {
      gateway.ask(group, read, request.http(), out);
      return;
    }
    long addedNanos = System.nanoTime();
    pages.execute(
        () -> {
          if (System.nanoTime() - addedNanos > Listings.LONGEST_WAIT_NANOS) {
            out.respond(Listings.tooMany());
            return;
          }
          CompletableFuture<GroupReply> reply = new CompletableFuture<>();
          cluster.submit(group, read, reply::complete);
          // A host that ends over a damaged disk drops its tasks, and must not take this thread
          // along.
          var _ = reply.completeOnTimeout(ViewFailures.NO_MAJORITY, PAGE_SECONDS, TimeUnit.SECONDS);
          if (reply.join() instanceof GroupReply.NotPrimary) {
            out.loop().execute(() -> gateway.ask(group, read, request.http(), out));
          } else {
            out.respond(ReplyJson.response(reply.join()));
          }
        });
  }
}
