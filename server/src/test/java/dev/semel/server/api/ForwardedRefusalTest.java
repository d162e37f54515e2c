package dev.semel.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.http.Headers;
import dev.semel.http.HttpRequest;
import dev.semel.http.HttpResponse;
import dev.semel.http.client.ResponseHandler;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.primary.state.ArchiveGate;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Node 2 leads the group, and answers 503 to all that is forwarded to it. */
class ForwardedRefusalTest extends ClockedNode {
  private HttpResponse refusal = ReplyJson.response(ArchiveGate.FORKED);

  @Test
  void theCallerHearsThePrimarysReason() {
    assertThat(answerToAQuery()).contains("forked", "semel backup detach");
  }

  @Test
  void aBodyThatIsNoProblemDocumentGivesTheUsualReason() {
    refusal = HttpResponse.text(503, "<html>");

    assertThat(answerToAQuery()).contains("no majority was reached");
  }

  private String answerToAQuery() {
    handle(HttpRequest.get("/v1/apps/app/key/read", new Headers()), 1000);
    assertThat(responses).map(HttpResponse::status).containsExactly(503);
    return new String(responses.getFirst().body(), UTF_8);
  }

  @Override
  public int primary(int group) {
    return 2;
  }

  @Override
  public void submit(int group, GroupRequest request, Consumer<GroupReply> onReply) {
    onReply.accept(new GroupReply.NotPrimary(2));
  }

  @Override
  void onSent(int node, HttpRequest request, ResponseHandler handler) {
    execute(() -> handler.onResponse(refusal));
  }
}
