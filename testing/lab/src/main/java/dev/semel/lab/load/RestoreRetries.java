package dev.semel.lab.load;

import dev.semel.client.Call;
import dev.semel.lab.load.RequestSender.RequestInfo;
import dev.semel.lab.record.ClientRecord.Kind;
import dev.semel.lab.record.ClientRecord.Reached;
import dev.semel.lab.record.RestoreStep;
import dev.semel.lab.record.WallClock;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;

/** Takes one shopper through the {@link RestoreStep}s. */
final class RestoreRetries {
  private static final int WINDOW = 512;

  private record Request(Kind kind, RequestInfo about, Call call, Consumer<LarkfieldReply> then) {}

  private final RequestSender sender;
  private final HistoryWriter history;
  private final IntOpenHashSet customers = new IntOpenHashSet();
  private final Queue<Request> reads = new ArrayDeque<>();
  private final Queue<Request> placements = new ArrayDeque<>();
  private final Queue<Request> cancels = new ArrayDeque<>();

  /** Each stage is answered whole before the next begins. */
  private final Queue<Queue<Request>> stages =
      new ArrayDeque<>(List.of(reads, placements, cancels));

  private boolean holding;
  private volatile RestoreStep reached = RestoreStep.NONE;

  RestoreRetries(RequestSender sender, HistoryWriter history) {
    this.sender = sender;
    this.history = history;
  }

  /** Any thread may ask. */
  RestoreStep reached() {
    return reached;
  }

  boolean holdsArrivals() {
    return holding;
  }

  /** Hears of a command that leaves, with the kind of request that would repeat it. */
  void onCommand(Kind repeat, RequestInfo about, Call call, Consumer<LarkfieldReply> then) {
    if (reached != RestoreStep.REMEMBER) {
      return;
    }
    (repeat == Kind.CANCEL ? cancels : placements).add(new Request(repeat, about, call, then));
    if (customers.add(about.customer())) {
      Call read = Call.query(RequestSender.APP, about.key(), "customer");
      reads.add(new Request(Kind.READ_CUSTOMER, about, read, _ -> {}));
    }
  }

  void step(RestoreStep asked, boolean idle) {
    if (asked == reached) {
      return;
    }
    boolean done =
        switch (asked) {
          case NONE, REMEMBER -> true;
          case HOLD -> idle;
          case RETRY -> retry();
        };
    if (done) {
      history.add(new Reached(WallClock.micros(), asked));
      reached = asked;
    }
    holding = asked.compareTo(RestoreStep.HOLD) >= 0 && reached != RestoreStep.RETRY;
  }

  private boolean retry() {
    Queue<Request> stage = stages.element();
    for (int room = WINDOW - sender.inFlight(); room > 0 && !stage.isEmpty(); room--) {
      Request request = stage.remove();
      Consumer<LarkfieldReply> again =
          reply -> {
            if (reply.ending().unanswered()) {
              stage.add(request);
            }
          };
      sender.send(
          request.kind,
          request.about,
          request.call,
          WallClock.micros(),
          request.then.andThen(again));
    }
    if (stage.isEmpty() && sender.inFlight() == 0) {
      stages.remove();
    }
    return stages.isEmpty();
  }
}
