package dev.semel.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.http.Headers;
import dev.semel.http.HttpRequest;
import dev.semel.http.client.ResponseHandler;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class ForwardedListingTest extends ClockedNode {
  private final List<GroupRequest> submitted = new ArrayList<>();

  @Test
  void aListingThatIsForwardedGivesUpItsTurn() {
    int count = 3 * Listings.AT_ONCE;
    handle(Collections.nCopies(count, HttpRequest.get("/v1/groups/0/timers", new Headers())), 10);

    assertThat(submitted).hasSize(count);
  }

  @Override
  void onSent(int node, HttpRequest request, ResponseHandler handler) {}

  @Override
  public int primary(int group) {
    return self();
  }

  @Override
  public void submit(int group, GroupRequest request, Consumer<GroupReply> onReply) {
    submitted.add(request);
    onReply.accept(new GroupReply.NotPrimary(2));
  }
}
