package dev.semel.vsr.log;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import java.util.Arrays;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import java.util.zip.Checksum;
import org.jspecify.annotations.Nullable;

/**
 * One position in a group's log. Two logs that agree on an entry's op, view and hash agree on
 * everything up to it.
 *
 * @param op the position, counted from 1
 * @param view the view that created the entry
 * @param previousView the view of the entry before it, so that the entry can be appended to only
 *     one log
 * @param hash covers this entry and the hash of the one before. It tells apart the entries that a
 *     primary wrote before and after it was put back with its memory. 0 before feature level 5.
 * @param array holds the body, and perhaps those of other entries; it is never modified, unless the
 *     entry is {@linkplain dev.semel.vsr.message.MessageCodec#readInPlace still in its frame}
 */
public record Entry(
    long op,
    long view,
    long previousView,
    long hash,
    Kind kind,
    byte[] array,
    int bodyOffset,
    int bodyLength) {
  /** What an entry's body holds. The order is part of the stored and wire formats. */
  public enum Kind {
    /** A batch of the engine's decisions, opaque to replication. */
    DECISIONS,
    /** The first entry of each view: empty, unless restarted replicas began the view. */
    VIEW_START,
    /** The members of the next epoch. */
    RECONFIGURATION
  }

  private static final Kind[] KINDS = Kind.values();

  /** Set in the stored kind if a hash follows it. */
  private static final int HASHED = 0x40;

  private static final byte FOLLOWS_RESTORE = 1;
  private static final byte FOLLOWS_RESTARTS = 2;
  private static final byte FOLLOWS_FULL_RESTART = 4;

  public Entry(long op, long view, long previousView, long hash, Kind kind, byte[] body) {
    this(op, view, previousView, hash, kind, body, 0, body.length);
  }

  /** An entry with no hash. */
  public Entry(long op, long view, long previousView, Kind kind, byte[] body) {
    this(op, view, previousView, 0, kind, body);
  }

  /** It must not be modified. It is a copy if the array holds more than this entry. */
  public byte[] body() {
    return bodyLength == array.length
        ? array
        : Arrays.copyOfRange(array, bodyOffset, bodyOffset + bodyLength);
  }

  /** Reads the body where it lies, so the reader's positions are those in {@link #array}. */
  public ByteReader bodyReader() {
    return new ByteReader(array, bodyOffset, bodyLength);
  }

  /** This entry, with its body read from a place that holds the same bytes. */
  public Entry lyingIn(byte[] other, int offset) {
    return new Entry(op, view, previousView, hash, kind, other, offset, bodyLength);
  }

  /** This entry, with the hash that it has after an entry with the given one. */
  public Entry chainedTo(long previousHash) {
    return new Entry(op, view, previousView, hashAfter(previousHash), kind, body());
  }

  /** Whether this entry was made after one with the given hash, as far as both have hashes. */
  public boolean follows(long previousHash) {
    return hash == 0 || previousHash == 0 || hash == hashAfter(previousHash);
  }

  /** Two CRCs give 64 bits at a fifteenth of SHA-256's cost, and nodes are trusted not to forge. */
  private long hashAfter(long previousHash) {
    byte[] head =
        new ByteWriter(32).int64(previousHash).int64(op).int64(view).int8(kind.ordinal()).toArray();
    long joined = 0;
    for (Checksum crc : new Checksum[] {new CRC32C(), new CRC32()}) {
      crc.update(head);
      crc.update(array, bodyOffset, bodyLength);
      joined = joined << Integer.SIZE | crc.getValue();
    }
    return joined;
  }

  /**
   * The body of a view's first entry.
   *
   * @param afterRestarts restarted replicas began the view without hearing from every member
   * @param allRestarted see {@link #followsFullRestart}
   */
  public static byte[] viewStartBody(boolean afterRestarts, boolean allRestarted) {
    int flags = (afterRestarts ? FOLLOWS_RESTARTS : 0) | (allRestarted ? FOLLOWS_FULL_RESTART : 0);
    return flags == 0 ? new byte[0] : new byte[] {(byte) flags};
  }

  /**
   * Whether this entry starts a view that only restarted replicas began. None of them can tell a
   * power cut from snapshots of all their disks that were put back.
   */
  public boolean followsFullRestart() {
    return kind == Kind.VIEW_START
        && bodyLength > 0
        && (array[bodyOffset] & FOLLOWS_FULL_RESTART) != 0;
  }

  /**
   * For an entry that follows a restore, the host's summary of the last state that the lost history
   * is sure to have had too. It is empty if that is the state just before this entry.
   */
  public byte[] commonState() {
    return Arrays.copyOfRange(body(), 1, bodyLength);
  }

  /**
   * Whether this entry starts a view after a restore. The log before it may lack entries that were
   * committed, so an effect that is open here may have been sent, or even settled, since.
   */
  public boolean followsRestore() {
    return isRiskyViewStart() && array[bodyOffset] == FOLLOWS_RESTORE;
  }

  /**
   * Whether this entry starts a view whose log may lack committed entries, because it was chosen
   * among copied or restarted disks.
   */
  public boolean isRiskyViewStart() {
    return kind == Kind.VIEW_START && bodyLength > 0 && array[bodyOffset] != FOLLOWS_FULL_RESTART;
  }

  public void writeTo(ByteWriter out) {
    out.varint(op).varint(view).varint(view - previousView);
    if (hash == 0) {
      out.int8(kind.ordinal());
    } else {
      out.int8(kind.ordinal() | HASHED).int64(hash);
    }
    out.varint(bodyLength).raw(array, bodyOffset, bodyLength);
  }

  public static Entry readFrom(ByteReader in) {
    return readFrom(in, null);
  }

  /**
   * Reads what {@link #writeTo} wrote.
   *
   * @param lasting the reader's array, if the entry may use that in place of a copy of its body
   */
  public static Entry readFrom(ByteReader in, byte @Nullable [] lasting) {
    long op = in.varint();
    long view = in.varint();
    long previousView = view - in.varint();
    int flaggedKind = in.int8();
    int kind = flaggedKind & ~HASHED;
    if (kind >= KINDS.length) {
      throw new ByteReader.Malformed("an entry has the unknown kind " + kind);
    }
    long hash = kind == flaggedKind ? 0 : in.int64();
    if (lasting == null) {
      return new Entry(op, view, previousView, hash, KINDS[kind], in.bytes());
    }
    int length = in.varint32();
    return new Entry(op, view, previousView, hash, KINDS[kind], lasting, in.skip(length), length);
  }
}
