package dev.semel.vsr.log;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a disk knows about how far its replica of one group can be trusted. It is stored beside the
 * replica, and also for groups that the disk does not hold.
 *
 * @param copy the files were copied, so they may lack promises that the original made. The replica
 *     is no part of a view change's majority until a primary has caught it up.
 * @param restoreView 0, or the view to jump to because an operator has accepted a possible loss
 * @param restoreMillis when the operator did so, or 0
 * @param restoredLog the last entry of the log that the operator accepted, or {@link EntryId#NONE}
 * @param commonEntry the last entry of that log which the lost history is sure to hold too
 * @param divergence present once a lost commit has been proved, which stops the replica
 * @param riskyViewStarts the latest committed view starts that may have dropped a committed entry
 */
public record Provenance(
    boolean copy,
    long restoreView,
    long restoreMillis,
    EntryId restoredLog,
    EntryId commonEntry,
    @Nullable Divergence divergence,
    List<ViewStart> riskyViewStarts) {
  public static final Provenance ORIGINAL =
      new Provenance(false, 0, 0, EntryId.NONE, EntryId.NONE, null, List.of());

  private static final int COPY = 1;
  private static final int NAMES_RESTORED_LOG = 2;
  private static final int NAMES_COMMON_ENTRY = 4;
  private static final int NAMES_TIME = 8;

  /** Where a view began in the log. */
  public record ViewStart(long op, long view) {}

  public Provenance asCopy() {
    return new Provenance(true, 0, 0, EntryId.NONE, EntryId.NONE, divergence, riskyViewStarts);
  }

  /** The replica votes again, and the next view that it helps to start follows a restore. */
  public Provenance restoredAt(long view, long wallMillis, EntryId lastEntry, EntryId common) {
    return new Provenance(false, view, wallMillis, lastEntry, common, null, riskyViewStarts);
  }

  /** A primary has caught the replica up, so nothing about its files is in question any more. */
  public Provenance caughtUp() {
    return new Provenance(false, 0, 0, EntryId.NONE, EntryId.NONE, null, riskyViewStarts);
  }

  public Provenance stoppedBy(Divergence proof) {
    return new Provenance(copy, 0, 0, EntryId.NONE, EntryId.NONE, proof, riskyViewStarts);
  }

  public Provenance with(List<ViewStart> viewStarts) {
    return new Provenance(
        copy, restoreView, restoreMillis, restoredLog, commonEntry, divergence, viewStarts);
  }

  public void writeTo(ByteWriter out) {
    int flags = copy ? COPY : 0;
    flags |= restoredLog.equals(EntryId.NONE) ? 0 : NAMES_RESTORED_LOG;
    flags |= commonEntry.equals(EntryId.NONE) ? 0 : NAMES_COMMON_ENTRY;
    flags |= restoreMillis == 0 ? 0 : NAMES_TIME;
    out.int8(flags).varint(restoreView);
    if (restoreMillis != 0) {
      out.varint(restoreMillis);
    }
    for (EntryId named : List.of(restoredLog, commonEntry)) {
      if (!named.equals(EntryId.NONE)) {
        out.varint(named.view()).varint(named.op());
      }
    }
    out.bool(divergence != null);
    if (divergence != null) {
      divergence.writeTo(out);
    }
    out.list(riskyViewStarts, (start, item) -> item.varint(start.op()).varint(start.view()));
  }

  public static Provenance readFrom(ByteReader in) {
    int flags = in.int8();
    return new Provenance(
        (flags & COPY) != 0,
        in.varint(),
        (flags & NAMES_TIME) == 0 ? 0 : in.varint(),
        (flags & NAMES_RESTORED_LOG) == 0 ? EntryId.NONE : new EntryId(in.varint(), in.varint()),
        (flags & NAMES_COMMON_ENTRY) == 0 ? EntryId.NONE : new EntryId(in.varint(), in.varint()),
        in.bool() ? Divergence.readFrom(in) : null,
        in.list(item -> new ViewStart(item.varint(), item.varint())));
  }
}
