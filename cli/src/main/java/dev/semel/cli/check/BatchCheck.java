package dev.semel.cli.check;

import dev.semel.server.destinations.ControlBatch;
import dev.semel.server.destinations.ControlBatch.Item;
import java.util.List;

/** The rule for batches of control calls, which binds a receiver that offers them. */
final class BatchCheck {
  static final Check CHECK =
      new Check("each call of a batch counts as if it came alone", BatchCheck::servesEachCall);

  private static final long HOUR_MILLIS = 3_600_000;

  private BatchCheck() {}

  private static void servesEachCall(ProbeSender stale) {
    ProbeSender renewing = stale.inOtherGroup();
    ProbeSender closing = renewing.inOtherGroup();
    Time ended = stale.fence(3).clock();
    ReceiverChecks.accept(closing, 1, 1);
    if (stale.token() != null) {
      Item forged = ControlBatch.wrap(List.of(stale.item("fence", 4, "")));
      new ProbeCall("a batch with no token", "", "", stale.showingToken(null).send(forged))
          .expectRejected(401);
    }

    List<ProbeCall> replies =
        stale.batch(
            stale.item("fence", 2, ""),
            renewing.withLease(ended.plusMillis(HOUR_MILLIS)).item("fence", 2, ""),
            closing.item("closed", 1, "{\"closed\":[[1,1]]}"));

    replies.get(0).expectStale(3);
    LeaseChecks.expectNotBack(ended, replies.get(1).clock());
    LeaseChecks.expectNotBack(ended, replies.get(2).clock());
    renewing.effect(1, 1).expectStale(2);
    renewing.withLease(ended).effect(1, 2).expect("accepted");
    closing.withLease(ended).effect(2, 1).expect("lease-expired");
    closing.effect(1, 1).expect("closed");
  }
}
