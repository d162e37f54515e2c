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
 * @param restoreView 0, or the view that an earlier release's {@code semel recover} was to jump to.
 *     A replica that has not entered that view's epoch is still a copy.
 * @param divergence present once a lost commit has been proved, which stops the replica
 * @param riskyViewStarts the latest committed view starts that may have dropped a committed entry
 */
public record Provenance(
    boolean copy,
    long restoreView,
    @Nullable Divergence divergence,
    List<ViewStart> riskyViewStarts) {
  public static final Provenance ORIGINAL = new Provenance(false, 0, null, List.of());

  private static final int COPY = 1;

  /** The flag of a restore's time, which level 4 stored as one number. */
  private static final int OLD_TIME = 8;

  /** The flags of a restore's entries, which level 4 stored as two numbers each. */
  private static final int OLD_ENTRIES = 2 | 4;

  /** Where a view began in the log. */
  public record ViewStart(long op, long view) {}

  public Provenance asCopy() {
    return new Provenance(true, 0, divergence, riskyViewStarts);
  }

  /** A primary has caught the replica up, so nothing about its files is in question any more. */
  public Provenance caughtUp() {
    return new Provenance(false, 0, null, riskyViewStarts);
  }

  public Provenance stoppedBy(Divergence proof) {
    return new Provenance(copy, 0, proof, riskyViewStarts);
  }

  public Provenance with(List<ViewStart> viewStarts) {
    return new Provenance(copy, restoreView, divergence, viewStarts);
  }

  public void writeTo(ByteWriter out) {
    out.int8(copy ? COPY : 0).varint(restoreView).bool(divergence != null);
    if (divergence != null) {
      divergence.writeTo(out);
    }
    out.list(riskyViewStarts, (start, item) -> item.varint(start.op()).varint(start.view()));
  }

  public static Provenance readFrom(ByteReader in) {
    int flags = in.int8();
    long restoreView = in.varint();
    int unused = Integer.bitCount(flags & OLD_TIME) + 2 * Integer.bitCount(flags & OLD_ENTRIES);
    for (int i = 0; i < unused; i++) {
      in.varint();
    }
    return new Provenance(
        (flags & COPY) != 0,
        restoreView,
        in.bool() ? Divergence.readFrom(in) : null,
        in.list(item -> new ViewStart(item.varint(), item.varint())));
  }
}
