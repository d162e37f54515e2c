package dev.semel.host.disk;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.vsr.log.Entry;
import dev.semel.vsr.log.Members;
import dev.semel.vsr.log.Provenance;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** One record in the shared log. A chunk is a run of them; the log's version covers them too. */
public sealed interface LogRecord {
  /** A group's entry, and how far the group had committed when it was written. */
  record Appended(int group, Entry entry, long commit) implements LogRecord {}

  /**
   * The view that a group's replica has entered.
   *
   * @param commitView that of the entry at {@code commit}, which may have come in a snapshot and so
   *     be in no record
   */
  record Entered(int group, long view, long commit, long commitView) implements LogRecord {}

  /**
   * The replica has given up its copy. This is kept for good: having forgotten its votes, the disk
   * must never act in an epoch before that of {@code members} again.
   */
  record Left(int group, Members members) implements LogRecord {}

  /** How far the disk can be trusted in a group, whether or not it holds a replica of it. */
  record Trust(int group, Provenance provenance) implements LogRecord {}

  /**
   * The disk has found that it is a copy. It forgets the durable positions of other disks, because
   * copies taken at different moments would otherwise each report the others as rolled back, until
   * none was left.
   */
  record Copied() implements LogRecord {}

  /**
   * When an earlier release's {@code semel recover} last let the cluster go on from copies. A node
   * that it left out has an earlier time, and holds writes that the others gave up.
   */
  record Restored(long wallMillis) implements LogRecord {}

  /** The latest known durable positions of other disks. */
  record PeerPositions(List<DurablePosition> positions) implements LogRecord {}

  /**
   * Checked offsets, which {@link PositionRecorder} explains.
   *
   * @param own this disk's, by the node that checked it
   * @param peers the latest that other disks have sent to this one
   */
  record CheckedOffsets(Map<Integer, Long> own, List<DurablePosition> peers) implements LogRecord {}

  /**
   * The identity of this disk and of its current boot.
   *
   * @param endedBoots where each earlier boot ended, oldest first
   */
  record Identity(int node, long disk, long boot, List<DurablePosition> endedBoots)
      implements LogRecord {
    /**
     * How many earlier boots are remembered once every peer has checked the disk. Until then all
     * are, because a peer that has been away may know only the oldest.
     */
    private static final int REMEMBERED_BOOTS = 1000;

    /** The identity for the next boot, given where the log ends. */
    public Identity reboot(long nextBoot, long end) {
      List<DurablePosition> ended = new ArrayList<>(endedBoots);
      ended.add(new DurablePosition(disk, boot, end));
      return new Identity(node, disk, nextBoot, List.copyOf(ended));
    }

    public Identity withoutOldBoots() {
      int first = Math.max(0, endedBoots.size() - REMEMBERED_BOOTS);
      return new Identity(node, disk, boot, endedBoots.subList(first, endedBoots.size()));
    }

    /**
     * Whether this disk holds all that it had written when it sent {@code position}, as far as its
     * earlier boots go. Only the log knows how far the present one has got.
     */
    public boolean covers(DurablePosition position) {
      // A node of feature level 2 remembers even a position whose offset was withheld.
      return position.offset() == 0
          || position.boot() == boot
          // Offsets rise from boot to boot, so this one is of a boot that was checked and
          // forgotten.
          || (endedBoots.size() >= REMEMBERED_BOOTS
              && position.offset() <= endedBoots.getFirst().offset())
          || endedBoots.stream()
              .anyMatch(end -> end.boot() == position.boot() && end.offset() >= position.offset());
    }
  }

  default void writeTo(ByteWriter out) {
    switch (this) {
      case Appended r -> r.entry().writeTo(out.int8(0).varint(r.group()).varint(r.commit()));
      case Entered r ->
          out.int8(1).varint(r.group()).varint(r.view()).varint(r.commit()).varint(r.commitView());
      case Left r -> r.members().writeTo(out.int8(2).varint(r.group()));
      case PeerPositions r -> out.int8(3).list(r.positions(), DurablePosition::writeTo);
      case Trust r -> r.provenance().writeTo(out.int8(5).varint(r.group()));
      case Copied _ -> out.int8(6);
      case Restored r -> out.int8(7).varint(r.wallMillis());
      case CheckedOffsets r ->
          out.int8(8)
              .list(
                  List.copyOf(r.own().entrySet()),
                  (own, item) -> item.varint(own.getKey()).varint(own.getValue()))
              .list(r.peers(), DurablePosition::writeTo);
      case Identity r ->
          out.int8(4)
              .varint(r.node())
              .int64(r.disk())
              .int64(r.boot())
              .list(r.endedBoots(), DurablePosition::writeTo);
    }
  }

  static LogRecord readFrom(ByteReader in) {
    int tag = in.int8();
    return switch (tag) {
      case 0 -> {
        int group = in.varint32();
        long commit = in.varint();
        yield new Appended(group, Entry.readFrom(in), commit);
      }
      case 1 -> new Entered(in.varint32(), in.varint(), in.varint(), in.varint());
      case 2 -> new Left(in.varint32(), Members.readFrom(in));
      case 3 -> new PeerPositions(in.list(DurablePosition::readFrom));
      case 4 ->
          new Identity(in.varint32(), in.int64(), in.int64(), in.list(DurablePosition::readFrom));
      case 5 -> new Trust(in.varint32(), Provenance.readFrom(in));
      case 6 -> new Copied();
      case 7 -> new Restored(in.varint());
      case 8 -> {
        Map<Integer, Long> own = new TreeMap<>();
        in.list(item -> Map.entry(item.varint32(), item.varint()))
            .forEach(entry -> own.put(entry.getKey(), entry.getValue()));
        yield new CheckedOffsets(own, in.list(DurablePosition::readFrom));
      }
      default -> throw new ByteReader.Malformed("unknown log record " + tag);
    };
  }
}
