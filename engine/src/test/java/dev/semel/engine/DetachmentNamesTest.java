package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.base.ByteWriter;
import dev.semel.format.Attachment;
import dev.semel.format.GroupField;
import dev.semel.format.entry.EntryWriter;
import dev.semel.format.entry.GroupMetadata;
import dev.semel.primary.port.ArchiveProgress;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest.SetDetached;
import dev.semel.primary.state.ArchiveGate;
import dev.semel.vsr.log.Entry;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A group whose detachment ended at feature level 7, and whose archive now fails again. */
class DetachmentNamesTest {
  private static final String SPENT = "000000c0ffee-9b1c07e2a4d35f60";

  private final TestGroup group = new TestGroup(1);
  private boolean archiveFails;

  @BeforeEach
  void spendTheName() {
    group.archive =
        () ->
            new ArchiveProgress(
                ArchiveProgress.Use.EFFECTS_WAIT,
                1,
                true,
                archiveFails ? -1 : group.commit,
                false,
                archiveFails);
    group.newView();
    assertThat(detachUnderTheName()).isInstanceOf(GroupReply.Effects.class);
    group.ask(new SetDetached(false, false, SPENT));
    group.run(Duration.ofSeconds(1));
    logTheAttachmentAsLevel7Does();
    group.newView();
    archiveFails = true;
  }

  @Test
  void theSpentNameIsRefused() {
    assertThat(detachUnderTheName()).isEqualTo(ArchiveGate.USED_NAME);
  }

  @Test
  void theSpentNameIsRefusedAfterAPlainDetachHasFailed() {
    group.ask(new SetDetached(true, false, ""));
    group.run(Duration.ofSeconds(3));

    assertThat(detachUnderTheName()).isEqualTo(ArchiveGate.USED_NAME);
  }

  @Test
  void aNewNameIsTakenOnce() {
    String name = SPENT + Attachment.LOGGED_NAME_SUFFIX;

    assertThat(group.ask(new SetDetached(true, true, name))).isInstanceOf(GroupReply.Effects.class);
    group.ask(new SetDetached(false, false, name));
    assertThat(group.ask(new SetDetached(true, true, name))).isEqualTo(ArchiveGate.USED_NAME);
  }

  private GroupReply detachUnderTheName() {
    return group.ask(new SetDetached(true, true, SPENT));
  }

  private void logTheAttachmentAsLevel7Does() {
    MemoryRows rows = new MemoryRows();
    rows.apply(group.log);
    GroupMetadata before = GroupMetadata.read(rows);
    Attachment now = group.primary.attachment();
    EntryWriter writer = new EntryWriter(before, before.rowHash());
    writer.groupField(
        GroupField.ATTACHMENT,
        new ByteWriter()
            .int8(now.mode().ordinal())
            .varint(now.cluster())
            .int64(now.archive())
            .varint(now.op())
            .toArray());
    group.log.add(
        new Entry(
            before.op() + 1,
            group.view,
            0,
            Entry.Kind.DECISIONS,
            writer.seal(group.wallMillis, group.wallMillis, 0)));
    group.commit = group.log.size();
  }
}
