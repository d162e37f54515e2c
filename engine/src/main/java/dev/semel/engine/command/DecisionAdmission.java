package dev.semel.engine.command;

import dev.semel.app.Decision;
import dev.semel.app.Decision.Emitted;
import dev.semel.app.Decision.TimerChange;
import dev.semel.app.Decision.Touched;
import dev.semel.app.Handlers;
import dev.semel.engine.message.GroupMessages;
import dev.semel.engine.message.Notice;
import dev.semel.engine.timer.TimerWriter;
import dev.semel.format.timer.StoredTimer;
import dev.semel.outbox.Outbox;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.request.GroupRequest;
import dev.semel.primary.state.DecisionLog;
import dev.semel.primary.state.PendingState;
import dev.semel.primary.state.RowRef;
import org.jspecify.annotations.Nullable;

/**
 * Judges whether a command's decision may be taken now, by its source and its net change. No limit
 * refuses the only work that can lower it. Outcome handlers are not judged, since they end effects.
 */
record DecisionAdmission(
    PrimaryPorts ports,
    DecisionLog log,
    PendingState pending,
    Outbox outbox,
    GroupMessages messages,
    TimerWriter timers) {

  static final String SHORT_OF_ROOM = "the primary is short of memory or disk";

  /** About what the rows of a timer, a message or a call take besides its input. */
  private static final int ROW_BYTES = 256;

  /**
   * Work that frees room only later leaves this much to outcomes, and to the store's compaction.
   */
  private static final long KEPT_ROOM_BYTES = 256L << 20;

  /**
   * What has made a command run.
   *
   * @param ownBytes the size of the timer or message that the run ends
   */
  record Source(Kind kind, long ownBytes, int hops) {
    private static final Source CLIENT = new Source(Kind.CLIENT, 0, 0);
    private static final Source MAP = new Source(Kind.MAP, 0, 0);

    enum Kind {
      CLIENT,
      /** A change of the cluster's map, which is how an operator adds room. */
      MAP,
      TIMER,
      OWN_MESSAGE,
      /** Its row is in another group, and so perhaps on other disks. */
      OTHERS_MESSAGE
    }

    static Source of(GroupRequest.Command request) {
      return request.app().equals(GroupRequest.MAP_APP) ? MAP : CLIENT;
    }

    static Source of(StoredTimer timer) {
      return new Source(Kind.TIMER, ROW_BYTES + timer.input().length, 0);
    }

    static Source of(Notice.Message message, boolean isOwn) {
      Kind kind = isOwn ? Kind.OWN_MESSAGE : Kind.OTHERS_MESSAGE;
      return new Source(kind, ROW_BYTES + message.input().length, message.hops());
    }
  }

  /** Why a client's new command need not even run, or null. */
  @Nullable String whyNotRun(Handlers.Command<?> declared) {
    if (log.isAheadOfBackups()) {
      return "this group's replicas are behind";
    }
    // On a full disk any command is run first, since it is taken if it makes room.
    if (ports.shortOfRoom() && !ports.diskRoom().isShort() && !declared.destinations().isEmpty()) {
      return SHORT_OF_ROOM;
    }
    if (log.isAheadOfCheckpoints()) {
      return "too many rows and effects of this group wait for a checkpoint";
    }
    return BacklogQuotas.overQuota(outbox, declared.destinations());
  }

  /** Whether the refusal of a client's command can be remembered now. */
  boolean hasRoomForRefusal(Source source) {
    return !ports.shortOfRoom() || (source.kind == Source.Kind.MAP && log.hasRoomForFreeing());
  }

  /** Why this decision cannot be taken now, or null. */
  @Nullable String whyNot(Source source, Decision<RowRef> decision) {
    if (ports.shortOfRoom() && !mayUseReserve(source, decision)) {
      return SHORT_OF_ROOM;
    } else if (timers.exceedsQuota(decision.timers()) && obeysTimerQuota(source)) {
      return "this group has as many timers as timer-quota allows";
    }
    for (Emitted effect : decision.effects()) {
      if (effect.target() != null) {
        String why =
            switch (source.kind) {
              case CLIENT, MAP -> messages.overload(effect.target());
              case TIMER, OWN_MESSAGE, OTHERS_MESSAGE -> messages.whyFull(source.hops + 1);
            };
        if (why != null) {
          return why;
        }
      }
    }
    return !decision.cancelled().isEmpty() && outbox.cancellations().isFull()
        ? "too many cancellations of this group wait for the disk"
        : null;
  }

  /** While timers wait for messages to go, messages must not wait for timers to go. */
  private boolean obeysTimerQuota(Source source) {
    return switch (source.kind) {
      case CLIENT, MAP -> true;
      case TIMER -> false;
      case OWN_MESSAGE, OTHERS_MESSAGE -> messages.whyFull(1) == null;
    };
  }

  private boolean mayUseReserve(Source source, Decision<RowRef> decision) {
    boolean deletes = false;
    long lastingBytes = 0;
    for (Touched<RowRef> record : decision.records()) {
      if (record.isWritten() && !LineNames.include(record)) {
        byte[] before = pending.read(record.row());
        deletes |= before != null && !record.hasValue();
        lastingBytes += record.length() - (before == null ? 0 : before.length);
      }
    }
    long unscheduledBytes = 0;
    for (TimerChange<RowRef> change : decision.timers()) {
      if (change.schedules()) {
        lastingBytes += ROW_BYTES + change.input().length;
      } else if (pending.read(change.row()) != null) {
        deletes = true;
        unscheduledBytes += ROW_BYTES;
      }
    }
    long grownBytes = lastingBytes;
    for (Emitted effect : decision.effects()) {
      grownBytes += ROW_BYTES + effect.intent().body().length;
    }
    boolean onlyFrees =
        (decision.purges() || (deletes && grownBytes < unscheduledBytes)) && !decision.needsKeys();
    // Its calls and messages go by themselves. A timer that only repeats itself frees nothing.
    boolean freesLater =
        lastingBytes < source.ownBytes && ports.diskRoom().forOutcomes() > KEPT_ROOM_BYTES;
    return switch (source.kind) {
      case MAP -> log.hasRoomForFreeing();
      case CLIENT -> onlyFrees && log.hasRoomForFreeing();
      case TIMER -> onlyFrees || freesLater || grownBytes < source.ownBytes;
      case OWN_MESSAGE -> onlyFrees || freesLater || grownBytes <= source.ownBytes;
      case OTHERS_MESSAGE -> onlyFrees || freesLater || grownBytes <= 0;
    };
  }
}
