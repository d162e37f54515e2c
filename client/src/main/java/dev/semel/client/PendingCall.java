package dev.semel.client;

import dev.semel.client.routing.ClientLoop;
import dev.semel.client.routing.SettleWait;
import dev.semel.http.HttpResponse;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One call, across all its attempts. Whatever its callback throws concerns no other call. */
final class PendingCall {
  private static final Logger LOG = LoggerFactory.getLogger(PendingCall.class);

  final Call call;
  final long deadlineNanos;
  private final String target;
  private final @Nullable SettleWait wait;
  private final Callback callback;

  /** Whether some attempt may have been applied. A later refusal does not clear it. */
  boolean inDoubt;

  /** How often the call has backed off after a 429. */
  int overloads;

  PendingCall(Call call, long startNanos, long deadlineNanos, Callback callback) {
    this.call = call;
    this.target = Codec.target(call);
    this.deadlineNanos = deadlineNanos;
    this.callback = callback;
    Duration within = call.isCommand() ? call.settleWithin() : null;
    this.wait = within == null ? null : new SettleWait(startNanos, within.toMillis());
  }

  /** The target of an attempt that starts now. */
  String target(ClientLoop loop) {
    return wait == null ? target : wait.target(target, loop.nanos());
  }

  void end(HttpResponse response) {
    Answer answer;
    try {
      answer = Codec.answer(response);
    } catch (SemelException failure) {
      fail(failure);
      return;
    }
    try {
      callback.onAnswer(answer);
    } catch (Throwable e) {
      LOG.error("A call's callback failed", e);
    }
  }

  void giveUp(@Nullable HttpResponse refusal, String trouble) {
    fail(refusal == null ? SemelException.unreachable(trouble) : Codec.failure(refusal));
  }

  void fail(SemelException failure) {
    boolean maybeApplied = call.isCommand() && (inDoubt || failure.maybeApplied());
    try {
      callback.onFailure(failure.applied(maybeApplied));
    } catch (Throwable e) {
      LOG.error("A call's callback failed", e);
    }
  }
}
