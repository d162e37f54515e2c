package dev.semel.storage.wal;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.storage.ChecksummedFile;
import dev.semel.storage.DamagedDisk;
import dev.semel.storage.NewerFormat;
import java.util.List;

/**
 * The file that lists the log's segments in the order of their use, spare ones last. A segment is
 * listed durably before it is written to, so a missing one is always noticed.
 *
 * @param start the position of the first batch of the first segment
 */
record SegmentIndex(int blockBytes, long start, List<Slot> slots) {
  static final String NAME = "log.index";
  static final String NEXT_NAME = "log.index.next";

  /** It covers the records in the log too. Versions differ only in those. */
  static final int VERSION = 5;

  /** One use of one segment file, which was made with {@code size} bytes. */
  record Slot(long number, long size, long salt) {
    private static final String SUFFIX = ".segment";

    static boolean isSegment(String name) {
      return name.endsWith(SUFFIX);
    }

    String name() {
      return number + SUFFIX;
    }

    void writeTo(ByteWriter out) {
      out.varint(number).varint(size).int64(salt);
    }

    static Slot readFrom(ByteReader in) {
      return new Slot(in.varint(), in.varint(), in.int64());
    }
  }

  byte[] encode() {
    return ChecksummedFile.wrap(
        VERSION, out -> out.varint(blockBytes).varint(start).list(slots, Slot::writeTo));
  }

  static SegmentIndex decode(byte[] file) throws DamagedDisk, NewerFormat {
    return ChecksummedFile.unwrap(
        NAME,
        file,
        VERSION,
        in -> new SegmentIndex(in.varint32(), in.varint(), in.list(Slot::readFrom)));
  }
}
