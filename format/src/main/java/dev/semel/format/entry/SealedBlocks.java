package dev.semel.format.entry;

import dev.semel.base.ByteWriter;
import dev.semel.rows.BlockCompressor;
import dev.semel.rows.BlockWriter;
import dev.semel.rows.CutBlock;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The finished blocks of the entry that is being written. A hot group has other threads compress
 * its full ones while its handlers go on, which changes no byte of the entry. See
 * journal/decisions/load/compressing-beside-a-hot-group.md.
 */
final class SealedBlocks {
  /** With so many waiting, the other threads are held up, and are given no more. */
  static final int MOST_WAITING = 16;

  /** A block's compressed part, which belongs at this offset of {@link #bytes}. */
  private record Gap(int offset, CutBlock block) {}

  private final ByteWriter bytes = new ByteWriter(4096);
  private final List<Gap> gaps = new ArrayList<>();
  private final AtomicInteger waiting = new AtomicInteger();

  /** Ends a writer's block, and returns where to write what follows its tail. */
  ByteWriter add(
      BlockWriter writer,
      long bucket,
      ByteWriter tail,
      BlockCompressor compressor,
      @Nullable Executor spareCore) {
    if (spareCore == null
        || writer.plain().size() + tail.size() < BlockWriter.FULL_BYTES
        || waiting.get() >= MOST_WAITING) {
      writer.seal(bucket, tail, compressor, bytes);
      return bytes;
    }
    CutBlock block = writer.cut(bucket, tail, compressor, bytes);
    gaps.add(new Gap(bytes.size(), block));
    waiting.incrementAndGet();
    spareCore.execute(
        () -> {
          waiting.decrementAndGet();
          block.help();
        });
    return bytes;
  }

  /** Writes them all, and starts those of the next entry. */
  void moveTo(ByteWriter out) {
    // The other threads begin with the first, so what they have left is taken from the end.
    for (int i = gaps.size() - 1; i >= 0; i--) {
      gaps.get(i).block.compressed();
    }
    int start = 0;
    for (Gap gap : gaps) {
      ByteWriter part = gap.block.compressed();
      out.raw(bytes.array(), start, gap.offset - start).raw(part.array(), 0, part.size());
      start = gap.offset;
    }
    out.raw(bytes.array(), start, bytes.size() - start);
    bytes.truncate(0);
    gaps.clear();
  }
}
