package dev.semel.outbox.send;

import dev.semel.calls.CallEvent;
import dev.semel.calls.CallEvent.Fact;
import dev.semel.calls.CallState;
import dev.semel.format.destination.RestoreRecord;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.outbox.effect.DestinationState;
import dev.semel.outbox.effect.DestinationState.ControlCall;
import dev.semel.outbox.effect.OpenEffect;
import dev.semel.outbox.effect.RetryPolicy;
import dev.semel.outbox.effect.Stage;
import dev.semel.outbox.limit.MemoryShare;
import dev.semel.outbox.schedule.Scheduler;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.port.Result;
import dev.semel.primary.state.DecisionLog;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/**
 * Asks a fenced receiver which inherited effects it has taken, so that none is sent again. Its
 * answer is final only after the fence: before that, an old primary's call could still land.
 */
public final class TakeOver {
  private static final int PAGE = 4096;
  private static final int QUESTIONS_IN_FLIGHT = 16;
  private static final int PAGE_SHRINKS_BY = 8;

  /** Effects that are still in progress after this many questions, or about 2 s, may stay so. */
  private static final int REPEATS_OF_PATIENCE = 8;

  /**
   * Effects to ask about, in order of sequence.
   *
   * @param again whether they had been set aside
   */
  private record Question(List<OpenEffect> effects, boolean again, int repeats, long dueNanos) {}

  private final PrimaryPorts ports;
  private final DecisionLog log;
  private final DestinationState destinationState;
  private final MemoryShare memory;
  private final Scheduler scheduler;
  private final LongSupplier reservedThrough;
  private final Runnable onInProgress;
  private final Consumer<OpenEffect> onFound;

  private final List<Question> questions = new ArrayList<>();

  /**
   * The effects in progress that wait in the scheduler, where they can be spilled and keep no
   * backlog waiting. The receiver has them, so they come back here and are not sent.
   */
  private final Roaring64NavigableMap setAside = new Roaring64NavigableMap();

  private final List<OpenEffect> returned = new ArrayList<>();
  private int inFlight;
  private int unasked;
  private int askedAgain;

  /** A page of long outcomes can be too large to receive, so each failure shrinks the next page. */
  private int pageLimit = PAGE;

  public TakeOver(
      PrimaryPorts ports,
      DecisionLog log,
      DestinationState destinationState,
      MemoryShare memory,
      Scheduler scheduler,
      LongSupplier reservedThrough,
      Runnable onInProgress,
      Consumer<OpenEffect> onFound) {
    this.ports = ports;
    this.log = log;
    this.destinationState = destinationState;
    this.memory = memory;
    this.scheduler = scheduler;
    this.reservedThrough = reservedThrough;
    this.onInProgress = onInProgress;
    this.onFound = onFound;
  }

  public void add(List<OpenEffect> effects) {
    effects.forEach(OpenEffect::check);
    count(false, effects.size());
    addQuestions(effects, false);
  }

  /** Has an effect asked about once this time has passed. It may leave memory meanwhile. */
  public void addLater(OpenEffect effect, long waitNanos) {
    setAside.addLong(effect.sequence);
    scheduler.backOff(effect, waitNanos);
  }

  /** Whether an effect that may have left memory is still to be asked about. */
  public boolean hasSetAside(long sequence) {
    return setAside.contains(sequence);
  }

  /** Takes back an effect that is due if it was set aside here, and returns whether it was. */
  public boolean takeBack(OpenEffect effect) {
    if (!hasSetAside(effect.sequence)) {
      return false;
    }
    setAside.removeLong(effect.sequence);
    effect.check();
    count(true, 1);
    returned.add(effect);
    return true;
  }

  private void addQuestions(List<OpenEffect> effects, boolean again) {
    int place = questions.size();
    for (int from = 0, to = 1; to <= effects.size(); to++) {
      // No question spans a jump, since a receiver may look at each sequence that it is asked for.
      if (to == effects.size()
          || to - from == PAGE
          || effects.get(to).sequence - effects.get(from).sequence >= RestoreRecord.LEAST_GAP) {
        // Later pages are asked about first. The newest effects are the most likely to be unsent,
        // and a receiver may take seconds to answer each question.
        questions.add(place, new Question(effects.subList(from, to), again, 0, ports.nanos()));
        from = to;
      }
    }
  }

  private void count(boolean again, int change) {
    if (again) {
      askedAgain += change;
    } else {
      unasked += change;
    }
  }

  /** The number of effects that have come back to be asked about again. */
  public int askedAgain() {
    return askedAgain;
  }

  /** The number of other effects that are being checked. */
  public int size() {
    return unasked;
  }

  /** Sends the questions that are due. The fence must have been confirmed. */
  public void ask(long nowNanos) {
    if (!destinationState.allows(ControlCall.TAKEN, nowNanos)) {
      return;
    }
    if (!returned.isEmpty()) {
      addQuestions(
          returned.stream().sorted(Comparator.comparingLong(each -> each.sequence)).toList(), true);
      returned.clear();
    }
    for (Iterator<Question> all = questions.iterator();
        all.hasNext() && inFlight < QUESTIONS_IN_FLIGHT && memory.hasRoomForCall(); ) {
      Question question = all.next();
      if (nowNanos - question.dueNanos() >= 0) {
        all.remove();
        inFlight++;
        long after = question.effects().getFirst().sequence - 1;
        long upTo = question.effects().getLast().sequence;
        ports
            .sender()
            .taken(
                destinationState.channel(),
                after,
                upTo,
                pageLimit,
                result -> onReply(question, result));
      }
    }
  }

  private void onReply(Question question, Result.OfTaken result) {
    inFlight--;
    if (log.isStopped()) {
      return;
    }
    switch (result) {
      case Result.Page page -> {
        destinationState.onReply();
        pageLimit = Math.min(PAGE, 2 * pageLimit);
        sort(question, page);
        log.requestFlush();
      }
      case Result.Failure failure -> {
        destinationState.onControlFailure(ControlCall.TAKEN, failure);
        pageLimit = Math.ceilDiv(pageLimit, PAGE_SHRINKS_BY);
        askLater(question.effects(), question);
      }
    }
  }

  private void sort(Question question, Result.Page page) {
    List<OpenEffect> effects = question.effects();
    List<Result.Taken> taken = page.effects();
    List<OpenEffect> inProgress = new ArrayList<>();
    int next = 0;
    for (int i = 0; i < effects.size(); i++) {
      OpenEffect effect = effects.get(i);
      // The page also lists effects that are closed here, until the receiver has been told so.
      while (next < taken.size() && taken.get(next).sequence() < effect.sequence) {
        next++;
      }
      boolean isTaken = next < taken.size() && taken.get(next).sequence() == effect.sequence;
      ServiceAnswer answer = isTaken ? taken.get(next).answer() : null;
      if ((next == taken.size() && page.more())
          || (answer != null && !memory.hasRoomForAnswer(answer.body().length))) {
        List<OpenEffect> rest = effects.subList(i, effects.size());
        questions.addFirst(new Question(rest, question.again(), question.repeats(), ports.nanos()));
        break;
      }
      if (effect.stage() == Stage.CHECKING) { // If not, an operator has given it up.
        effect.tell(eventOf(effect, isTaken, answer));
        switch (effect.state().phase()) {
          case CallState.Unknown _ -> scheduler.onUnknown(effect, "");
          case CallState.Answered _ -> onFound.accept(effect);
          case CallState.Open.WAITING -> scheduler.queueInherited(effect);
          case CallState.Open _ -> {
            effect.explain("in progress at the receiver");
            inProgress.add(effect);
            continue;
          }
        }
      }
      count(question.again(), -1);
    }
    if (!inProgress.isEmpty()) {
      onInProgress.run();
      awaitProgress(inProgress, question);
    }
  }

  /**
   * A restored service may have forgotten what it did under a reservation. A call with no terms is
   * sent in any case, and stays in doubt until then.
   */
  private CallEvent eventOf(OpenEffect effect, boolean isTaken, @Nullable ServiceAnswer answer) {
    if (isTaken) {
      return answer == null ? Fact.IN_PROGRESS : new CallEvent.Verdict(answer.bounded());
    }
    return effect.hasTerms && effect.sequence > reservedThrough.getAsLong()
        ? Fact.NOT_TAKEN
        : Fact.NOT_FOUND;
  }

  private void awaitProgress(List<OpenEffect> effects, Question before) {
    boolean inTheWay =
        before.repeats() >= REPEATS_OF_PATIENCE && (scheduler.hasBacklog() || memory.isFull());
    if (!inTheWay && !before.again()) {
      askLater(effects, before);
      return;
    }
    count(before.again(), -effects.size());
    long waitNanos = RetryPolicy.CONTROL.nanos(REPEATS_OF_PATIENCE, ports.random());
    for (OpenEffect effect : effects) {
      addLater(effect, waitNanos);
    }
  }

  private void askLater(List<OpenEffect> effects, Question before) {
    int repeats = before.repeats() + 1;
    long dueNanos = ports.nanos() + RetryPolicy.CONTROL.nanos(repeats, ports.random());
    questions.add(new Question(effects, before.again(), repeats, dueNanos));
  }
}
