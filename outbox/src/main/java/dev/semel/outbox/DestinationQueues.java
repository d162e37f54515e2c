package dev.semel.outbox;

import static java.util.Objects.requireNonNull;

import dev.semel.format.destination.AlarmCause;
import dev.semel.format.destination.DestinationField;
import dev.semel.format.destination.DestinationKind;
import dev.semel.format.destination.DestinationRecord;
import dev.semel.format.destination.Hold;
import dev.semel.format.destination.Holds;
import dev.semel.format.effect.EffectId;
import dev.semel.format.entry.AppliedDestination;
import dev.semel.format.entry.GroupMetadata;
import dev.semel.outbox.limit.DestinationLimits;
import dev.semel.primary.port.Destination;
import dev.semel.primary.port.GroupId;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.state.DecisionLog;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Which queue serves each destination that a group's log names, or that this node declares. */
public final class DestinationQueues {
  private final GroupId group;
  private final PrimaryPorts ports;
  private final DecisionLog log;

  /** The first entry after the group's last full restart, or 0. */
  private final long restartOp;

  /** In order of destination number. */
  private final DestinationQueue[] queues;

  /** Null where a destination has no queue. */
  private final @Nullable DestinationQueue[] queuesByNumber;

  /** The names of {@link #queues}, or null for one that takes no new effects. */
  private final @Nullable String[] names;

  /** By number, the records that have no queue. */
  private final Map<Integer, DestinationRecord> unusedRecords = new TreeMap<>();

  /** The names that are held as {@link Hold#RELEASED_UNCONFIRMED}. */
  private final Set<String> unconfirmed = new TreeSet<>();

  DestinationQueues(
      ViewParts view, Collection<DestinationLimits> declared, GroupMetadata metadata) {
    group = view.group();
    ports = view.ports();
    log = view.log();
    restartOp = view.restart().op();
    queuesByNumber = new DestinationQueue[1 + metadata.destinations().size() + declared.size()];
    addDeclared(view, declared, metadata);
    addLeftOver(view, declared, metadata.destinations());
    queues = Stream.of(queuesByNumber).filter(Objects::nonNull).toArray(DestinationQueue[]::new);
    for (DestinationQueue queue : queues) {
      queue.whenAlarmIsRaised(cause -> onAlarm(queue, cause));
      if (queue.record().halted()) {
        relayAlarm(queue);
      }
      String why = queue.record().holds().reasons().get(Hold.EXACT_RESTORE);
      if (Hold.RELEASED_UNCONFIRMED.equals(why) && !queue.isUndeclared()) {
        unconfirmed.add(queue.name());
      }
    }
    names =
        Stream.of(queues)
            .map(
                queue ->
                    queue.isUndeclared() || queue.record().isRetired()
                        ? null
                        : queue.name().intern())
            .toArray(String[]::new);
  }

  private void addDeclared(
      ViewParts view, Collection<DestinationLimits> declared, GroupMetadata metadata) {
    List<AppliedDestination> logged = metadata.destinations();
    int lastNumber = logged.size();
    for (DestinationLimits limiter : declared) {
      Destination destination = limiter.destination();
      int number = DestinationMatching.numberOf(destination, logged);
      AppliedDestination inherited =
          number == 0
              ? new AppliedDestination(
                  DestinationMatching.newRecord(destination, metadata, ports.random()))
              : logged.get(number - 1);
      DestinationQueue queue =
          new DestinationQueue(
              view, limiter, number == 0 ? ++lastNumber : number, inherited, false);
      DestinationRecord record = queue.record();
      long lifetimeMillis = DestinationMatching.keyLifetimeMillis(destination, inherited);
      Holds holds = number == 0 ? DestinationMatching.firstHolds(record, metadata) : record.holds();
      DestinationRecord matched = record.withKeyLifetime(lifetimeMillis).withHolds(holds);
      if (number == 0 || !matched.equals(record)) {
        queue.update(matched);
      }
      queuesByNumber[queue.number()] = queue;
    }
  }

  /** Adds queues for the retired and undeclared destinations that still have work. */
  private void addLeftOver(
      ViewParts view, Collection<DestinationLimits> declared, List<AppliedDestination> logged) {
    for (int number = 1; number <= logged.size(); number++) {
      AppliedDestination inherited = logged.get(number - 1);
      DestinationLimits finisher = finisherOf(inherited, declared);
      if (finisher != null) {
        DestinationQueue queue = new DestinationQueue(view, finisher, number, inherited, false);
        long lifetimeMillis =
            DestinationMatching.keyLifetimeMillis(finisher.destination(), inherited);
        DestinationRecord record = queue.record().withKeyLifetime(lifetimeMillis);
        queue.update(record.kind() == DestinationKind.FENCED ? record.watched() : record);
        queuesByNumber[number] = queue;
      } else if (needsQueue(inherited) && queuesByNumber[number] == null) {
        DestinationLimits standIn =
            new DestinationLimits(DestinationMatching.standIn(inherited.record()));

        queuesByNumber[number] = new DestinationQueue(view, standIn, number, inherited, true);
      } else if (queuesByNumber[number] == null) {
        unusedRecords.put(number, inherited.record());
      }
    }
  }

  /**
   * The settings by which a retired destination is called, while it has effects or its restore is
   * pending. A fenced one is then watched for good, since no other number shows that the receiver
   * has lost its effects.
   */
  private static @Nullable DestinationLimits finisherOf(
      AppliedDestination logged, Collection<DestinationLimits> declared) {
    DestinationRecord record = logged.record();
    boolean hasWork =
        logged.sequences().open() > 0 || record.restore().isPending() || record.isWatched();
    return declared.stream()
        .filter(
            it ->
                record.isRetired()
                    && hasWork
                    && DestinationMatching.matches(record, it.destination()))
        .findAny()
        .orElse(null);
  }

  /**
   * Whether a destination that this node does not declare needs a queue. It does if it has open
   * effects, or if an operator gave up an effect that the receiver could still take under an
   * earlier view's lease, because the new view must wait for that lease to end.
   */
  private static boolean needsQueue(AppliedDestination undeclared) {
    DestinationRecord record = undeclared.record();
    return undeclared.sequences().open() > 0
        || (record.receiver().forgivenThrough() > 0 && record.leaseMillis() > 0);
  }

  @SuppressWarnings("ReferenceEquality") // Applications mostly name destinations by literals.
  @Nullable DestinationQueue forNewEffects(String destination) {
    for (int i = 0; i < names.length; i++) {
      if (names[i] == destination) {
        return queues[i];
      }
    }
    int index = Arrays.asList(names).indexOf(destination);
    return index < 0 ? null : queues[index];
  }

  public List<DestinationQueue> all() {
    return List.of(queues);
  }

  /**
   * A destination has a second queue if its kind was changed, or the log restored, while effects
   * were open.
   */
  public List<DestinationQueue> named(String destination) {
    return Stream.of(queues).filter(queue -> queue.name().equals(destination)).toList();
  }

  /** Pauses or resumes every kind that has had this name, since any may be declared again. */
  public void setPaused(String destination, boolean paused) {
    changeHolds(
        destination::equals,
        record ->
            paused
                ? record.withHold(Hold.PAUSE, "")
                : record.withHolds(record.holds().without(Hold.PAUSE::equals)));
  }

  /**
   * A receiver that may yet show a loss, its own or the archive's, gets no effect until it has
   * answered.
   */
  public void release(Predicate<String> named) {
    changeHolds(
        named,
        record -> {
          Holds left = record.holds().without(Hold::endsOnRelease);
          boolean wasRestored =
              record.holds().has(Hold.RESTORE) || record.holds().has(Hold.EXACT_RESTORE);
          if (wasRestored && awaitsReceiver(record.name())) {
            left = left.with(Hold.EXACT_RESTORE, Hold.RELEASED_UNCONFIRMED);
            unconfirmed.add(record.name());
          }
          long releasedOp = record.fields().number(DestinationField.RELEASED_OP);
          if (left.equals(record.holds()) && releasedOp >= Math.max(1, restartOp)) {
            return record;
          }
          return record
              .withHolds(left)
              .withFields(record.fields().with(DestinationField.RELEASED_OP, log.tipOp()));
        });
  }

  /** Ends the holds that a release has left, once their receivers have confirmed. */
  void tick() {
    if (unconfirmed.isEmpty()) {
      return;
    }
    for (String name : List.copyOf(unconfirmed)) {
      if (!awaitsReceiver(name)) {
        unconfirmed.remove(name);
        changeHolds(
            name::equals,
            record -> record.withHolds(record.holds().without(Hold.EXACT_RESTORE::equals)));
      }
    }
  }

  private boolean awaitsReceiver(String name) {
    return named(name).stream().anyMatch(it -> !it.isUndeclared() && it.record().awaitsReceiver());
  }

  private void onAlarm(DestinationQueue witness, AlarmCause cause) {
    relayAlarm(witness);
    if (cause == AlarmCause.LOG_WENT_BACK) {
      onRollbackProved(witness.name());
    }
  }

  /** All of a name's numbers of one kind call the same receiver, so they halt together. */
  private void relayAlarm(DestinationQueue halted) {
    for (DestinationQueue other : named(halted.name())) {
      if (other.kind() == halted.kind()) {
        other.haltWith(halted.record());
      }
    }
  }

  /**
   * A log that has gone back may repeat its calls to any destination, not only to the one that
   * shows it.
   */
  private void onRollbackProved(String witness) {
    String why =
        "the receiver of "
            + witness
            + " shows that this group's log has gone back in time, so calls could repeat actions."
            + " Restore the cluster, or resolve the open effects by the services' records before you release them";
    changeHolds(name -> !name.equals(witness), record -> record.withHold(Hold.ROLLBACK, why));
    ports.warn("every destination is held: " + why, null);
  }

  private void changeHolds(Predicate<String> named, UnaryOperator<DestinationRecord> change) {
    for (DestinationQueue queue : queues) {
      if (named.test(queue.name())) {
        queue.controls().changeHolds(change.apply(queue.record()));
      }
    }
    for (Map.Entry<Integer, DestinationRecord> unused : unusedRecords.entrySet()) {
      DestinationRecord record = unused.getValue();
      if (named.test(record.name())) {
        unused.setValue(change.apply(record));
        log.entry().destination(unused.getKey(), unused.getValue());
      }
    }
  }

  /** The ID of an effect, which may be closed, and of an earlier history. */
  public EffectId effectId(int destination, long sequence) {
    DestinationQueue queue = queuesByNumber[destination];
    DestinationRecord record =
        queue != null ? queue.record() : requireNonNull(unusedRecords.get(destination));
    return new EffectId(record.history(group.cluster()), group.group(), destination, sequence);
  }

  boolean anyStored() {
    return Stream.of(queues).anyMatch(DestinationQueue::hasStored);
  }

  /** A destination that has no queue has no open effects. */
  void cancel(int destination, long sequence, Runnable then) {
    DestinationQueue queue = queuesByNumber[destination];
    if (queue == null) {
      then.run();
    } else {
      queue.cancel(sequence, then);
    }
  }

  DestinationQueue numbered(int number) {
    return requireNonNull(queuesByNumber[number]);
  }

  public @Nullable DestinationQueue queueOf(EffectId id) {
    return Stream.of(queues)
        .filter(queue -> queue.effectId(id.sequence()).equals(id))
        .findFirst()
        .orElse(null);
  }
}
