package dev.semel.outbox.close;

import dev.semel.format.destination.Sequences;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.outbox.effect.AnsweredCall;
import dev.semel.outbox.effect.EffectTable;
import dev.semel.outbox.effect.OpenEffect;
import dev.semel.outbox.effect.ProgressLog;
import dev.semel.outbox.effect.Slot;
import dev.semel.outbox.effect.SlotTable;
import dev.semel.primary.port.Limits;
import dev.semel.primary.port.Urgency;
import dev.semel.primary.state.DecisionLog;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One destination's answered effects, until their outcome handlers have run. As a rule that happens
 * in the turn in which the answer comes, and only the handler's decision is logged. An answer that
 * has to wait is logged by itself, so that it outlasts the view and can leave memory.
 */
public final class Acknowledgements {
  /**
   * No more calls start while the answers that wait for their handlers fill one part in this many
   * of the window, and no more handlers than that wait for the disk.
   */
  private static final int WINDOW_PARTS_FOR_HANDLING = 8;

  /** With more answers than this waiting, new requests' reads from the disk queue behind theirs. */
  private static final int FEW_HANDLING = 256;

  /** While retries fail, they are passed over this many times in a row. */
  private static final int MOST_PASSES = 64;

  private final DecisionLog log;
  private final Sequences sequences;
  private final EffectTable table;
  private final SlotTable slots;
  private final ProgressLog progress;
  private final int number;
  private final int mostHandling;

  /** Whether the log is archived, so that a restore to an earlier time may need each answer. */
  private final boolean isArchived;

  // The effects that wait for their handlers' first runs: those whose answers are logged, and then
  // the newer ones.
  private final ArrayDeque<OpenEffect> logged = new ArrayDeque<>();
  private final ArrayDeque<OpenEffect> fresh = new ArrayDeque<>();

  /** The last of the logged effects, whose records have not been read ahead yet. */
  private final ArrayDeque<OpenEffect> unread = new ArrayDeque<>();

  /** The effects whose handlers wait for the disk, and whose answers are not logged. */
  private final Set<OpenEffect> fetching = new LinkedHashSet<>();

  /**
   * The effects that the scheduler has given back. They wait apart, because a handler that fails
   * slowly may never get through them, and no call or new answer may wait for that.
   */
  private final ArrayDeque<OpenEffect> retries = new ArrayDeque<>();

  private int passes;
  private boolean lastRetryFailed;

  // How many effects await the end of their handlers' first runs, and how many of their answers
  // are only in memory.
  private int handling;
  private int unlogged;
  private int unloggedUnrepeatable;

  /** How many of those needed no call, as in a take-over. Fewer calls would not bring fewer. */
  private int uncalled;

  private boolean loggedGoesNext;

  /** The memory of the retries, which cannot be spilled from here. */
  private long retryBytes;

  public Acknowledgements(
      Limits limits,
      DecisionLog log,
      int number,
      Sequences sequences,
      EffectTable table,
      ProgressLog progress,
      boolean isArchived) {
    this.isArchived = isArchived;
    this.log = log;
    this.number = number;
    this.sequences = sequences;
    this.table = table;
    this.slots = table.slots();
    this.progress = progress;
    this.mostHandling = Math.ceilDiv(limits.window(), WINDOW_PARTS_FOR_HANDLING);
  }

  /** Whether few enough answers wait for their handlers that more calls may start. */
  public boolean hasRoom() {
    return handling + slots.answered() - uncalled < mostHandling;
  }

  /** Whether there would be room but for answered slots, which wait only for the loop's time. */
  public boolean hasRoomButForSlots() {
    return handling - uncalled < mostHandling;
  }

  /** Whether more answers wait than handlers take in a few turns. */
  public boolean isBehind() {
    return handling + slots.answered() >= mostHandling;
  }

  /** Whether another pending outcome may be queued, and still leave memory for calls. */
  public boolean hasRoomForRetry() {
    return retryBytes <= table.memory().readBytes() / 2;
  }

  /** Whether so few wait that a drain may speed up. */
  public boolean keepsUp() {
    return handling + slots.answered() - uncalled <= FEW_HANDLING;
  }

  /** How many answers the end of the view would lose. */
  public int unlogged() {
    return unlogged + slots.answered() + slots.held();
  }

  /** How many of those it would leave unknown. */
  public int unloggedUnrepeatable() {
    return unloggedUnrepeatable;
  }

  /** Queues an answer for the effect's handler. */
  public void acknowledge(OpenEffect effect) {
    begin(effect);
    queue(effect, fresh);
  }

  /** Asks for the turn in which the handler of a slot that has just been answered runs. */
  public void requestTurn() {
    log.requestWork(hasRoom() ? Urgency.LAZY : Urgency.PROMPT);
  }

  /** Queues an answer that is in the log already for another run of its handler. */
  public void retry(OpenEffect effect) {
    effect.handle(/* again= */ true);
    count(effect, 1);
    queue(effect, retries);
  }

  /** Moves an effect to the handling stage. The caller must then close or postpone it. */
  public void begin(OpenEffect effect) {
    effect.handle(/* again= */ false);
    count(effect, 1);
  }

  /** Notes that an effect's handler waits for the disk. */
  public void onFetching(OpenEffect effect) {
    if (!effect.isAnswered()) {
      fetching.add(effect);
    }
  }

  /** Queues an effect again that was taken, and whose handler cannot run now. */
  public void putBack(OpenEffect effect) {
    fetching.remove(effect);
    if (effect.isAnswered() && !effect.retriesHandler()) {
      queueLogged(effect);
    } else {
      queue(effect, effect.retriesHandler() ? retries : fresh);
    }
  }

  private void queueLogged(OpenEffect effect) {
    queue(effect, logged);
    unread.add(effect);
  }

  private void queue(OpenEffect effect, ArrayDeque<OpenEffect> queue) {
    queue.add(effect);
    requestTurn();
  }

  /** Looks at up to so many new answers, lists those that have handlers, and returns how many. */
  public int addFreshTo(List<AnsweredCall> effects, int most) {
    int seen = 0;
    for (Iterator<OpenEffect> all = fresh.iterator(); seen < most && all.hasNext(); seen++) {
      OpenEffect effect = all.next();
      if (effect.hasHandler) {
        effects.add(AnsweredCall.of(effect));
      }
    }
    for (Iterator<Slot> all = slots.waiting().iterator(); seen < most && all.hasNext(); seen++) {
      Slot slot = all.next();
      if (slot.hasHandler()) {
        effects.add(slot);
      }
    }
    return seen;
  }

  /** Shows each logged effect once, a few turns before its handler runs. */
  public void forEachNearing(Consumer<OpenEffect> action) {
    while (!unread.isEmpty() && handling - fresh.size() - unread.size() < mostHandling / 2) {
      action.accept(unread.remove());
    }
  }

  /** Whether {@link #take} or {@link #takeRetry} would find an effect. */
  public boolean hasQueued() {
    return !retries.isEmpty() || (logged.size() + freshCount() > 0 && hasRoomForRun());
  }

  private int freshCount() {
    return fresh.size() + slots.waiting().size();
  }

  /** The effects whose records have been read ahead count as if their handlers waited for them. */
  private boolean hasRoomForRun() {
    return handling - fresh.size() - Math.min(unread.size(), logged.size()) < mostHandling;
  }

  /** Removes a new and a logged answer in turn, if there is one, or now and then a retry. */
  public @Nullable AnsweredCall take() {
    passes += retries.isEmpty() ? 0 : 1;
    if (passes > (lastRetryFailed ? MOST_PASSES : 1)) {
      return takeRetry();
    }
    if (!hasRoomForRun()) {
      return null;
    }
    loggedGoesNext = !logged.isEmpty() && (freshCount() == 0 || !loggedGoesNext);
    OpenEffect effect = (loggedGoesNext ? logged : fresh).poll();
    return effect == null ? slots.take() : AnsweredCall.of(effect);
  }

  public @Nullable AnsweredCall takeRetry() {
    passes = 0;
    return retries.isEmpty() ? null : AnsweredCall.of(retries.remove());
  }

  /** Removes an effect whose answer is logged from whichever queue holds it, if one does. */
  public void withdraw(OpenEffect effect) {
    (effect.retriesHandler() ? retries : logged).remove(effect);
  }

  /** The effect that has waited longest for its handler's first run, if any. */
  public @Nullable OpenEffect oldest() {
    return (logged.isEmpty() ? fresh : logged).peek();
  }

  /**
   * Logs the chosen answers, for as long as there is room. An effect with no handler needs only to
   * be closed, and goes to {@code close} instead.
   */
  public void logAnswers(
      Predicate<OpenEffect> chosen, BooleanSupplier hasRoom, Consumer<OpenEffect> close) {
    for (Iterator<OpenEffect> all = fetching.iterator();
        all.hasNext() && hasRoom.getAsBoolean(); ) {
      OpenEffect effect = all.next();
      if (chosen.test(effect)) {
        all.remove();
        logAnswer(effect);
        table.counts().answersLogged++;
      }
    }
    ArrayDeque<OpenEffect> passed = new ArrayDeque<>();
    while (!fresh.isEmpty() && hasRoom.getAsBoolean()) {
      OpenEffect effect = fresh.remove();
      if (!chosen.test(effect)) {
        passed.push(effect);
      } else if (effect.hasHandler) {
        logAnswer(effect);
        table.counts().answersLogged++;
        queueLogged(effect);
      } else {
        close.accept(effect);
        log.sealIfFull();
      }
    }
    passed.forEach(fresh::push);
  }

  /** Logs the answer of an effect in the handling stage, so that it is never sent again. */
  public void logAnswer(OpenEffect effect) {
    count(effect, -1);
    progress.answer(effect, effect.answer());
    table.recount(effect);
    count(effect, 1);
    log.sealIfFull();
  }

  /** Gives up the effects whose answers are logged, so that they can leave memory. */
  public void shed(Consumer<OpenEffect> setAside) {
    unread.clear();
    for (OpenEffect effect; (effect = logged.poll()) != null; ) {
      count(effect, -1);
      setAside.accept(effect);
    }
  }

  /** Logs that the effect is closed, and returns whether it was its command's last in memory. */
  public boolean close(OpenEffect effect) {
    lastRetryFailed &= !effect.retriesHandler();
    release(effect);
    effect.close();
    table.counts().closed += effect.isKeptRefusal() ? 0 : 1;
    logClosed(effect.sequence, effect.hasHandler && !effect.isAnswered() ? effect.answer() : null);
    progress.onClosed(effect);
    return table.remove(effect);
  }

  /** The same for the slot that has been taken. */
  public boolean close(Slot slot) {
    table.counts().closed++;
    table.counts().closedSlots++;
    logClosed(slot.sequence(), slot.hasHandler() ? slot.answer() : null);
    return slots.close(slot);
  }

  /** {@code unloggedAnswer} is what a handler has just been given, unless the log has that. */
  private void logClosed(long sequence, @Nullable ServiceAnswer unloggedAnswer) {
    if (isArchived && unloggedAnswer != null) {
      log.entry().close(number, sequence, unloggedAnswer);
    } else {
      log.entry().close(number, sequence);
    }
    sequences.close(sequence);
  }

  /** Logs the answer of an effect whose handler has failed. The caller must then set it aside. */
  public void postpone(OpenEffect effect) {
    if (!effect.isAnswered()) {
      logAnswer(effect);
    }
    lastRetryFailed = true;
    release(effect);
  }

  /** Lets go of an effect that has been taken. */
  public void release(OpenEffect effect) {
    if (!fetching.isEmpty()) {
      fetching.remove(effect);
    }
    count(effect, -1);
  }

  /** Counts an effect and its answer in, with 1, or out, with -1. */
  private void count(OpenEffect effect, int sign) {
    if (effect.retriesHandler()) {
      retryBytes += (long) sign * effect.bytes();
    } else {
      handling += sign;
      uncalled += effect.permit() == null ? sign : 0;
    }
    if (!effect.isAnswered()) { // A logged answer counts as a part of the row.
      unlogged += sign;
      unloggedUnrepeatable += effect.isUnrepeatable ? sign : 0;
      table.memory().addAnswer((long) sign * effect.answer().body().length);
    }
    table.memory().addActive((long) sign * effect.bytes());
  }
}
