package dev.semel.format;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import java.util.List;
import java.util.stream.Stream;

/**
 * Whether a group's effects wait for an archive. It is in the group's log, so that a primary with
 * other settings cannot let them leave unarchived.
 *
 * @param cluster the history that it was logged in.
 * @param archive the archive's identity, or 0 until the group's members have agreed on one
 * @param op the entry that logged the mode
 * @param origin what tells that archive from a copy, or 0 until the members have agreed on it
 * @param sighting what the log knows of that archive's end
 * @param endedNames the names of detachments that are over, which a restore therefore ignores. It
 *     holds {@link #UNLOGGED_NAMES} if there may be more.
 * @param comparisons they outlast every change of the mode
 */
public record Attachment(
    Mode mode,
    long cluster,
    long archive,
    long op,
    long origin,
    Sighting sighting,
    List<String> endedNames,
    Comparisons comparisons) {
  public static final Attachment NONE =
      new Attachment(Mode.NONE, 0, 0, 0, 0, Sighting.NONE, List.of(), Comparisons.NONE);

  /** Stands for the names that a primary of level 7 has not logged. */
  public static final String UNLOGGED_NAMES = "";

  /** Ends each name that a restore ignores only once all groups have logged its end. */
  public static final String LOGGED_NAME_SUFFIX = "n";

  /**
   * Bounds on the archive's end, which outlast both the nodes' memory and the entries at that end.
   *
   * @param archivedOp entries through this op may have let something leave, so an archive that ends
   *     earlier is incomplete. It is -1 while a restored group awaits its first checkpoint.
   * @param held whether nothing leaves until an entry clears this. Only then is the logged {@code
   *     archivedOp} current, since a primary otherwise raises it in memory alone.
   * @param uncompared only earlier releases set it, and it proves nothing, since they uploaded to
   *     copies meanwhile. It is cleared before an upload, or a primary of theirs would see a fork.
   * @param op the entry that last changed {@code uncompared}
   */
  public record Sighting(long archivedOp, boolean held, boolean uncompared, long op) {
    public static final Sighting NONE = new Sighting(0, false, false, 0);

    public Sighting reaching(long nextOp, boolean isHeld) {
      return new Sighting(Math.max(archivedOp, nextOp), isHeld, uncompared, op);
    }
  }

  /** The order is part of the format. */
  public enum Mode {
    /** Effects do not wait, until an archive that they should wait for has caught up. */
    NONE,
    ATTACHED,
    /** Effects are no longer to wait, but do until the archive has the entry that says so. */
    LEAVING,
    /** The archive holds entries that the log has lost, so all waits for an operator. */
    FORKED,
    /** An operator has let effects go on. */
    DETACHED,
    /** An operator has asked for that, and effects wait until the archive has this entry. */
    DETACHING
  }

  /** The state that the stored mode and sighting stand for. It is not stored itself. */
  public enum Phase {
    /** Effects do not wait. They will once an archive that they should wait for has caught up. */
    UNATTACHED,
    /** A new group's effects wait, and its members have yet to agree on the archive. */
    AGREEING,
    /** A restored group's effects and answers wait for its first checkpoint. */
    AWAITING_CHECKPOINT,
    /** Effects leave once they are archived. */
    OPEN,
    /** The archive has failed, and nothing leaves until an entry says that it has caught up. */
    SHUT,
    /** See {@link Mode#LEAVING}. */
    LEAVING,
    /** See {@link Mode#DETACHING}. */
    DETACHING,
    /** See {@link Mode#DETACHED}. */
    DETACHED,
    /** The archive is proved to hold another log, so clients are refused too. */
    FORKED,
    /** An earlier release has logged a fork that it only guessed. That holds only effects. */
    FORK_GUESSED
  }

  /** That of a restored group's first entry. */
  public static Attachment ofRestore(long cluster, long archive, long origin) {
    return new Attachment(
        Mode.ATTACHED,
        cluster,
        archive,
        1,
        origin,
        new Sighting(-1, false, false, 0),
        List.of(),
        Comparisons.NONE);
  }

  /** Level 7 writes only the first four parts, and ignores the rest. */
  public static Attachment of(Fields<GroupField> fields) {
    ByteReader in = new ByteReader(fields.bytes(GroupField.ATTACHMENT));
    if (!in.hasMore()) {
      return NONE;
    }
    Attachment read =
        new Attachment(
            in.oneOf(Mode.values()),
            in.varint(),
            in.int64(),
            in.varint(),
            in.hasMore() ? in.int64() : 0,
            in.hasMore()
                ? new Sighting(in.varint() - 1, false, in.bool(), in.varint())
                : Sighting.NONE,
            in.hasMore() ? in.list(ByteReader::text) : List.of(UNLOGGED_NAMES),
            Comparisons.NONE);
    return read.with(read.sighting.reaching(-1, in.hasMore() && in.bool()))
        .with(Comparisons.readFrom(in));
  }

  /** The next mode. What is known of an archive lasts only while effects wait for it. */
  public Attachment changed(Mode next, long inCluster, long toArchive, long atOp) {
    boolean same = toArchive == archive && next != Mode.NONE && next != Mode.DETACHED;
    return new Attachment(
        next,
        inCluster,
        toArchive,
        atOp,
        same ? origin : 0,
        same ? sighting : Sighting.NONE,
        endedNames,
        comparisons);
  }

  public Phase phase() {
    return switch (mode) {
      case NONE -> Phase.UNATTACHED;
      case ATTACHED -> {
        if (archive == 0) {
          yield Phase.AGREEING;
        } else if (sighting.archivedOp < 0) {
          yield Phase.AWAITING_CHECKPOINT;
        }
        yield sighting.held ? Phase.SHUT : Phase.OPEN;
      }
      case LEAVING -> Phase.LEAVING;
      case DETACHING -> Phase.DETACHING;
      case DETACHED -> Phase.DETACHED;
      // No release has logged a guess in the entry that cleared `uncompared`.
      case FORKED -> !sighting.uncompared && sighting.op == op ? Phase.FORKED : Phase.FORK_GUESSED;
    };
  }

  public Attachment withOrigin(long next) {
    return new Attachment(mode, cluster, archive, op, next, sighting, endedNames, comparisons);
  }

  public Attachment with(Sighting next) {
    return new Attachment(mode, cluster, archive, op, origin, next, endedNames, comparisons);
  }

  public Attachment with(Comparisons next) {
    return new Attachment(mode, cluster, archive, op, origin, sighting, endedNames, next);
  }

  public Attachment withEnded(String name) {
    List<String> names = Stream.concat(endedNames.stream(), Stream.of(name)).distinct().toList();
    return new Attachment(mode, cluster, archive, op, origin, sighting, names, comparisons);
  }

  public Fields<GroupField> addTo(Fields<GroupField> fields) {
    return fields.with(GroupField.ATTACHMENT, encode());
  }

  public byte[] encode() {
    ByteWriter out =
        new ByteWriter()
            .int8(mode.ordinal())
            .varint(cluster)
            .int64(archive)
            .varint(op)
            .int64(origin)
            .varint(sighting.archivedOp + 1)
            .bool(sighting.uncompared)
            .varint(sighting.op)
            .list(endedNames, (name, item) -> item.text(name))
            .bool(sighting.held);
    comparisons.writeTo(out);
    return out.toArray();
  }

  public boolean holdsEffects() {
    return mode != Mode.NONE && mode != Mode.DETACHED;
  }

  /** Whether this is the archive that the log names, and no copy, as far as the log can tell. */
  public boolean names(long anArchive, List<Long> itsOrigins) {
    return archive != 0 && archive == anArchive && (origin == 0 || itsOrigins.contains(origin));
  }

  /** Whether a primary with this commit number, which has read that archive, may add entries. */
  public boolean allowsEntries(long anArchive, List<Long> itsOrigins, long commit) {
    return accepts(anArchive, itsOrigins)
        && sighting.op <= commit
        && comparisons.allowsEntries(anArchive, commit);
  }

  /** Whether a replica that has stored this may add a checkpoint at an entry of this view. */
  public boolean allowsCheckpoint(long anArchive, List<Long> itsOrigins, long view) {
    return accepts(anArchive, itsOrigins) && comparisons.allowsCheckpoint(anArchive, view);
  }

  private boolean accepts(long anArchive, List<Long> itsOrigins) {
    return !holdsEffects()
        || (mode != Mode.FORKED && !sighting.uncompared && names(anArchive, itsOrigins));
  }

  public boolean hasAbandoned(long anArchive) {
    return comparisons.is(anArchive, Comparisons.State.ABANDONED);
  }

  /** The entry from which effects wait for this history in this archive, or 0 if they do not. */
  public long waitsFromOp(long inCluster, long inArchive, List<Long> itsOrigins) {
    return mode == Mode.ATTACHED && cluster == inCluster && names(inArchive, itsOrigins) ? op : 0;
  }
}
