package dev.semel.primary.request;

import dev.semel.format.effect.EffectId;
import dev.semel.primary.report.BarReport;
import dev.semel.primary.report.EffectReport;
import dev.semel.primary.report.MessageCounts;
import dev.semel.primary.report.MessageReport;
import dev.semel.primary.report.RecordReport;
import dev.semel.primary.report.TimerReport;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The one answer that each {@link GroupRequest} gets. */
public sealed interface GroupReply {
  /**
   * What the application's handler decided, now committed. The client's answer is encoded at once,
   * because by the time of the commit its parts would have left the processor's caches.
   *
   * @param op the entry that holds the command, or the last decided op when a query ran
   * @param status 200, or the 4xx status of the application's refusal
   * @param effects the effects that the command itself emitted
   * @param repeated whether this is the stored answer to an earlier use of the idempotency key
   * @param unsettled whether a wait for the effects ran out of time, or was cut short
   * @param answer the body of an HTTP 200 or 202; never modified
   * @param bodyBytes the length of the handler's result, with which {@code answer} ends
   */
  record Done(
      int group,
      long view,
      long op,
      int status,
      List<EffectId> effects,
      boolean repeated,
      boolean unsettled,
      byte[] answer,
      int bodyBytes)
      implements GroupReply {
    public Done(
        int group,
        long view,
        long op,
        int status,
        byte[] body,
        List<EffectId> effects,
        boolean repeated,
        boolean unsettled) {
      this(
          group,
          view,
          op,
          status,
          effects,
          repeated,
          unsettled,
          AnswerJson.encode(group, view, op, effects, body),
          body.length);
    }

    /** JSON: the handler's result, or for a refusal {@code {"detail":…}}. */
    public byte[] body() {
      return AnswerJson.result(answer, bodyBytes);
    }

    public Done asUnsettled() {
      return new Done(group, view, op, status, effects, repeated, true, answer, bodyBytes);
    }
  }

  /** The effects that an operation listed, showed or changed; none for a pause or resume. */
  record Effects(int group, long view, long op, List<EffectReport> effects) implements GroupReply {}

  /**
   * The timers that an operation listed.
   *
   * @param pending how many the group has in all
   * @param next the cursor of the next page, if there may be one
   */
  record TimerList(
      int group, boolean paused, long pending, List<TimerReport> timers, @Nullable String next)
      implements GroupReply {}

  /** Some of a key's records, by name, and whether others follow. */
  record RecordList(List<RecordReport> records, boolean more) implements GroupReply {}

  /**
   * A page of a group's feed.
   *
   * @param node the primary's
   * @param resets whether it is the first, so that its reader must forget what it had of the group
   * @param op the reader now has every change through this entry
   * @param cursor empty if the feed has yet to begin
   */
  record Changes(
      int group,
      int node,
      boolean resets,
      List<RecordReport> records,
      long op,
      String cursor,
      State state)
      implements GroupReply {
    /** Where the reader stands after the page. */
    public enum State {
      /** It lacks records that have not changed since it began. */
      COPYING,
      /** The same, and it can go on only after the primary's next checkpoint, or a pause. */
      WAITING,
      /** It has every record, but more changes have been committed. */
      BEHIND,
      /** It has all that was committed before it asked. */
      CURRENT
    }
  }

  /** The bars that an operation listed or changed. */
  record BarList(List<BarReport> bars) implements GroupReply {}

  /** The messages that an operation listed or changed, and how many the group has in all. */
  record MessageList(MessageCounts counts, List<MessageReport> messages) implements GroupReply {}

  /** The answer to a {@link GroupRequest.ShareRate}. */
  record RateShared(int share) implements OfClaim {}

  /** The answer to a {@link GroupRequest.Claim}. */
  sealed interface OfClaim extends GroupReply {}

  /** This node does not lead the group, and did nothing. {@code node} may, unless it is unknown. */
  record NotPrimary(int node) implements GroupReply {
    public static final int UNKNOWN = -1;
  }

  /** No answer from the application. {@code maybeApplied} speaks of this attempt alone. */
  record Failure(Problem problem, String detail, boolean maybeApplied) implements GroupReply {
    /** A failure that certainly changed nothing. */
    public Failure(Problem problem, String detail) {
      this(problem, detail, false);
    }
  }

  /** Why a request failed. */
  enum Problem {
    MALFORMED,
    NOT_FOUND,
    /** An operation does not fit the effect's state. */
    CONFLICT,
    /** A feed's cursor can no longer be followed. */
    GONE,
    TOO_LARGE,
    KEY_REUSED,
    PURGED,
    OVERLOADED,
    HANDLER_FAILED,
    NO_MAJORITY
  }
}
