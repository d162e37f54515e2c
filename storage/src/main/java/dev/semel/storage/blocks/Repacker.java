package dev.semel.storage.blocks;

import dev.semel.base.Digests;
import dev.semel.rows.Block;
import dev.semel.rows.BlockCompressor;
import dev.semel.rows.BlockWriter;
import dev.semel.storage.blockfile.BlockFile;
import dev.semel.storage.blockfile.BlockFolder;
import dev.semel.storage.blockfile.IndexedFile;
import dev.semel.storage.blockfile.OpenIndex;
import dev.semel.storage.blockfile.ShortHash;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites a full file that is mostly old versions of its rows, as when one record is rewritten all
 * the time. This is the only case in which a backup opens more than a few blocks. Both the choice
 * and the result depend on the file's frames alone, so replicas still have equal files.
 */
final class Repacker {
  private static final int SAMPLES = 8;

  /** Rewriting the live rest then costs at most half as much as writing the old versions did. */
  private static final double LEAST_DEAD_SHARE = 2.0 / 3;

  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record Version(byte[] key, byte @Nullable [] value) {}

  private final BlockFolder folder;
  private final IndexedFile full;
  private final int[] offsets;
  private final BlockSearch search;

  /** The file must be open, with all its frames written. */
  Repacker(BlockFolder folder, IndexedFile full) {
    this.full = full;
    offsets = ((OpenIndex) full.index()).blockOffsets();
    this.folder = folder;
    search = new BlockSearch(folder);
  }

  /**
   * Judges by the blocks at a few evenly spaced offsets. A wrong answer costs only space or time.
   */
  boolean isWorthwhile() {
    BlockFile file = full.file();
    double deadShares = 0;
    for (int sample = 0, block = 0; sample < SAMPLES; sample++) {
      long target = (2L * sample + 1) * file.length() / (2 * SAMPLES);
      while (block + 1 < offsets.length && offsets[block + 1] <= target) {
        block++;
      }
      long bytes = 0;
      long deadBytes = 0;
      for (Version version : versionsAt(offsets[block])) {
        long hash = ShortHash.of(file.rowHash().of(version.key));
        int size = 1 + version.key.length + (version.value == null ? 0 : version.value.length);
        bytes += size;
        deadBytes +=
            full.index().lastBefore(hash, file.length(), folder) > offsets[block] ? size : 0;
      }
      deadShares += (double) deadBytes / bytes;
    }
    return deadShares >= LEAST_DEAD_SHARE * SAMPLES;
  }

  /** Copies each key's last change. A tombstone stays, since an earlier file may have the key. */
  void copyTo(Consumer<Block> target) {
    // Keys that compress well can unpack to any size, so each is known by its digest.
    Set<ByteBuffer> copied = new HashSet<>();
    MessageDigest digest = Digests.sha256();
    BlockWriter block = new BlockWriter(full.file().rowHash());
    BlockCompressor compressor = BlockCompressor.PLAIN;
    for (int i = offsets.length - 1; i >= 0; i--) {
      for (Version version : versionsAt(offsets[i]).reversed()) {
        if (copied.add(ByteBuffer.wrap(digest.digest(version.key)))) {
          block.add(version.key, version.value);
        }
      }
      if (block.plain().size() >= (i == 0 ? 1 : BlockWriter.FULL_BYTES)) {
        target.accept(block.seal(0, full.file().bucket(), compressor));
      }
    }
  }

  private List<Version> versionsAt(int offset) {
    List<Version> versions = new ArrayList<>();
    search.open(full, offset).forEach((key, value) -> versions.add(new Version(key, value)));
    return versions;
  }
}
