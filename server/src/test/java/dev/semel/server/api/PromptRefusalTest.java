package dev.semel.server.api;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.http.Headers;
import dev.semel.http.HttpRequest;
import dev.semel.http.HttpResponse;
import dev.semel.http.client.ResponseHandler;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A primary that is cut off from every other node. */
class PromptRefusalTest extends ClockedNode {
  private long heldNanos;

  @ParameterizedTest
  @ValueSource(ints = {0, 300, 750})
  void theTimeUntilItNoticesCountsTowardTheSecondWithinWhichItRefuses(int heldMillis) {
    heldNanos = MILLISECONDS.toNanos(heldMillis);

    handle(HttpRequest.get("/v1/apps/app/key/read", new Headers()), 990);

    assertThat(responses).map(HttpResponse::status).containsExactly(503);
  }

  @Override
  public int primary(int group) {
    return 1;
  }

  @Override
  public void submit(int group, GroupRequest request, Consumer<GroupReply> onReply) {
    GroupReply refusal = new GroupReply.NotPrimary(GroupReply.NotPrimary.UNKNOWN);
    schedule(heldNanos, () -> onReply.accept(refusal));
  }

  /** Nothing that is sent arrives, and nothing says so. */
  @Override
  void onSent(int node, HttpRequest request, ResponseHandler handler) {}
}
