package dev.semel.format.entry;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.format.FeatureLevel;
import dev.semel.format.Fields;
import dev.semel.format.GroupField;
import dev.semel.format.effect.EffectField;
import dev.semel.format.effect.EffectRow;
import org.jspecify.annotations.Nullable;

/**
 * Where the log stood when every member last restarted. If their disks were put back from
 * snapshots, a lost history went on from there.
 *
 * @param op the first entry after the restart
 * @param wallMillis the time of the last entry before it, or 0 if that entry had none
 * @param before the restart before it, from level 8 on
 */
public record FullRestart(
    long op, long lastCommandId, long wallMillis, @Nullable FullRestart before) {
  /** The oldest that is kept stands for all before it too, and has the earliest of their times. */
  private static final int MOST_KEPT = 8;

  public static FullRestart of(Fields<GroupField> fields) {
    ByteReader in = new ByteReader(fields.bytes(GroupField.FULL_RESTART));
    return in.hasMore() ? readFrom(in) : new FullRestart(0, 0, 0, null);
  }

  private static FullRestart readFrom(ByteReader in) {
    return new FullRestart(
        in.varint(), in.varint(), in.varint(), in.hasMore() ? readFrom(in) : null);
  }

  /**
   * From when an effect that this restart covers may have been sent, by its history or by that of
   * an earlier restart which no release has answered for.
   */
  public long sinceMillis(EffectRow effect, long releasedOp) {
    if (before == null || before.op <= releasedOp || before.wallMillis == 0) {
      return wallMillis;
    }
    long chainMillis = effect.fields().number(EffectField.RESTART_MILLIS);
    if (chainMillis != 0) {
      return Math.min(wallMillis, Math.max(chainMillis, before.sinceMillis(effect, releasedOp)));
    }
    return effect.commandId() <= before.lastCommandId
        ? Math.min(wallMillis, before.sinceMillis(effect, releasedOp))
        : wallMillis;
  }

  /**
   * The earliest wall time at which that history can have had this effect or message, or 0 if it
   * cannot have.
   */
  public long earliestMillis(EffectRow effect) {
    return effect.commandId() <= lastCommandId
        ? Math.max(1, sinceMillis(effect, 0))
        : effect.fields().number(EffectField.RESTART_MILLIS);
  }

  /** The same for what was stored when the last restart had this op. */
  public long earliestMillisAfter(long knownOp) {
    if (op <= knownOp) {
      return 0;
    }
    long earlier = before == null ? 0 : before.earliestMillisAfter(knownOp);
    return Math.max(1, earlier == 0 ? wallMillis : Math.min(wallMillis, earlier));
  }

  /**
   * {@link #earliestMillis} in one byte, for a message's target: 0 if that is, and else 1 plus the
   * number of bits in the seconds by which it precedes this restart. Level 7 reads it as a flag.
   */
  public int leadOf(EffectRow message) {
    long millis = earliestMillis(message);
    long seconds = Math.ceilDiv(Math.max(0, wallMillis - millis), 1000);
    return millis == 0 ? 0 : 1 + Long.SIZE - Long.numberOfLeadingZeros(seconds);
  }

  /** The earliest time that a {@link #leadOf} can stand for, or 0. */
  public long millisOfLead(int lead) {
    return millisOfLead(lead, wallMillis);
  }

  /** The same, for a restart with this {@link #wallMillis}. */
  public static long millisOfLead(int lead, long wallMillis) {
    return lead == 0 ? 0 : Math.max(1, wallMillis - ((1L << (lead - 1)) - 1) * 1000);
  }

  static void noteIn(GroupMetadata metadata) {
    FullRestart last = of(metadata.fields);
    boolean keepsLast = last.op > 0 && metadata.featureLevel() >= FeatureLevel.RECORDED_DOUBTS;
    ByteWriter out = new ByteWriter();
    new FullRestart(
            metadata.op,
            metadata.lastCommandId,
            metadata.time.wallMillis(),
            keepsLast ? last : null)
        .writeTo(out, MOST_KEPT);
    metadata.fields = metadata.fields.with(GroupField.FULL_RESTART, out.toArray());
  }

  private void writeTo(ByteWriter out, int most) {
    out.varint(op)
        .varint(lastCommandId)
        .varint(
            most > 1 || before == null
                ? wallMillis
                : Math.min(wallMillis, Math.max(1, before.wallMillis)));
    if (most > 1 && before != null) {
      before.writeTo(out, most - 1);
    }
  }
}
