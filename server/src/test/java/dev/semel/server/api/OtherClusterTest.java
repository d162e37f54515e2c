package dev.semel.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.http.Headers;
import dev.semel.http.HttpRequest;
import dev.semel.http.HttpResponse;
import dev.semel.http.client.ResponseHandler;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class OtherClusterTest extends ClockedNode {
  private final List<String> named = new ArrayList<>();

  @Test
  void aRequestForAnotherClusterIsNeitherRunNorForwarded() {
    handle(HttpRequest.get("/v1/apps/app/key/sum", Headers.of("semel-cluster", "other")), 10);

    assertThat(responses).extracting(HttpResponse::status).containsExactly(421);
    assertThat(named).isEmpty();
  }

  @Test
  void aForwardedRequestNamesItsCluster() {
    handle(HttpRequest.get("/v1/apps/app/key/sum", new Headers()), 10);

    assertThat(named).containsExactly(map().cluster());
  }

  @Override
  void onSent(int node, HttpRequest request, ResponseHandler handler) {
    named.add(request.headers().get("semel-cluster"));
  }

  @Override
  public int primary(int group) {
    return 2;
  }

  @Override
  public void submit(int group, GroupRequest request, Consumer<GroupReply> onReply) {
    throw new AssertionError("node 1 does not lead");
  }
}
