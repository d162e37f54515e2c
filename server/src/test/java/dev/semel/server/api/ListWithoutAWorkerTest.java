package dev.semel.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.http.Headers;
import dev.semel.http.HttpRequest;
import dev.semel.http.HttpResponse;
import dev.semel.http.client.ResponseHandler;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The primary lists records, but refuses queries as it does while their worker is down. */
class ListWithoutAWorkerTest extends ClockedNode {
  private final CompletableFuture<HttpResponse> answer = new CompletableFuture<>();

  @Test
  @ExpectedToFail("Known issue: listing-gets-429-while-the-worker-is-down")
  void aListingGets503() throws Exception {
    handle(HttpRequest.get("/v1/lists/shop/open", new Headers()), 100);

    assertThat(answer.get(60, TimeUnit.SECONDS).status()).isEqualTo(503);
  }

  @Override
  public void respond(HttpResponse response) {
    answer.complete(response);
  }

  @Override
  void onSent(int node, HttpRequest request, ResponseHandler handler) {}

  @Override
  public int primary(int group) {
    return self();
  }

  @Override
  public void submit(int group, GroupRequest request, Consumer<GroupReply> onReply) {
    onReply.accept(
        request instanceof GroupRequest.Query
            ? new GroupReply.Failure(GroupReply.Problem.OVERLOADED, "the worker of shop is down")
            : new GroupReply.RecordList(List.of(), false));
  }
}
