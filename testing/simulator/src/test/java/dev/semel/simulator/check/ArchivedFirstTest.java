package dev.semel.simulator.check;

import static dev.semel.simulator.check.CheckersTest.rejects;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.semel.backup.read.GroupEnd;
import dev.semel.format.Attachment;
import dev.semel.format.GroupField;
import dev.semel.format.effect.EffectId;
import dev.semel.format.entry.EntryWriter;
import dev.semel.format.entry.GroupMetadata;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.rows.RowHash;
import dev.semel.simulator.history.Attempt;
import dev.semel.simulator.history.Catalogues;
import dev.semel.simulator.history.Checker;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.history.History;
import dev.semel.simulator.world.World;
import dev.semel.vsr.log.Entry;
import dev.semel.vsr.log.Member;
import dev.semel.vsr.log.Members;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The archive says that it is incomplete, and the primary of view 5 answers an operator. */
class ArchivedFirstTest {
  private static final String RULE = "waits for the archive";

  private final World world = new World(1, null);
  private final CommittedLogs logs =
      new CommittedLogs(
          world,
          new History(world),
          new Catalogues(),
          List.of(new Members(0, List.of(new Member(1, 1)))));

  @Test
  void aGroupsPrimaryMayNotActOnAnIncompleteArchive() {
    startView(5);
    rejects(archivedThrough(1), RULE, answerAt(1));
  }

  @Test
  void aDeposedPrimaryMayActOnWhatIsArchivedWhileItsSuccessorCatchesUp() {
    startView(5);
    startView(6);
    assertThatCode(() -> archivedThrough(1).observe(answerAt(1))).doesNotThrowAnyException();
    rejects(archivedThrough(0), RULE, answerAt(1));
    rejects(archivedThrough(2), RULE, answerAt(1));
  }

  @Test
  void aDetachmentThatIsUnderWayExplainsAnIncompleteArchiveButNoMissingEntry() {
    startView(5);
    CommittedLogs.Point last = logs.of(0).getLast();
    GroupMetadata before = GroupMetadata.read(last.image());
    EntryWriter writer = new EntryWriter(before, new RowHash(1, -1));
    writer.groupField(
        GroupField.ATTACHMENT,
        Attachment.NONE.changed(Attachment.Mode.DETACHING, 1, 1, 2).encode());
    var entry = new Entry(2, 5, 5, Entry.Kind.DECISIONS, writer.seal(0, 0, 0));
    logs.observe(new Event.Learnt(1, 0, entry.chainedTo(last.hash())));

    assertThatCode(() -> archivedThrough(1).observe(answerAt(1))).doesNotThrowAnyException();
    rejects(archivedThrough(0), RULE, answerAt(1));
  }

  private void startView(long view) {
    CommittedLogs.Point last = logs.of(0).getLast();
    var entry =
        new Entry(last.op() + 1, view, last.entryView(), Entry.Kind.VIEW_START, new byte[0]);
    logs.observe(new Event.Learnt(1, 0, entry.chainedTo(last.hash())));
  }

  private Checker archivedThrough(long op) {
    return new ArchivedFirst(logs, _ -> new GroupEnd(null, op, op, false));
  }

  private static Event answerAt(long op) {
    var repeat = new GroupRequest.RepeatEffect(new EffectId(1, 0, 1, 1), 0);
    return new Event.Answered(
        new Attempt(1, 1, 0, repeat, null), new GroupReply.Effects(0, 5, op, List.of()), null);
  }
}
