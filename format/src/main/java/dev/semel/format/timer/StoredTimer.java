package dev.semel.format.timer;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.format.Fields;
import dev.semel.format.effect.KeptNames;
import dev.semel.format.entry.RestoreDoubts;

/**
 * A timer's value in the index by due time.
 *
 * @param input the command's body; never modified
 * @param root what its effects' keys derive from. It is drawn as the key of a call is, so it recurs
 *     in a restored history. It is negative if it was drawn from the timer's name.
 */
public record StoredTimer(
    String command, byte[] input, long root, Fields<StoredTimer.Field> fields) {
  /** The optional fields of a timer. */
  public enum Field implements Fields.Field {
    /** The {@link KeptNames} of the chain that scheduled it. */
    KEPT(1),
    /** How many {@link RestoreDoubts} there were when it was scheduled. */
    RESTORES(2),
    /**
     * If a lost history may have scheduled it too, the earliest wall time at which that was due.
     */
    TWIN_MILLIS(3),
    /** Of a stuck timer, when it was first due. */
    DUE_MILLIS(4),
    /** Of a stuck timer, how many runs have failed. */
    FAILURES(5),
    /** Of a stuck timer, why the last run failed. */
    FAILURE(6),
    /**
     * 1 if its twin may have had another root, because a forked chain draws that from the input
     * too, or because either may have drawn it from the name.
     */
    FORKED(7),
    /** As {@link #TWIN_MILLIS}, for a history that was lost when every member restarted. */
    RESTART_MILLIS(8),
    /** 1 if timing may have given it another root than its twin has. No key depends on it. */
    BY_TIMING(9),
    /** 1 if it is a signal's wait, which a lost history may have ended in the run that began it. */
    DOUBTED_WAIT(10),
    ;

    private final int tag;

    Field(int tag) {
      this.tag = tag;
    }

    @Override
    public int tag() {
      return tag;
    }
  }

  public byte[] encode() {
    ByteWriter out = new ByteWriter(64 + input.length + fields.encodedBytes());
    fields.writeTo(out.text(command).bytes(input).int64(root));
    return out.toArray();
  }

  public static StoredTimer decode(byte[] value) {
    ByteReader in = new ByteReader(value);
    return new StoredTimer(in.text(), in.bytes(), in.int64(), Fields.readFrom(in));
  }

  public int failures() {
    return (int) fields.number(Field.FAILURES);
  }

  /** When it was first due, given the time under which the index has it now. */
  public long dueMillis(long indexMillis) {
    return failures() > 0 ? fields.number(Field.DUE_MILLIS) : indexMillis;
  }

  /** This timer after one more failed run. */
  public StoredTimer failed(long indexMillis, String why) {
    return new StoredTimer(
        command,
        input,
        root,
        fields
            .with(Field.DUE_MILLIS, dueMillis(indexMillis))
            .with(Field.FAILURES, failures() + 1L)
            .with(Field.FAILURE, why));
  }
}
