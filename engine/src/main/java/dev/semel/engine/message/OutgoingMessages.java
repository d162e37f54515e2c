package dev.semel.engine.message;

import static java.util.Objects.requireNonNull;

import dev.semel.format.GroupField;
import dev.semel.format.effect.ChosenByTiming;
import dev.semel.format.effect.EffectField;
import dev.semel.format.effect.EffectProgress;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.Lineage;
import dev.semel.format.entry.FullRestart;
import dev.semel.format.entry.RestoreDoubts;
import dev.semel.format.message.MessageRow;
import dev.semel.format.message.MessageState;
import dev.semel.format.message.Ticket;
import dev.semel.outbox.effect.LiveChain;
import dev.semel.primary.due.ScanPage;
import dev.semel.primary.port.Limits;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.report.Counters;
import dev.semel.primary.state.DecisionLog;
import dev.semel.primary.state.MemoryBudget;
import dev.semel.rows.Erasure;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Delivers a group's stored messages, and collects their answers. Each target group has a stream,
 * whose backlog stays on disk. A message that fails leaves its stream, so it holds up no other, and
 * a sweep tries it again.
 */
public final class OutgoingMessages {
  /** At a round trip of 20 ms, this lets one pair of groups exchange 100,000 messages a second. */
  private static final int LARGEST_WINDOW = 2048;

  static final String FULL = "the command sends messages, and its group keeps too many already";

  private final PrimaryPorts ports;
  private final Counters counters;
  private final MemoryBudget memory;
  private final DecisionLog log;
  private final MessageTable table;
  private final NoticeSender sender;
  private final int window;
  private final FullRestart restart;

  /**
   * The messages through this sequence were open at a restore after which another history may have
   * gone on.
   */
  private final long doubtedSequence;

  private final Int2ObjectMap<MessageStream> streams = new Int2ObjectLinkedOpenHashMap<>();
  private final Long2ObjectMap<OpenMessage> inMemory = new Long2ObjectOpenHashMap<>();
  private final ArrayDeque<OpenMessage> answered = new ArrayDeque<>();
  private long heapBytes;

  private final RetrySweeps sweeps;

  /** Picks the orphans of the pass that is under way, which may move to rows that it has passed. */
  private Predicate<EffectRow> isPurged = _ -> false;

  private Predicate<String> isJar = _ -> false;

  OutgoingMessages(
      PrimaryPorts ports,
      Limits limits,
      Counters counters,
      MemoryBudget memory,
      DecisionLog log,
      MessageTable table,
      NoticeSender sender) {
    this.ports = ports;
    this.counters = counters;
    this.memory = memory;
    this.log = log;
    this.table = table;
    this.sender = sender;
    window = Math.min(LARGEST_WINDOW, limits.window());
    doubtedSequence = log.groupFields().number(GroupField.DOUBTED_MESSAGES);
    restart = FullRestart.of(log.groupFields());
    sweeps =
        new RetrySweeps(
            ports,
            table,
            new RetrySweeps.Windows() {
              @Override
              public int room(MessageState state, int target) {
                return streamTo(target).room(state, window());
              }

              @Override
              public boolean tryLoad(MessageRow row) {
                return OutgoingMessages.this.tryLoad(row, null);
              }
            });
  }

  /**
   * A message that has its answer, or null. The caller must close it, postpone it or put it back.
   */
  public @Nullable OpenMessage takeAnswered() {
    return answered.poll();
  }

  public void putBack(OpenMessage message) {
    answered.add(message);
  }

  /**
   * Ends a message, in the same entry as what its handler has just decided. A refusal that no
   * handler has heard, as an orphan's, is kept for an operator.
   */
  public void close(OpenMessage message, boolean isOrphan) {
    MessageRow row = message.row();
    if (row.state() != MessageState.WAITING) {
      sweeps.onRetrySucceeded();
    }
    if (message.answer().succeeded()
        || (row.effect().intent().hasHandler() && !isOrphan)
        || row.ruling() == MessageRow.Ruling.CANCELLED) {
      counters.count(Counters.Event.MESSAGE_CLOSED);
      replace(row, null);
    } else {
      MessageRow refused = row.with(new EffectProgress.Answered(message.answer()), "");
      replace(row, isOrphan || row.effect().isOfPurgingChain() ? refused.blanked() : refused);
    }
  }

  /**
   * Logs the answer of a message whose outcome handler has failed, for the sweep to run it again.
   */
  public void postpone(OpenMessage message, String why) {
    fail(message.row(), new EffectProgress.Answered(message.answer()), why);
  }

  boolean hasAnswered() {
    return !answered.isEmpty();
  }

  /** Stores a new message, and delivers it unless others wait before it. */
  void add(MessageRow given, @Nullable LiveChain chain) {
    MessageRow row = marked(given);
    table.insert(row);
    MessageStream stream = streamTo(row.id().targetGroup());
    if (stream.backlog == null && !tryLoad(row, chain)) {
      stream.backlog = row.key();
    }
  }

  /** Changes or deletes a stored message, which leaves memory. */
  void replace(MessageRow row, @Nullable MessageRow given) {
    MessageRow next = given == null ? null : marked(given);
    if (row.effect().isOrphan() && (next == null || next.state() == MessageState.REFUSED)) {
      log.requestErasure(Erasure.noFamily());
    }
    table.delete(row);
    if (next != null) {
      table.insert(next);
      sweeps.onStored(next.state(), next.id().targetGroup());
    }
    if (row.state().isUnanswered() && (next == null || !next.state().isUnanswered())) {
      sender.send(row.id().targetGroup(), new Notice.Closed(ticketOf(row, lineageOf(row))));
    }
    drop(row);
  }

  OrphanPass orphanAll(Predicate<EffectRow> test, BooleanSupplier mayCopy, Runnable onRead) {
    isPurged = test;
    return new OrphanPass(
        log, table, row -> orphan(row, mayCopy), onRead, () -> isPurged = _ -> false);
  }

  /** A mark copies its message, except that it blanks a refusal, which frees room. */
  private void orphan(MessageRow row, BooleanSupplier mayCopy) {
    if (!row.effect().isOrphan()
        && isPurged.test(row.effect())
        && (row.state() == MessageState.REFUSED || mayCopy.getAsBoolean())) {
      replace(row, row);
      MessageStream stream = streamTo(row.id().targetGroup());
      if (row.state() == MessageState.WAITING
          && (stream.backlog == null || Arrays.compareUnsigned(row.key(), stream.backlog) < 0)) {
        stream.backlog = row.key();
      }
    }
  }

  private MessageRow marked(MessageRow row) {
    return row.effect().isOrphan() || isPurged.test(row.effect()) ? row.orphaned() : row;
  }

  /** The table has been counted, and may have messages in this state for this group. */
  void onInherited(MessageState state, int target) {
    sweeps.onStored(state, target);
    if (state == MessageState.WAITING) {
      MessageStream stream = streamTo(target);
      stream.backlog = state.key().int32(target).toArray();
      refill(stream);
    }
  }

  void onAnswer(Notice.Answer notice) {
    // Answers can be far larger than their messages. One that is dropped comes again.
    OpenMessage message = isShortOfMemory() && hasAnswered() ? null : hear(notice.ticket());
    if (message != null) {
      message.onAnswer(notice.answer());
      heapBytes += notice.answer().body().length;
      answered.add(message);
    }
  }

  void onFailure(Notice.Failure notice) {
    OpenMessage message = hear(notice.ticket());
    if (message != null) {
      fail(
          message.row(),
          notice.unknown() ? new EffectProgress.Unknown("") : EffectProgress.PLAIN,
          notice.why());
    }
  }

  void tick(long nowNanos) {
    streams.values().removeIf(MessageStream::isIdle);
    for (MessageStream stream : streams.values()) {
      stream.probeIfSilent(nowNanos);
      refill(stream);
    }
    sweeps.tick(nowNanos);
  }

  /** What a waiting message waits for. */
  String whyWaiting(MessageRow row) {
    int target = row.id().targetGroup();
    long seconds = TimeUnit.NANOSECONDS.toSeconds(streamTo(target).silentNanos(ports.nanos()));
    if (seconds == 0) {
      return "it is on its way to group " + target;
    }
    return log.mayLeave(streamTo(target).oldestOp())
        ? "group " + target + " has not answered for " + seconds + " s"
        : "it waits for the archive";
  }

  long heapBytes() {
    return heapBytes;
  }

  private @Nullable OpenMessage hear(Ticket ticket) {
    OpenMessage message = inMemory.get(ticket.sequence());
    if (message == null || !message.awaitsAnswer()) {
      return null;
    }
    streamTo(message.row().id().targetGroup()).onHeard(message, ports.nanos());
    return message;
  }

  private void fail(MessageRow row, EffectProgress progress, String why) {
    String reason = Notice.shortened(why);
    MessageRow next = row.with(progress, reason);
    if (reason.equals(FULL)) {
      sweeps.hurry(next);
    }
    if (row.state() != MessageState.WAITING) {
      sweeps.onRetryFailed(reason.equals(FULL));
    }
    // A new reason is not worth a second copy of the input on a full disk.
    if (next.state() == row.state() && (reason.equals(row.failure()) || ports.shortOfRoom())) {
      drop(row);
    } else {
      replace(row, next);
    }
  }

  /** Reads more of a backlog, once half of the window is free. */
  private void refill(MessageStream stream) {
    byte[] from = stream.backlog;
    if (from == null || stream.isLoading) {
      return;
    }
    int room = stream.room(MessageState.WAITING, window());
    if (2 * room >= window() || stream.room(MessageState.WAITING, 1) > 0) {
      stream.isLoading = true;
      byte[] until = MessageState.WAITING.key().int32(stream.target + 1).toArray();
      table.scan(from, until, room, page -> onBacklog(stream, from, page));
    }
  }

  private void onBacklog(MessageStream stream, byte[] from, ScanPage<MessageRow> page) {
    stream.isLoading = false;
    // The backlog starts earlier if the inherited messages have been counted meanwhile.
    if (Arrays.equals(from, stream.backlog)) {
      stream.backlog = page.next();
      for (MessageRow row : page.rows()) {
        if (!tryLoad(row, null)) {
          stream.backlog = row.key();
          break;
        }
      }
    }
    if (table.isCounted() && stream.untried() == table.size(MessageState.WAITING, stream.target)) {
      stream.backlog = null;
    }
    refill(stream);
  }

  /**
   * Brings a message into memory and sets it going, unless it is there. False if there is no room.
   */
  private boolean tryLoad(MessageRow row, @Nullable LiveChain chain) {
    MessageStream stream = streamTo(row.id().targetGroup());
    if (inMemory.containsKey(row.id().sequence())) {
      return true;
    } else if (stream.room(row.state(), window()) <= 0) {
      return false;
    }
    OpenMessage message = new OpenMessage(row, chain);
    inMemory.put(row.id().sequence(), message);
    heapBytes += message.heapBytes();
    stream.count(message, 1);
    if (message.awaitsAnswer()) {
      stream.send(message, ports.nanos());
    } else {
      answered.add(message);
      log.requestFlush();
    }
    return true;
  }

  private void drop(MessageRow row) {
    OpenMessage message = inMemory.remove(row.id().sequence());
    if (message != null) {
      message.onDropped();
      heapBytes -= message.heapBytes();
      MessageStream stream = streamTo(row.id().targetGroup());
      stream.count(message, -1);
      refill(stream);
    }
  }

  private int window() {
    return isShortOfMemory() ? 1 : window;
  }

  private boolean isShortOfMemory() {
    return heapBytes > memory.partBytes() && memory.isTight();
  }

  private MessageStream streamTo(int target) {
    return streams.computeIfAbsent(target, _ -> new MessageStream(target, sender, this::noticeOf));
  }

  /** Says which applications read a reply as a Java value. */
  public void tellJarsBy(Predicate<String> isJar) {
    this.isJar = isJar;
  }

  private Notice noticeOf(MessageRow row) {
    EffectRow effect = row.effect();
    Lineage lineage = lineageOf(row);
    return new Notice.Message(
        ticketOf(row, lineage),
        row.target(),
        effect.intent().path(),
        effect.intent().body(),
        lineage.rootHigh(),
        lineage.forked(),
        ChosenByTiming.in(effect.fields()) != ChosenByTiming.NOTHING,
        row.hop(),
        handlingOf(row),
        restart.leadOf(effect),
        row.ruling() == MessageRow.Ruling.CANCELLED,
        effect.fields().text(EffectField.TRACE),
        effect.intent().hasHandler() && isJar.test(effect.appKey().app()));
  }

  private Notice.Handling handlingOf(MessageRow row) {
    if (row.id().sequence() <= doubtedSequence) {
      return Notice.Handling.RUN_UNLESS_GAP;
    } else if (row.ruling() == MessageRow.Ruling.REPEATED) {
      return Notice.Handling.RUN_IN_DOUBT;
    }
    return RestoreDoubts.twinMillis(row.effect()) != 0
        ? Notice.Handling.RUN_UNLESS_GAP
        : Notice.Handling.RUN;
  }

  private static Lineage lineageOf(MessageRow row) {
    return requireNonNull(Lineage.of(row.effect().fields()));
  }

  private static Ticket ticketOf(MessageRow row, Lineage lineage) {
    return new Ticket(row.id().group(), row.id().sequence(), lineage.call());
  }
}
