package dev.semel.engine.feed;

import dev.semel.format.GroupField;
import dev.semel.format.entry.GroupMetadata;
import dev.semel.primary.port.GroupId;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.report.Counters;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.primary.state.DecisionLog;
import dev.semel.primary.state.GroupClock;
import dev.semel.primary.state.ViewFailures;
import dev.semel.rows.Rows;
import dev.semel.vsr.log.Entry;
import dev.semel.vsr.port.PrimaryLog;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Serves the readers of one group's feed, from its committed log and its store. */
public final class Feed {
  /**
   * Members keep a part of their logs for this long after the last read. A daily export is within
   * it.
   */
  private static final long KEPT_SECONDS = TimeUnit.HOURS.toSeconds(36);

  private static final long RENEWAL_SECONDS = TimeUnit.HOURS.toSeconds(1);

  /** How much of the compressed log one page may pass over. */
  private static final int LOG_BYTES = 2 << 20;

  /** A commit that is this late shows that the nodes have little time to spare. */
  private static final long LATE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** Copies then get only one page of rows in this time. Changes are never held back. */
  private static final long COPY_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(4);

  private final GroupId group;
  private final PrimaryLog primaryLog;
  private final Rows store;
  private final PrimaryPorts ports;
  private final Counters counters;
  private final DecisionLog log;
  private final GroupClock clock;
  private long nextCopyNanos;

  public Feed(
      GroupId group,
      PrimaryLog primaryLog,
      Rows store,
      PrimaryPorts ports,
      Counters counters,
      DecisionLog log,
      GroupClock clock) {
    this.group = group;
    this.primaryLog = primaryLog;
    this.store = store;
    this.ports = ports;
    this.counters = counters;
    this.log = log;
    this.clock = clock;
    nextCopyNanos = ports.nanos();
  }

  /** Whether a member that has come this far should keep checkpointed entries for readers. */
  public static boolean isRead(GroupMetadata metadata) {
    return FeedPage.isRead(metadata);
  }

  /**
   * Calls {@code then} once, perhaps after the primary has stopped. The caller confirms the view.
   */
  public void read(GroupRequest.ReadChanges request, Consumer<GroupReply> then) {
    long endSeconds = clock.seconds() + KEPT_SECONDS;
    if (log.groupFields().number(GroupField.FEED_END) < endSeconds - RENEWAL_SECONDS) {
      log.setGroupFields(log.groupFields().with(GroupField.FEED_END, endSeconds));
    }
    FeedCursor.Codec codec = new FeedCursor.Codec(group, log.secret(), primaryLog, request.app());
    boolean mayCopy = ports.nanos() - nextCopyNanos >= 0;
    FeedPage page =
        new FeedPage(
            store,
            request.app(),
            log.clockZeroMillis(clock.millis()),
            mayCopy,
            ports.sender().secretMask());
    if (request.cursor().isEmpty()) {
      ports.background(page::begin, _ -> then.accept(reply(page, true, codec)));
      return;
    }
    try {
      FeedCursor from = codec.read(request.cursor());
      if (from == null) {
        then.accept(
            new GroupReply.Failure(
                GroupReply.Problem.MALFORMED,
                "that is no cursor of this group's feed with this choice of app"));
        return;
      }
      List<Entry> entries = primaryLog.committedAfter(from.op(), LOG_BYTES);
      long commit = primaryLog.commit();
      ports.background(
          () -> page.read(from, entries, commit), _ -> then.accept(reply(page, false, codec)));
    } catch (FeedCursor.Gone gone) {
      counters.count(Counters.Event.FEED_CURSOR_GONE);
      then.accept(
          new GroupReply.Failure(GroupReply.Problem.GONE, String.valueOf(gone.getMessage())));
    }
  }

  private GroupReply reply(FeedPage page, boolean isFirst, FeedCursor.Codec codec) {
    if (page.hasCopied && log.isCommitLate(LATE_NANOS, ports.nanos())) {
      nextCopyNanos = ports.nanos() + COPY_PAUSE_NANOS;
    }
    FeedCursor next = page.next;
    if (log.isStopped()) {
      return ViewFailures.NOT_PRIMARY;
    } else if (next == null) {
      return new GroupReply.Changes(
          group.group(), ports.node(), false, List.of(), 0, "", page.state);
    } else if (next.op() < primaryLog.baseOp()) {
      return new GroupReply.Failure(
          GroupReply.Problem.OVERLOADED, "the log moved on while the page was read");
    }
    counters.add(Counters.Event.FEED_RECORD, page.records.size());
    return new GroupReply.Changes(
        group.group(),
        ports.node(),
        isFirst,
        page.records,
        next.op(),
        codec.write(next),
        page.state);
  }
}
