package dev.semel.format;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How a group's log stands with each archive that it has been compared with. Each view must find an
 * archive on its own log before it adds to it. So the log knows an op from which that archive can
 * have nothing of it, which shows a fork even after the entries have been trimmed. See
 * journal/decisions/restore/one-history-one-log.md.
 *
 * @param firstOp the entry that began this record, or 0 if there is none, as below feature level 12
 */
public record Comparisons(long firstOp, List<Standing> standings) {
  public static final Comparisons NONE = new Comparisons(0, List.of());

  /** The order is part of the format. */
  public enum State {
    /** Nothing from its op on has been uploaded, since no view has compared the two since. */
    PENDING,
    /** Its view has found the archive on this log, and may upload once its op has committed. */
    MATCHED,
    /** The archive holds another log. It has nothing from its op on, and never gets any more. */
    ABANDONED
  }

  /** The archive is named by its identity, which its copies share. */
  public record Standing(long archive, State state, long op, long view) {
    private long firstUnsentOp() {
      return state == State.MATCHED ? Long.MAX_VALUE : op;
    }
  }

  public static Comparisons beginningAt(long op) {
    return new Comparisons(op, List.of());
  }

  public boolean isKept() {
    return firstOp != 0;
  }

  public boolean is(long archive, State state) {
    Standing found = find(archive);
    return found != null && found.state == state;
  }

  /** Ends what earlier views were allowed. They have uploaded only entries before this op. */
  public Comparisons inView(long view, long viewStartOp) {
    return new Comparisons(
        firstOp,
        standings.stream()
            .map(
                it ->
                    it.state == State.MATCHED && it.view != view
                        ? new Standing(it.archive, State.PENDING, viewStartOp, view)
                        : it)
            .toList());
  }

  public Comparisons with(Standing next) {
    Stream<Standing> others = standings.stream().filter(it -> it.archive != next.archive);
    return new Comparisons(firstOp, Stream.concat(others, Stream.of(next)).toList());
  }

  /**
   * An archive that reaches this op holds another log. One that is not listed may be any of the
   * others under a new identity.
   */
  public long firstUnsentOp(long archive) {
    Standing found = find(archive);
    if (found != null) {
      return found.firstUnsentOp();
    }
    return isKept()
        ? standings.stream().mapToLong(Standing::firstUnsentOp).reduce(firstOp, Math::max)
        : Long.MAX_VALUE;
  }

  /** Whether a primary with this commit number may add entries to the archive. */
  boolean allowsEntries(long archive, long commit) {
    Standing found = find(archive);
    return found == null ? !isKept() : found.state == State.MATCHED && found.op <= commit;
  }

  /**
   * Whether a replica that has stored this record may add a checkpoint at an entry of this view.
   */
  boolean allowsCheckpoint(long archive, long view) {
    Standing found = find(archive);
    return found == null ? !isKept() : found.state == State.MATCHED && view <= found.view;
  }

  private @Nullable Standing find(long archive) {
    for (Standing each : standings) {
      if (each.archive == archive) {
        return each;
      }
    }
    return null;
  }

  /** It writes nothing unless it is kept, so that level 11 gets its own form. */
  void writeTo(ByteWriter out) {
    if (isKept()) {
      out.varint(firstOp)
          .list(
              standings,
              (it, item) ->
                  item.int64(it.archive).int8(it.state.ordinal()).varint(it.op).varint(it.view));
    }
  }

  static Comparisons readFrom(ByteReader in) {
    return !in.hasMore()
        ? NONE
        : new Comparisons(
            in.varint(),
            in.list(
                item ->
                    new Standing(
                        item.int64(), item.oneOf(State.values()), item.varint(), item.varint())));
  }
}
