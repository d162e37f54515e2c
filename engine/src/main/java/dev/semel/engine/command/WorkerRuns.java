package dev.semel.engine.command;

import dev.semel.api.Outcome;
import dev.semel.api.Transaction;
import dev.semel.app.GivenOutcome;
import dev.semel.app.OnceRules;
import dev.semel.app.OverLimit;
import dev.semel.app.Worker;
import dev.semel.outbox.Outbox;
import dev.semel.primary.port.AgreedTime;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.report.Counters;
import dev.semel.primary.report.Counters.Event;
import dev.semel.primary.state.PendingState;
import dev.semel.primary.state.RowRef;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One view's runs at one {@link Worker}. A run waits for the worker as it would for a row on disk,
 * and then starts afresh. It takes the worker's decision only if every record that the worker has
 * read is still as the worker saw it. Otherwise it asks again, and shows those records too.
 *
 * <p>That alone makes the result right. A key's runs also take turns, so that they do not keep
 * voiding each other's decisions.
 */
final class WorkerRuns {
  private static final int MOST_QUESTIONS = 64;
  private static final int MOST_SHOWN_BYTES = 4 << 20;

  /** A query holds up no command, unless commands keep changing which records it must be shown. */
  private static final int OVERTAKEN_BEFORE_A_TURN = 2;

  // A record that a handler has not asked for is shown only within these limits.
  private static final int MOST_GUESSED_NAMES = 8;
  private static final int MOST_GUESSED_BYTES = 64 << 10;
  private static final int MOST_HABITS = 1024;

  // The outbox bounds the outcomes that wait. These bound the rest, so that a slow worker or a busy
  // key leaves room for the group's other requests.
  private static final int MOST_WAITING = 4096;
  private static final int MOST_WAITING_FOR_A_KEY = 1024;
  private static final long LONGEST_WAIT_FOR_A_KEY_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** What one request, outcome or timer keeps from one of its runs to the next. */
  static final class Visit {
    private final Set<String> names = new LinkedHashSet<>();
    private final Set<String> onceNames = new LinkedHashSet<>();
    private Worker.@Nullable Question question;
    private Worker.@Nullable Reply reply;
    private int questions;

    /** How often a record has changed while the worker was reading it. */
    private int overtaken;

    private @Nullable RowRef signal;
    private long queuedNanos;

    boolean takesTurn(Worker.Task task) {
      return !(task instanceof Worker.OfQuery) || overtaken >= OVERTAKEN_BEFORE_A_TURN;
    }
  }

  /** The runs of one key that take turns. */
  private static final class Line {
    final ArrayDeque<Visit> waiting = new ArrayDeque<>(0);
    Visit first;

    Line(Visit first) {
      this.first = first;
    }
  }

  /**
   * The names that a handler read in its last run, and those that it read in the one before too.
   */
  private record Habit(List<String> last, List<String> recurring) {
    static final Habit NONE = new Habit(List.of(), List.of());
  }

  private final Worker worker;
  private final PrimaryPorts ports;
  private final Counters counters;
  private final PendingState pending;
  private final Outbox outbox;
  private final Map<String, Line> lines = new HashMap<>();
  private final Map<String, Habit> habits = new HashMap<>();
  private int unanswered;
  private int queued;

  WorkerRuns(
      Worker worker, PrimaryPorts ports, Counters counters, PendingState pending, Outbox outbox) {
    this.worker = worker;
    this.ports = ports;
    this.counters = counters;
    this.pending = pending;
    this.outbox = outbox;
  }

  /**
   * Acts as the task's handler, or throws {@link Parked}.
   *
   * @param kept the names that the earlier runs of its chain have used
   */
  Object run(Worker.Task task, Transaction tx, Visit visit, List<String> kept) {
    if (visit.reply instanceof Worker.Unavailable(String why)) {
      // The worker may have hung after it was told of these names, so this run has met them.
      visit.onceNames.forEach(tx::hasEmitted);
      throw new NotReady(why);
    } else if (visit.reply instanceof Worker.Ran ran) {
      if (holds(ran, task, tx, visit)) {
        return take(ran, task, tx);
      }
      if (ran.read().stream()
          .anyMatch(name -> visit.names.contains(name) && differs(name, tx, visit))) {
        visit.overtaken++;
      }
      visit.names.addAll(ran.read());
      // It may have made a name out of a record that it took to be absent.
      ran.asked().stream().filter(OnceRules::isName).forEach(visit.onceNames::add);
      visit.reply = null;
    }
    if (visit.questions == MOST_QUESTIONS) {
      throw new OverLimit("it read other records in each of " + MOST_QUESTIONS + " runs");
    }
    Line line = visit.takesTurn(task) ? lines.get(tx.key()) : null;
    if (visit.questions == 0 && !(task instanceof Worker.OfOutcome)) {
      admit(visit, line);
    }
    if (line == null || line.first.equals(visit)) {
      ask(task, tx, visit, kept);
    } else {
      line.waiting.add(visit);
      visit.queuedNanos = ports.nanos();
      queued++;
    }
    visit.signal = pending.newSignal();
    throw new Parked(visit.signal);
  }

  private boolean holds(Worker.Ran ran, Worker.Task task, Transaction tx, Visit visit) {
    Worker.Question asked = Objects.requireNonNull(visit.question);
    if (asked.nowMillis() == AgreedTime.UNKNOWN && nowMillis() != AgreedTime.UNKNOWN) {
      return false;
    } else if (!indexesOf(task).equals(indexesOf(asked.task()))) {
      return false; // More of its join's outcomes have come meanwhile, or have had their own run.
    } else if (asked.task() instanceof Worker.OfQuery && visit.names.containsAll(ran.read())) {
      return true; // It has seen the key as it was at one moment since the request arrived.
    }
    return ran.read().stream().noneMatch(name -> differs(name, tx, visit))
        && ran.asked().stream()
            .allMatch(name -> tx.hasEmitted(name) == asked.emitted().contains(name));
  }

  private static List<Integer> indexesOf(Worker.Task task) {
    return task instanceof Worker.OfOutcome(_, GivenOutcome it) && it.with() != null
        ? it.with().outcomes().stream().map(Outcome::index).toList()
        : List.of();
  }

  /** Whether a record is not as the worker saw it. */
  private static boolean differs(String name, Transaction tx, Visit visit) {
    return !Arrays.equals(
        valueOf(tx, name), Objects.requireNonNull(visit.question).records().get(name));
  }

  private Object take(Worker.Ran ran, Worker.Task task, Transaction tx) {
    String backlog =
        task instanceof Worker.OfCommand
            ? BacklogQuotas.overQuota(outbox, ran.destinations())
            : null;
    if (backlog != null) {
      throw new NotReady(backlog);
    }
    if (!ran.read().isEmpty() && habits.size() < MOST_HABITS) {
      List<String> names = ran.read().stream().limit(MOST_GUESSED_NAMES).toList();
      List<String> last = habits.getOrDefault(task.handler(), Habit.NONE).last;
      habits.put(task.handler(), new Habit(names, names.stream().filter(last::contains).toList()));
    }
    return ran.decide().apply(tx);
  }

  private void admit(Visit visit, @Nullable Line line) {
    boolean hasTurn = line != null && line.first.equals(visit);
    if (hasTurn
        ? ports.nanos() - visit.queuedNanos > LONGEST_WAIT_FOR_A_KEY_NANOS
        : line != null && line.waiting.size() >= MOST_WAITING_FOR_A_KEY) {
      throw new NotReady("too many runs of this key wait for the worker of " + worker.name());
    } else if (!hasTurn && unanswered + queued >= MOST_WAITING) {
      throw new NotReady("too many runs of this group wait for the worker of " + worker.name());
    }
  }

  /** Any read may end the run, so nothing else changes before the last. */
  private void ask(Worker.Task task, Transaction tx, Visit visit, List<String> kept) {
    if (visit.questions == 0) {
      guess(habits.getOrDefault(task.handler(), Habit.NONE).recurring, tx, visit);
      guess(kept, tx, visit);
    }
    Map<String, byte[]> shown = new LinkedHashMap<>();
    long bytes = 0;
    for (String name : visit.names) {
      byte[] value = valueOf(tx, name);
      if (value != null) {
        shown.put(name, value);
        bytes += value.length;
      }
      if (bytes > MOST_SHOWN_BYTES) {
        throw new OverLimit("a worker's run may read at most " + MOST_SHOWN_BYTES + " bytes");
      }
    }
    List<String> emitted =
        visit.onceNames.isEmpty()
            ? List.of()
            : visit.onceNames.stream().filter(tx::hasEmitted).toList();
    String origin = task instanceof Worker.OfQuery ? null : tx.newOrigin();
    Worker.Question question =
        new Worker.Question(
            task, tx.key(), shown, emitted, nowMillis(), tx.eventId(), tx.cause(), origin);
    worker.ask(question, reply -> ports.execute(() -> onReply(visit, question, reply)));
    visit.question = question;
    visit.questions++;
    unanswered++;
    if (visit.takesTurn(task)) {
      lines.computeIfAbsent(tx.key(), _ -> new Line(visit));
    }
  }

  private static void guess(List<String> names, Transaction tx, Visit visit) {
    for (String name : names.subList(0, Math.min(names.size(), MOST_GUESSED_NAMES))) {
      byte[] value = valueOf(tx, name);
      if (value == null || value.length <= MOST_GUESSED_BYTES) {
        visit.names.add(name);
      }
    }
  }

  private void onReply(Visit visit, Worker.Question question, Worker.Reply reply) {
    unanswered--;
    counters.count(reply instanceof Worker.Ran ? Event.WORKER_RUN : Event.WORKER_UNAVAILABLE);
    visit.reply = reply;
    wake(visit, visit.takesTurn(question.task()) ? question.key() : null);
  }

  /**
   * A run may never start again, as when its client has been refused. So its key's turn is passed
   * on by a step of its own, which comes right after that run if there is one.
   */
  private void wake(Visit visit, @Nullable String key) {
    RowRef signal = Objects.requireNonNull(visit.signal);
    if (key != null) {
      int questions = visit.questions;
      Runnable after =
          () -> {
            if (visit.questions == questions) {
              passTurn(key);
            }
          };
      pending.whenLoaded(signal, List.of(), after, null);
    }
    pending.raise(signal);
  }

  private void passTurn(String key) {
    Line line = Objects.requireNonNull(lines.get(key));
    if (line.waiting.isEmpty()) {
      lines.remove(key);
    } else {
      line.first = line.waiting.remove();
      queued--;
      wake(line.first, key);
    }
  }

  private long nowMillis() {
    return ports.presentMillis();
  }

  private static byte @Nullable [] valueOf(Transaction tx, String name) {
    return tx.get(name, byte[].class).orElse(null);
  }
}
