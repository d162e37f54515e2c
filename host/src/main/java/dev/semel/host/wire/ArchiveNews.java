package dev.semel.host.wire;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import java.util.List;

/**
 * What a node that has an archive tells its peers a few times a second. A backup thereby knows
 * which entries to keep, and where to go on if it takes over.
 *
 * @param archive the archive's fingerprint
 * @param token what the sender's process has stored in the archive
 * @param found the peers' tokens that the sender has found there
 */
public record ArchiveNews(long archive, List<Reached> groups, long token, List<Long> found) {
  /**
   * The archive restores a group through an op, at which its log has this hash.
   *
   * @param stream the node whose segment shows that, or {@link #CHECKPOINT}
   * @param object the number of that segment or checkpoint
   */
  public record Reached(int group, long op, long hash, int stream, long object) {
    public static final int CHECKPOINT = 0;
  }

  public void writeTo(ByteWriter out) {
    out.int64(archive)
        .list(
            groups,
            (it, item) ->
                item.varint(it.group())
                    .varint(it.op())
                    .int64(it.hash())
                    .varint(it.stream())
                    .varint(it.object()))
        .int64(token)
        .list(found, (it, item) -> item.int64(it));
  }

  public static ArchiveNews readFrom(ByteReader in) {
    return new ArchiveNews(
        in.int64(),
        in.list(
            item ->
                new Reached(
                    item.varint32(), item.varint(), item.int64(), item.varint32(), item.varint())),
        in.int64(),
        in.list(ByteReader::int64));
  }
}
