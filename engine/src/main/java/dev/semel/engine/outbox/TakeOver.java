package dev.semel.engine.outbox;

import dev.semel.engine.outbox.OpenEffect.Stage;
import dev.semel.engine.port.Answer;
import dev.semel.engine.port.PrimaryPorts;
import dev.semel.engine.port.Result;
import dev.semel.engine.view.DecisionLog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Asks a fenced receiver which inherited effects it has taken, so that none is sent again. Its
 * answer is final only after the fence: before that, an old primary's call could still land.
 */
final class TakeOver {
  private static final int PAGE = 4096;
  private static final int QUESTIONS_IN_FLIGHT = 16;
  private static final int PAGE_SHRINKS_BY = 8;

  /** Effects to ask about, in order of sequence. */
  private record Question(List<OpenEffect> effects, int repeats, long dueNanos) {}

  private record Recovered(OpenEffect effect, Answer answer) {}

  private final PrimaryPorts ports;
  private final DecisionLog log;
  private final Standing standing;
  private final Consumer<OpenEffect> untaken;

  private final List<Question> questions = new ArrayList<>();
  private final ArrayDeque<Recovered> recovered = new ArrayDeque<>();
  private int inFlight;
  private int unasked;

  /** A page of long outcomes can be too large to receive, so each failure shrinks the next page. */
  private int pageLimit = PAGE;

  TakeOver(PrimaryPorts ports, DecisionLog log, Standing standing, Consumer<OpenEffect> untaken) {
    this.ports = ports;
    this.log = log;
    this.standing = standing;
    this.untaken = untaken;
  }

  void add(List<OpenEffect> effects) {
    effects.forEach(effect -> effect.stage = Stage.CHECKING);
    unasked += effects.size();
    int place = questions.size();
    for (int from = 0; from < effects.size(); from += PAGE) {
      List<OpenEffect> page = effects.subList(from, Math.min(from + PAGE, effects.size()));
      // The latest are the likeliest to need sending still, and a service may take seconds.
      questions.add(place, new Question(page, 0, ports.nanos()));
    }
  }

  /** The effects that are held here. */
  int size() {
    return unasked + recovered.size();
  }

  /** Call it only once the fence is confirmed. */
  void ask(long nowNanos) {
    for (Iterator<Question> all = questions.iterator();
        all.hasNext() && inFlight < QUESTIONS_IN_FLIGHT; ) {
      Question question = all.next();
      if (nowNanos - question.dueNanos() >= 0) {
        all.remove();
        inFlight++;
        long after = question.effects().getFirst().sequence - 1;
        long upTo = question.effects().getLast().sequence;
        ports
            .sender()
            .taken(standing.channel(), after, upTo, pageLimit, result -> onReply(question, result));
      }
    }
  }

  /** Hands over one of the outcomes that were found, and returns false if there is none. */
  boolean deliverNext(BiConsumer<OpenEffect, Answer> then) {
    Recovered next = recovered.poll();
    if (next != null) {
      then.accept(next.effect(), next.answer());
    }
    return next != null;
  }

  private void onReply(Question question, Result.OfTaken result) {
    inFlight--;
    if (log.isStopped()) {
      return;
    }
    switch (result) {
      case Result.Page page -> {
        standing.onReply();
        pageLimit = Math.min(PAGE, 2 * pageLimit);
        sort(question, page);
        log.requestFlush();
      }
      case Result.Setback setback -> {
        standing.onSetback(setback);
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
      if (next == taken.size() && page.more()) {
        questions.addFirst(
            new Question(effects.subList(i, effects.size()), question.repeats(), ports.nanos()));
        break;
      }
      boolean isTaken = next < taken.size() && taken.get(next).sequence() == effect.sequence;
      Answer answer = isTaken ? taken.get(next).answer() : null;
      if (effect.stage != Stage.CHECKING) {
        unasked--; // An operator has given it up.
      } else if (!isTaken) {
        unasked--;
        untaken.accept(effect);
      } else if (answer != null) {
        unasked--;
        effect.stage = Stage.HANDLING;
        recovered.add(new Recovered(effect, answer.bounded()));
      } else {
        effect.detail = "in progress at the receiver";
        inProgress.add(effect);
      }
    }
    if (!inProgress.isEmpty()) {
      askLater(inProgress, question);
    }
  }

  private void askLater(List<OpenEffect> effects, Question before) {
    int repeats = before.repeats() + 1;
    long dueNanos = ports.nanos() + Backoff.CONTROL.nanos(repeats, ports.random());
    questions.add(new Question(effects, repeats, dueNanos));
  }
}
