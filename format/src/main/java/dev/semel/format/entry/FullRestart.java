package dev.semel.format.entry;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.format.Fields;
import dev.semel.format.GroupField;
import dev.semel.format.effect.EffectField;
import dev.semel.format.effect.EffectRow;

/**
 * Where the log stood when every member last restarted. If their disks were put back from
 * snapshots, a lost history went on from there.
 *
 * @param op the first entry after the restart
 * @param wallMillis the time of the last entry before it, or 0 if that entry had none
 */
public record FullRestart(long op, long lastCommandId, long wallMillis) {
  public static FullRestart of(Fields<GroupField> fields) {
    ByteReader in = new ByteReader(fields.bytes(GroupField.FULL_RESTART));
    return in.hasMore()
        ? new FullRestart(in.varint(), in.varint(), in.varint())
        : new FullRestart(0, 0, 0);
  }

  /**
   * The earliest wall time at which that history can have had this effect or message, or 0 if it
   * cannot have.
   */
  public long earliestMillis(EffectRow effect) {
    return effect.commandId() <= lastCommandId
        ? Math.max(1, wallMillis)
        : effect.fields().number(EffectField.RESTART_MILLIS);
  }

  static void noteIn(GroupMetadata metadata) {
    ByteWriter out = new ByteWriter().varint(metadata.op).varint(metadata.lastCommandId);
    metadata.fields =
        metadata.fields.with(
            GroupField.FULL_RESTART, out.varint(metadata.time.wallMillis()).toArray());
  }
}
