package dev.semel.server.api;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.http.Headers;
import dev.semel.http.HttpRequest;
import dev.semel.http.HttpResponse;
import dev.semel.http.client.HttpFailure;
import dev.semel.http.client.ResponseHandler;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import java.util.Collections;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Node 2 holds a command that waits, and then stops leading. Node 3 may take over from it. */
class ForwardedWaitTest extends ClockedNode {
  private static final int WAIT_MILLIS = 30_000;
  private static final HttpRequest COMMAND =
      HttpRequest.post(
          "/v1/apps/app/key/place?timeout=30s&wait=settled",
          Headers.of("idempotency-key", "once"),
          new byte[0]);

  enum End {
    REFUSES,
    BREAKS,
    FREEZES
  }

  private End end;
  private boolean newPrimaryHolds;
  private int held;
  private long endNanos;
  private long takeOverNanos = Long.MAX_VALUE;

  /** When the wait that node 3 was asked for would run out. */
  private long waitEndMillis;

  @ParameterizedTest
  @CsvSource({
    "REFUSES, 100, 400",
    "REFUSES, 800, 100",
    "REFUSES, 1500, 400",
    "BREAKS, 600, 400",
    "BREAKS, 20000, 400",
    "FREEZES, 600, 400",
    "FREEZES, 20000, 400"
  })
  void whatIsLeftOfTheWaitGoesOnAtTheNewPrimary(End how, int atMillis, int gapMillis) {
    end = how;
    endNanos = MILLISECONDS.toNanos(atMillis);
    takeOverNanos = MILLISECONDS.toNanos(atMillis + gapMillis);

    handle(COMMAND, atMillis + 1000);

    assertThat(responses).map(HttpResponse::status).containsExactly(200);
    assertThat(waitEndMillis).isEqualTo(WAIT_MILLIS);
  }

  @ParameterizedTest
  @CsvSource({
    "REFUSES, 0, 990",
    "REFUSES, 450, 990",
    "REFUSES, 750, 990",
    "FREEZES, 0, 990",
    "REFUSES, 5000, 5990",
    "BREAKS, 5000, 5990",
    "FREEZES, 5000, 5990"
  })
  void withNoNewPrimaryItIsStillRefusedWithinASecond(End how, int atMillis, int byMillis) {
    end = how;
    endNanos = MILLISECONDS.toNanos(atMillis);

    handle(COMMAND, byMillis);

    assertThat(responses).map(HttpResponse::status).containsExactly(503);
  }

  @Test
  void hundredsOfWaitsGoOnThoughTheNewPrimaryAnswersNone() {
    end = End.REFUSES;
    endNanos = MILLISECONDS.toNanos(1500);
    takeOverNanos = MILLISECONDS.toNanos(1600);
    newPrimaryHolds = true;

    handle(Collections.nCopies(300, COMMAND), 3000);

    assertThat(responses).isEmpty();
    assertThat(held).isEqualTo(300);
  }

  @Override
  void onSent(int node, HttpRequest request, ResponseHandler handler) {
    boolean command = request.method().equals("POST");
    if (node == 2 && (command || (nanos() >= endNanos && end != End.REFUSES))) {
      schedule(Math.max(0, endNanos - nanos()), () -> endAttempt(handler));
      return;
    }
    if (command && newPrimaryHolds) {
      held++;
      return;
    } else if (command) {
      String asked = request.target().replaceAll(".*/place\\?wait=settled&timeout=(\\d+)ms", "$1");
      waitEndMillis = NANOSECONDS.toMillis(nanos()) + Long.parseLong(asked);
    }
    String primary = nanos() < takeOverNanos ? "2" : "3";
    execute(() -> handler.onResponse(HttpResponse.text(200, "").with("semel-primary", primary)));
  }

  private void endAttempt(ResponseHandler handler) {
    switch (end) {
      case REFUSES -> handler.onResponse(HttpResponse.text(503, ""));
      case BREAKS -> handler.onFailure(new HttpFailure(HttpFailure.Kind.BROKEN, true, "reset"));
      case FREEZES -> {}
    }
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
