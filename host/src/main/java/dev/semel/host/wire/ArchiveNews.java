package dev.semel.host.wire;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import java.util.List;

/**
 * What a node that has an archive tells its peers a few times a second. A backup thereby knows
 * which entries to keep, and where to go on if it takes over.
 *
 * @param archive the archive's fingerprint
 */
public record ArchiveNews(long archive, List<Reached> groups) {
  /** The archive restores a group through an op, at which its log has this hash. */
  public record Reached(int group, long op, long hash) {}

  public void writeTo(ByteWriter out) {
    out.int64(archive)
        .list(groups, (it, item) -> item.varint(it.group()).varint(it.op()).int64(it.hash()));
  }

  public static ArchiveNews readFrom(ByteReader in) {
    return new ArchiveNews(
        in.int64(), in.list(item -> new Reached(item.varint32(), item.varint(), item.int64())));
  }
}
