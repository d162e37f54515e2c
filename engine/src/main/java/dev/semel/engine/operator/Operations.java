package dev.semel.engine.operator;

import dev.semel.engine.command.HandlerRunner;
import dev.semel.engine.feed.Feed;
import dev.semel.engine.message.MessageOperations;
import dev.semel.engine.purge.Purges;
import dev.semel.engine.timer.TimerOperations;
import dev.semel.format.destination.Hold;
import dev.semel.format.effect.EffectId;
import dev.semel.outbox.DestinationQueue;
import dev.semel.outbox.EffectFilter;
import dev.semel.outbox.ListedEffect;
import dev.semel.outbox.OperatorControls.Ruling;
import dev.semel.outbox.Outbox;
import dev.semel.primary.port.GroupId;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.report.EffectReport;
import dev.semel.primary.report.RecordReport;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupReply.Problem;
import dev.semel.primary.request.GroupRequest;
import dev.semel.primary.state.ArchiveGate;
import dev.semel.primary.state.DecisionLog;
import dev.semel.primary.state.ViewFailures;
import dev.semel.primary.state.Waiter;
import dev.semel.vsr.port.PrimaryLog;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Serves operators. Their changes go through the log, and their reads are confirmed like any other.
 * A change that could repeat or lose an action applies only to the state that the operator names.
 */
public final class Operations {
  private static final int LONGEST_LIST = 10_000;

  private static final Comparator<EffectReport> BY_ID =
      Comparator.<EffectReport>comparingInt(effect -> effect.id().destination())
          .thenComparingLong(effect -> effect.id().sequence());

  private final GroupId group;
  private final PrimaryLog primaryLog;
  private final PrimaryPorts ports;
  private final DecisionLog log;
  private final ArchiveGate gate;
  private final Outbox outbox;
  private final MessageOperations messages;
  private final HandlerRunner runner;
  private final TimerOperations timers;
  private final Purges purges;
  private final KeyRecords records;
  private final Feed feed;

  /** The callbacks of operations that wait for a read of the store. */
  private final List<Consumer<GroupReply>> reading = new ArrayList<>();

  public Operations(
      GroupId group,
      PrimaryLog primaryLog,
      PrimaryPorts ports,
      DecisionLog log,
      ArchiveGate gate,
      Outbox outbox,
      MessageOperations messages,
      HandlerRunner runner,
      TimerOperations timers,
      Purges purges,
      KeyRecords records,
      Feed feed) {
    this.group = group;
    this.primaryLog = primaryLog;
    this.ports = ports;
    this.log = log;
    this.gate = gate;
    this.outbox = outbox;
    this.messages = messages;
    this.runner = runner;
    this.timers = timers;
    this.purges = purges;
    this.records = records;
    this.feed = feed;
  }

  public void serve(GroupRequest.Operation operation, Consumer<GroupReply> caller) {
    boolean reads =
        operation instanceof GroupRequest.ListEffects
            || operation instanceof GroupRequest.ListMessages
            || operation instanceof GroupRequest.ShowEffect
            || operation instanceof GroupRequest.ListTimers;
    Consumer<GroupReply> then = reads ? caller : gate.onceArchived(caller);
    switch (operation) {
      case GroupRequest.SetDetached(boolean detached, boolean noted, String name) -> {
        GroupReply refusal = gate.setDetached(detached, noted, name);
        if (refusal == null) {
          decided(detached ? "detached the archive" : "attached the archive", List.of(), then);
        } else {
          then.accept(refusal);
        }
      }
      case GroupRequest.ListEffects list -> list(list, then);
      case GroupRequest.ListRecords list -> records.list(list, reply -> maskHistory(reply, caller));
      case GroupRequest.ReadChanges read -> feed.read(read, onceRead(caller));
      case GroupRequest.TimerOperation onTimers -> timers.serve(onTimers, then);
      case GroupRequest.ListMessages list -> messages.list(list, purges::orphans, then);
      case GroupRequest.ChangeMessage change -> messages.change(change, then);
      case GroupRequest.BarOperation onBars -> runner.bars().serve(onBars, then);
      case GroupRequest.ShowEffect show -> show(show.id(), then);
      case GroupRequest.EffectChange change -> fetchAndChange(change, then);
      case GroupRequest.SetPaused pause -> setPaused(pause, then);
      case GroupRequest.ClearAlarm clear -> clearAlarm(clear, then);
      case GroupRequest.Release release -> release(release.destination(), then);
    }
  }

  /**
   * Answers "not primary" to the operations that wait for the store. It is called when the log has
   * stopped or the majority is lost.
   */
  public void abandon() {
    messages.abandon();
    List<Consumer<GroupReply>> waiting = List.copyOf(reading);
    reading.clear();
    timers.abandon();
    waiting.forEach(then -> then.accept(ViewFailures.NOT_PRIMARY));
  }

  private void list(GroupRequest.ListEffects request, Consumer<GroupReply> then) {
    String name = request.destination();
    List<DestinationQueue> queues =
        name == null ? outbox.destinations().all() : outbox.destinations().named(name);
    if (name != null && queues.isEmpty()) {
      then.accept(noDestination(name));
    } else if (request.limit() < 1 || request.limit() > LONGEST_LIST) {
      then.accept(
          new GroupReply.Failure(Problem.MALFORMED, "the limit must be from 1 to " + LONGEST_LIST));
    } else {
      EffectId after = request.after() == null ? new EffectId(0, 0, 0, 0) : request.after();
      answerFromStore(
          search(
              queues,
              after,
              new EffectFilter(request.key(), request.stuckOnly(), request.key() != null),
              request.limit()),
          this::effects,
          then);
    }
  }

  private void show(EffectId id, Consumer<GroupReply> then) {
    DestinationQueue queue = outbox.destinations().queueOf(id);
    EffectId before = new EffectId(id.cluster(), id.group(), id.destination(), id.sequence() - 1);
    answerFromStore(
        search(
            queue == null ? List.of() : List.of(queue),
            before,
            new EffectFilter(null, false, true),
            1),
        found ->
            found.isEmpty() || !found.getFirst().id().equals(id) ? notOpen(id) : effects(found),
        then);
  }

  private void fetchAndChange(GroupRequest.EffectChange change, Consumer<GroupReply> then) {
    DestinationQueue queue = outbox.destinations().queueOf(change.id());
    if (queue == null) {
      log.await(Waiter.ofRead(notOpen(change.id()), then));
      return;
    }
    reading.add(then);
    queue.fetch(
        change.id().sequence(),
        () -> {
          if (reading.remove(then)) {
            change(queue, change, then);
          }
        });
  }

  private void change(
      DestinationQueue queue, GroupRequest.EffectChange change, Consumer<GroupReply> then) {

    DestinationQueue successor = outbox.queue(queue.name());
    switch (queue
        .controls()
        .change(
            change,
            runner::runOutcome,
            outbox::close,
            successor == null ? null : successor::emit)) {
      case Ruling.NotOpen() -> log.await(Waiter.ofRead(notOpen(change.id()), then));
      case Ruling.Objected(EffectReport seen, String why) -> {
        String is = "the effect " + change.id() + " is " + seen.state().label();
        log.await(Waiter.ofRead(new GroupReply.Failure(Problem.CONFLICT, is + ": " + why), then));
      }
      case Ruling.Made(EffectReport before, EffectReport after) -> {
        String was =
            before.state().label()
                + (before.mayHaveActed() ? " and may have acted" : " and had not acted");
        log.sealIfFull();
        decided(
            act(change) + " effect " + change.id() + " for " + queue.name() + ", which was " + was,
            List.of(after),
            then);
      }
    }
  }

  private static Supplier<List<ListedEffect>> search(
      List<DestinationQueue> queues, EffectId after, EffectFilter filter, int limit) {
    List<Supplier<List<ListedEffect>>> reads = new ArrayList<>();
    for (DestinationQueue queue : queues) {
      if (queue.number() >= after.destination()) {
        long above = queue.number() == after.destination() ? after.sequence() : 0;
        reads.add(queue.status().search(above, filter, limit));
      }
    }
    return () ->
        reads.stream()
            .flatMap(read -> read.get().stream())
            .sorted(Comparator.comparing(ListedEffect::report, BY_ID))
            .limit(limit)
            .toList();
  }

  private static String act(GroupRequest.EffectChange change) {
    return switch (change) {
      case GroupRequest.RetryEffect _ -> "retried";
      case GroupRequest.RepeatEffect _ -> "repeated";
      case GroupRequest.DiscardEffect _ -> "discarded";
      case GroupRequest.ResolveEffect resolve ->
          resolve.answer().succeeded() ? "resolved as succeeded" : "resolved as refused";
    };
  }

  private void setPaused(GroupRequest.SetPaused request, Consumer<GroupReply> then) {
    if (outbox.destinations().named(request.destination()).isEmpty()) {
      then.accept(noDestination(request.destination()));
      return;
    }
    outbox.destinations().setPaused(request.destination(), request.paused());
    decided((request.paused() ? "paused " : "resumed ") + request.destination(), List.of(), then);
  }

  private void release(@Nullable String name, Consumer<GroupReply> then) {
    List<DestinationQueue> queues =
        name == null ? outbox.destinations().all() : outbox.destinations().named(name);
    if (name != null && queues.isEmpty()) {
      then.accept(noDestination(name));
    } else if (queues.stream().anyMatch(it -> it.record().holds().has(Hold.DRILL))) {
      String why =
          "this cluster is a drill, and its calls would stop or repeat the live cluster's; to replace that cluster, restore again with --take-over";
      log.await(Waiter.ofRead(new GroupReply.Failure(Problem.CONFLICT, why), then));
    } else {
      outbox.destinations().release(each -> name == null || name.equals(each));
      decided("released " + (name == null ? "every destination" : name), List.of(), then);
    }
  }

  private void clearAlarm(GroupRequest.ClearAlarm request, Consumer<GroupReply> then) {
    List<DestinationQueue> queues = outbox.destinations().named(request.destination());
    List<DestinationQueue> halted =
        queues.stream().filter(it -> !it.isUndeclared() && !alarmOf(it).isEmpty()).toList();
    List<DestinationQueue> named =
        halted.stream()
            .filter(it -> !request.alarm().isBlank() && alarmOf(it).startsWith(request.alarm()))
            .toList();
    if (queues.isEmpty()) {
      then.accept(noDestination(request.destination()));
    } else if (halted.isEmpty()) {
      log.await(Waiter.ofRead(effects(List.of()), then));
    } else if (named.isEmpty()) {
      GroupReply other =
          new GroupReply.Failure(
              Problem.CONFLICT, "the alarm is another: " + alarmOf(halted.getFirst()));
      log.await(Waiter.ofRead(other, then));
    } else {
      String alarm = alarmOf(named.getFirst());
      named.forEach(queue -> queue.controls().clearAlarm());
      decided("cleared the alarm of " + request.destination() + ": " + alarm, List.of(), then);
    }
  }

  private static String alarmOf(DestinationQueue queue) {
    return queue.record().alarm();
  }

  /**
   * Writes an operator's decision to the node's log at once, because it may commit after this node
   * has stopped, and replies when it has committed.
   */
  private void decided(String what, List<EffectReport> effects, Consumer<GroupReply> then) {
    ports.warn("an operator " + what, null);
    log.await(Waiter.ofWrite(effects(effects), then));
  }

  private void answerFromStore(
      Supplier<List<ListedEffect>> search,
      Function<List<EffectReport>, GroupReply> toReply,
      Consumer<GroupReply> then) {
    Consumer<GroupReply> answer = onceRead(then);
    UnaryOperator<byte[]> mask = ports.sender().secretMask();
    ports.background(
        () -> search.get().stream().map(it -> it.masked(mask)).toList(),
        found -> {
          if (!log.isStopped()) {
            answer.accept(
                toReply.apply(found.stream().map(it -> it.shown(purges::orphans)).toList()));
          }
        });
  }

  private void maskHistory(GroupReply reply, Consumer<GroupReply> then) {
    if (!(reply instanceof GroupReply.RecordList(List<RecordReport> page, boolean more))
        || page.stream().noneMatch(RecordReport::isOfHistory)) {
      then.accept(reply);
      return;
    }
    UnaryOperator<byte[]> mask = ports.sender().secretMask();
    Consumer<GroupReply> answer = onceRead(then);
    ports.background(
        () -> page.stream().map(it -> it.masked(mask)).toList(),
        masked -> {
          if (!log.isStopped()) {
            answer.accept(new GroupReply.RecordList(masked, more));
          }
        });
  }

  /** Takes the result of a read of the store, and passes it on once the view is confirmed. */
  private Consumer<GroupReply> onceRead(Consumer<GroupReply> then) {
    reading.add(then);
    return reply -> {
      if (reading.remove(then)) {
        log.await(Waiter.ofRead(reply, then));
      }
    };
  }

  private GroupReply effects(List<EffectReport> effects) {
    return new GroupReply.Effects(group.group(), primaryLog.view(), log.tipOp(), effects);
  }

  private static GroupReply notOpen(EffectId id) {
    return new GroupReply.Failure(
        Problem.NOT_FOUND, "the effect " + id + " is closed, or never existed");
  }

  private static GroupReply noDestination(String name) {
    return new GroupReply.Failure(Problem.NOT_FOUND, "no destination is named " + name);
  }
}
