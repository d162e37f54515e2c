package dev.semel.engine.message;

import dev.semel.base.ByteWriter;
import dev.semel.format.message.Epochs;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.state.DecisionLog;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Holds each notice until all that was decided before it may leave, and then posts one batch to
 * each group. So no group learns anything that a fail-over or a restore could take from another.
 */
final class NoticeSender {
  /** A batch this large goes at once. */
  private static final int FULL_BYTES = 64 << 10;

  /** Nobody waits for a closing, so it waits up to this long to share a batch. */
  private static final long LINGER_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private record Held(long op, int group, Notice notice, BooleanSupplier isWanted) {}

  private final PrimaryPorts ports;
  private final DecisionLog log;
  private final ArrayDeque<Held> held = new ArrayDeque<>();

  /** By group, the notices that may leave. */
  private final Int2ObjectMap<ByteWriter> batches = new Int2ObjectLinkedOpenHashMap<>();

  /** The groups whose batches are about to go. */
  private final IntArrayList due = new IntArrayList();

  /** The groups whose next batches should try another way. */
  private final IntSet unanswered = new IntOpenHashSet();

  /** The last entry that any notice which has left may rest on. */
  private long releasedOp;

  /** The groups that have replied to a batch, and so need only the recent epochs. */
  private final IntSet informed = new IntOpenHashSet();

  private byte[] shortPreamble = new byte[0];
  private byte[] wholePreamble = shortPreamble;
  private long lingeredNanos;
  private long answerBytes;

  NoticeSender(PrimaryPorts ports, DecisionLog log) {
    this.ports = ports;
    this.log = log;
    lingeredNanos = ports.nanos();
  }

  /** Must come before the first notice. */
  void announce(Epochs epochs) {
    shortPreamble = NoticeBatch.preamble(epochs.recent());
    wholePreamble = NoticeBatch.preamble(epochs);
  }

  void onReply(int group) {
    informed.add(group);
  }

  long send(int group, Notice notice) {
    return send(group, notice, () -> true);
  }

  /** Returns the op that the notice waits for. It is dropped if it is no longer wanted by then. */
  long send(int group, Notice notice, BooleanSupplier isWanted) {
    answerBytes += answerBytesOf(notice);
    held.add(new Held(log.tipOp(), group, notice, isWanted));
    log.requestFlush();
    return log.tipOp();
  }

  /** The size of the answers that wait here. */
  long answerBytes() {
    return answerBytes;
  }

  private static int answerBytesOf(Notice notice) {
    return notice instanceof Notice.Answer given ? given.answer().body().length : 0;
  }

  void tryAnotherWay(int group) {
    unanswered.add(group);
  }

  /**
   * Whether a notice that was given at this tip of the log is still here. Repeating it would only
   * fill the memory, for as long as the archive or the majority is out of reach.
   */
  boolean holds(long op) {
    return !log.mayLeave(op);
  }

  /** Posts what may leave. */
  void release() {
    while (!held.isEmpty() && !holds(held.element().op())) {
      Held next = held.remove();
      answerBytes -= answerBytesOf(next.notice());
      // An entry that only logs the clock need not be in the archive.
      releasedOp = Math.min(next.op(), log.decidedOp());
      if (next.isWanted().getAsBoolean()) {
        ByteWriter batch = batches.computeIfAbsent(next.group(), _ -> new ByteWriter(256));
        NoticeBatch.write(next.notice(), batch);
        if (batch.size() >= FULL_BYTES) {
          post(next.group());
        } else if (!(next.notice() instanceof Notice.Closed)) {
          due.add(next.group());
        }
      }
    }
    while (!due.isEmpty()) {
      post(due.popInt());
    }
  }

  boolean isEmpty() {
    return held.isEmpty() && batches.isEmpty();
  }

  void tick(long nowNanos) {
    release();
    if (nowNanos - lingeredNanos >= LINGER_NANOS) {
      lingeredNanos = nowNanos;
      for (int group : batches.keySet().toIntArray()) {
        post(group);
      }
    }
  }

  private void post(int group) {
    ByteWriter notices = batches.remove(group);
    if (notices != null) {
      byte[] preamble = informed.contains(group) ? shortPreamble : wholePreamble;
      ports.post(
          group,
          NoticeBatch.encode(releasedOp, log.hybridClock(), preamble, notices),
          unanswered.remove(group));
    }
  }
}
