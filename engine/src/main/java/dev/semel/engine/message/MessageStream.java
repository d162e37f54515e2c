package dev.semel.engine.message;

import dev.semel.format.message.MessageRow;
import dev.semel.format.message.MessageState;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The window of one group's messages that are on their way to one other group. As in TCP, answers
 * pace the repeats: a silent target gets one probe at a time, and each answer lets two lost
 * messages go again.
 */
final class MessageStream {
  private static final long RESEND_NANOS = TimeUnit.MILLISECONDS.toNanos(150);
  private static final int RESENT_PER_ANSWER = 2;
  private static final long WINDOW_BYTES = 1 << 20;

  /** A fail-over is known by then, so further probes try other ways. */
  private static final int DIRECT_PROBES = 3;

  final int target;

  /** The key from which waiting messages are still to be loaded, or null if none is. */
  byte @Nullable [] backlog;

  boolean isLoading;

  private final NoticeSender sender;
  private final Function<MessageRow, Notice> notices;

  /** Those that await their answers, in the order of their last deliveries. */
  private final SequencedSet<OpenMessage> inFlight = new LinkedHashSet<>();

  /** How many of each state are in memory. Each has a window of its own, so that none starves. */
  private final int[] held = new int[MessageState.values().length];

  private long bytes;
  private long deliveries;

  /** When it last had an answer, or nothing to wait for; and that or the last probe. */
  private long heardNanos;

  private long probedNanos;
  private int probes;

  MessageStream(int target, NoticeSender sender, Function<MessageRow, Notice> notices) {
    this.target = target;
    this.sender = sender;
    this.notices = notices;
  }

  /** How many more messages in this state may come into memory. The first always may. */
  int room(MessageState state, int window) {
    return (bytes < WINDOW_BYTES ? window : 1) - held[state.ordinal()];
  }

  /** Counts a message that has come into memory, or with -1 one that has left. */
  void count(OpenMessage message, int change) {
    held[message.row().state().ordinal()] += change;
    bytes += change * message.row().effect().heapBytes();
    inFlight.remove(message);
  }

  void send(OpenMessage message, long nowNanos) {
    if (inFlight.isEmpty()) {
      noteHeard(nowNanos);
    }
    inFlight.addLast(message);
    message.sentOrder = ++deliveries;
    message.sentNanos = nowNanos;
    // A batch vouches that its messages are unanswered, which is how a target knows a late copy.
    message.sentOp = sender.send(target, notices.apply(message.row()), message::awaitsAnswer);
  }

  /**
   * The target has dealt with a message. It takes them in order, so those sent before were probably
   * lost.
   */
  void onHeard(OpenMessage message, long nowNanos) {
    inFlight.remove(message);
    noteHeard(nowNanos);
    for (int i = 0; i < RESENT_PER_ANSWER && isOverdue(nowNanos); i++) {
      if (inFlight.getFirst().sentOrder < message.sentOrder) {
        send(inFlight.getFirst(), nowNanos);
      }
    }
  }

  void probeIfSilent(long nowNanos) {
    if (nowNanos - probedNanos >= RESEND_NANOS && isOverdue(nowNanos)) {
      probedNanos = nowNanos;
      if (++probes > DIRECT_PROBES) {
        sender.tryAnotherWay(target);
      }
      send(inFlight.getFirst(), nowNanos);
    }
  }

  long silentNanos(long nowNanos) {
    return inFlight.isEmpty() ? 0 : nowNanos - heardNanos;
  }

  /** The op that the oldest message in flight has waited for. There must be one. */
  long oldestOp() {
    return inFlight.getFirst().sentOp;
  }

  int untried() {
    return held[MessageState.WAITING.ordinal()];
  }

  boolean isIdle() {
    return bytes == 0 && backlog == null;
  }

  private boolean isOverdue(long nowNanos) {
    return !inFlight.isEmpty()
        && nowNanos - inFlight.getFirst().sentNanos >= RESEND_NANOS
        && !sender.holds(inFlight.getFirst().sentOp);
  }

  private void noteHeard(long nowNanos) {
    heardNanos = nowNanos;
    probedNanos = nowNanos;
    probes = 0;
  }
}
