package dev.semel.primary.request;

import dev.semel.app.Handlers;
import dev.semel.format.AppKey;
import dev.semel.format.effect.EffectId;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.format.message.MessageId;
import dev.semel.format.message.MessageState;
import dev.semel.primary.report.EffectReport;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Something asked of one group's primary. Any of these may end in a {@link GroupReply.Failure}. */
public sealed interface GroupRequest {
  /** The application that holds the cluster's map. No client can call it, or use its name. */
  String MAP_APP = AppKey.MAP_APP;

  /**
   * Answered by {@link GroupReply.Done}.
   *
   * @param body JSON; never modified
   * @param settleMillis how long to wait for the command's effects and those that follow, or 0
   * @param isEvent whether {@code idempotencyKey} is the ID of a webhook's event. That alone then
   *     tells a repeat, and a refusal is not remembered.
   * @param trace the traceparent that its effects are to carry, or empty
   * @param eventParts tells this event from another whose fields join to the same ID; or empty
   */
  record Command(
      String app,
      String key,
      String name,
      String idempotencyKey,
      byte[] body,
      long settleMillis,
      boolean isEvent,
      String trace,
      String eventParts)
      implements GroupRequest {
    public Command(
        String app,
        String key,
        String name,
        String idempotencyKey,
        byte[] body,
        long settleMillis,
        boolean isEvent,
        String trace) {
      this(app, key, name, idempotencyKey, body, settleMillis, isEvent, trace, "");
    }

    public Command(
        String app,
        String key,
        String name,
        String idempotencyKey,
        byte[] body,
        long settleMillis) {
      this(app, key, name, idempotencyKey, body, settleMillis, false, "");
    }

    public Command asEvent() {
      return new Command(app, key, name, idempotencyKey, body, settleMillis, true, trace);
    }

    public Command traced(String traceparent) {
      return new Command(
          app, key, name, idempotencyKey, body, settleMillis, isEvent, traceparent, eventParts);
    }

    public Command withEventParts(String parts) {
      return new Command(app, key, name, idempotencyKey, body, settleMillis, isEvent, trace, parts);
    }
  }

  /** Answered by {@link GroupReply.Done}. The parameters are those of the URL's query string. */
  record Query(String app, String key, String name, Map<String, String> parameters)
      implements GroupRequest {}

  /** What one group's primary asks of another's. It is safe to repeat. */
  sealed interface Claim extends GroupRequest {
    /** The group that is asked. */
    int groupAmong(int groups);
  }

  /**
   * A node renews its share of a destination's declared rate. Answered by {@link
   * GroupReply.RateShared}. Shares are parts of {@link #WHOLE}.
   *
   * @param address the index of the destination's address at which the node uses the share
   * @param serial rises with each request of the node's process
   * @param groups how many of the groups that call this address the node leads
   * @param holds the share that the node goes on using until it has an answer
   */
  record ShareRate(
      String destination, int node, int address, long serial, int groups, int holds, int wants)
      implements Claim {
    public static final int WHOLE = 1 << 24;

    @Override
    public int groupAmong(int all) {
      return Math.floorMod(destination.hashCode(), all);
    }
  }

  /** What only an operator may ask. Answered by {@link GroupReply.Effects}. */
  sealed interface Operation extends GroupRequest {}

  /**
   * Open effects and pending outcomes, in order of destination number and sequence.
   *
   * @param destination null for all
   * @param key if given, only this key's, with their bodies
   * @param stuckOnly only those that are unknown, have failed, were refused or have a pending
   *     outcome
   * @param after the last ID of the page before, or null
   */
  record ListEffects(
      @Nullable String destination,
      @Nullable AppKey key,
      boolean stuckOnly,
      @Nullable EffectId after,
      int limit)
      implements Operation {
    public ListEffects(
        @Nullable String destination, boolean stuckOnly, @Nullable EffectId after, int limit) {
      this(destination, null, stuckOnly, after, limit);
    }
  }

  /**
   * One key's records, as {@code Records.names} finds them. Answered by {@link
   * GroupReply.RecordList}.
   */
  record ListRecords(AppKey key, String prefix, @Nullable String after, int limit)
      implements Operation {}

  /**
   * The next page of the group's feed. Answered by {@link GroupReply.Changes}.
   *
   * @param app empty for all
   * @param cursor from the page before, or empty
   */
  record ReadChanges(String app, String cursor) implements Operation {}

  record ShowEffect(EffectId id) implements Operation {}

  /**
   * An operation that changes one effect. It fails unless the effect is as the operator expects.
   */
  sealed interface EffectChange extends Operation {
    EffectId id();
  }

  /** Ends an effect's back-off, or reruns its pending outcome. This can repeat no action. */
  record RetryEffect(EffectId id) implements EffectChange {}

  /**
   * Sends an unknown effect again, at the risk that it happens twice.
   *
   * @param repeats how often the operator knows it to have been repeated before
   * @param andFollowOns whether the operator knows that no lost history acted on an outcome of it
   */
  record RepeatEffect(EffectId id, int repeats, boolean andFollowOns) implements EffectChange {
    public RepeatEffect(EffectId id, int repeats) {
      this(id, repeats, false);
    }
  }

  /**
   * Closes an open effect as if the service had given this answer.
   *
   * @param expected its state as the operator saw it; if null, a success needs it to be unknown,
   *     and a refusal needs every attempt to have been turned away
   * @param repeats how often the operator knows it to have been repeated
   * @param lacksBody whether it is a success whose body was neither given nor said to be empty
   */
  record ResolveEffect(
      EffectId id,
      ServiceAnswer answer,
      EffectReport.@Nullable State expected,
      int repeats,
      boolean lacksBody)
      implements EffectChange {
    /** Why a success that {@link #lacksBody} is not passed to a handler. */
    public static final String NEEDS_BODY =
        "its outcome handler may read the answer, so give that with --body, or say --no-body;"
            + " over HTTP, send it as the request's body, or add body=none";

    public ResolveEffect(
        EffectId id, ServiceAnswer answer, EffectReport.@Nullable State expected, int repeats) {
      this(id, answer, expected, repeats, false);
    }
  }

  /** Drops a pending outcome without running its handler, or forgets a kept refusal. */
  record DiscardEffect(EffectId id, EffectReport.State expected) implements EffectChange {
    /** Why this effect's pending outcome cannot be dropped; or null. */
    public static @Nullable String whyNot(EffectRow effect) {
      return Handlers.isAwaited(effect)
          ? "a flow would wait for it for good; deploy a handler that takes it, or purge its key"
          : null;
    }
  }

  /** Stops or restarts this group's calls to a destination. An alarm stays as it is. */
  record SetPaused(String destination, boolean paused) implements Operation {}

  /**
   * Lets this group's effects go on without the archive, or undoes that.
   *
   * @param noted whether the cluster file records the detachment, so that the archive need not
   * @param name what the cluster file calls the detachment, or empty
   */
  record SetDetached(boolean detached, boolean noted, String name) implements Operation {}

  /**
   * Takes a halted destination's receiver as it is now, at the risk that actions are lost or
   * repeated. A destination that is not halted is left alone.
   *
   * @param alarm the alarm that the operator saw, or its beginning
   */
  record ClearAlarm(String destination, String alarm) implements Operation {}

  /**
   * Ends the holds that a restart, a rollback or a restore has left. A pause and an alarm stay.
   *
   * @param destination null for all
   */
  record Release(@Nullable String destination) implements Operation {}

  /** Concerns the group's timers. Answered by {@link GroupReply.TimerList}. */
  sealed interface TimerOperation extends Operation {}

  /**
   * The timers that wait for their time, or the stuck ones, soonest first.
   *
   * @param key if given, all of this key's timers instead, by name
   * @param cursor from the page before, or null
   */
  record ListTimers(@Nullable AppKey key, boolean stuckOnly, byte @Nullable [] cursor, int limit)
      implements TimerOperation {}

  record SetTimersPaused(boolean paused) implements TimerOperation {}

  /** Removes one timer, which must exist. */
  record UnscheduleTimer(AppKey key, String name) implements TimerOperation {}

  /** Concerns the bars on handlers that have hung. Answered by {@link GroupReply.BarList}. */
  sealed interface BarOperation extends Operation {}

  /** The oldest bars that need a lift. */
  record ListBars() implements BarOperation {}

  record LiftBar(String id) implements BarOperation {}

  /** From the node that holds the run which caused the bar. */
  record ReportRun(String id, boolean hasEnded) implements BarOperation {}

  /**
   * A page of the messages that the group has sent, by target group and sequence. Answered by
   * {@link GroupReply.MessageList}.
   *
   * @param after the last ID of the page before, or null
   */
  record ListMessages(
      MessageState state, @Nullable AppKey sender, @Nullable MessageId after, int limit)
      implements Operation {
    public ListMessages(MessageState state, @Nullable MessageId after, int limit) {
      this(state, null, after, limit);
    }
  }

  /**
   * A ruling on one message. Answered by a {@link GroupReply.MessageList} of it as it was.
   *
   * @param answer only for {@link Verb#RESOLVE}
   * @param lacksBody as for {@link ResolveEffect}
   */
  record ChangeMessage(MessageId id, Verb verb, @Nullable ServiceAnswer answer, boolean lacksBody)
      implements Operation {
    public ChangeMessage(MessageId id, Verb verb, @Nullable ServiceAnswer answer) {
      this(id, verb, answer, false);
    }

    /** What is to be done, to a message in one state. */
    public enum Verb {
      CANCEL(MessageState.STUCK),
      DISCARD_OUTCOME(MessageState.OUTCOME_PENDING),
      DISCARD_REFUSAL(MessageState.REFUSED),
      REPEAT(MessageState.UNKNOWN),
      RESOLVE(MessageState.UNKNOWN);

      private final MessageState state;

      Verb(MessageState state) {
        this.state = state;
      }

      public MessageState state() {
        return state;
      }
    }
  }
}
