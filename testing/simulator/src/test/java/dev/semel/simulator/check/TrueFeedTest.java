package dev.semel.simulator.check;

import static dev.semel.simulator.check.CheckersTest.rejects;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.semel.format.AppKey;
import dev.semel.format.entry.EntryWriter;
import dev.semel.format.entry.GroupMetadata;
import dev.semel.primary.report.RecordReport;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.rows.Change;
import dev.semel.rows.RowHash;
import dev.semel.simulator.history.Attempt;
import dev.semel.simulator.history.Catalogues;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.history.History;
import dev.semel.simulator.world.World;
import dev.semel.vsr.log.Entry;
import dev.semel.vsr.log.Member;
import dev.semel.vsr.log.Members;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Entry 2 writes a record and expires it, and entry 3 does nothing. */
class TrueFeedTest {
  private static final String RULE = "a feed gives a record as it was at its op";
  private static final byte[] KEY = AppKey.of("shop", "ann").record("brief");
  private static final byte[] VALUE = {1};
  private static final long BUCKET = 8;

  private final World world = new World(1, null);
  private final CommittedLogs logs =
      new CommittedLogs(
          world,
          new History(world),
          new Catalogues(),
          List.of(new Members(0, List.of(new Member(1, 1)))));
  private final TrueFeed feed = new TrueFeed(world, logs);

  @BeforeEach
  void writeAndExpire() {
    commit(Entry.Kind.VIEW_START, new byte[0]);
    EntryWriter writer =
        new EntryWriter(GroupMetadata.read(logs.of(0).getLast().image()), new RowHash(1, -1));
    writer.put(KEY, VALUE, BUCKET, Change.NOTHING);
    commit(Entry.Kind.DECISIONS, writer.seal(0, 1000 * BUCKET, BUCKET));
    commit(Entry.Kind.DECISIONS, writer.seal(0, 1000 * BUCKET, BUCKET));
  }

  @Test
  void aFeedMayGiveWhatAnEntryWroteThoughTheSameEntryExpiredIt() {
    assertThatCode(() -> feed.observe(pageWith(2, VALUE))).doesNotThrowAnyException();
  }

  @Test
  void itMayGiveNoOtherValueAndNoOtherOp() {
    rejects(feed, RULE, pageWith(2, new byte[] {2}));
    rejects(feed, RULE, pageWith(1, VALUE));
    rejects(feed, RULE, pageWith(3, VALUE));
  }

  private void commit(Entry.Kind kind, byte[] body) {
    CommittedLogs.Point last = logs.of(0).getLast();
    var entry = new Entry(last.op() + 1, 5, last.entryView(), kind, body);
    logs.observe(new Event.Learnt(1, 0, entry.chainedTo(last.hash())));
  }

  private static Event pageWith(long op, byte[] value) {
    List<RecordReport> records = List.of(new RecordReport(op, KEY, value, 1));
    return new Event.Answered(
        new Attempt(1, 1, 0, new GroupRequest.ReadChanges("", ""), null),
        new GroupReply.Changes(0, 1, false, records, op, "", GroupReply.Changes.State.BEHIND),
        null);
  }
}
