package dev.semel.format.page;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.EffectTail;
import dev.semel.rows.Block;
import dev.semel.rows.BlockReader;
import dev.semel.rows.GroupChanges.Repeat;
import dev.semel.rows.RowHash;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The effect rows in the tails of a run of entries, numbered from 0 in the order of the log. Nearly
 * all are closed within seconds, and their tails are never opened.
 */
public final class PackedEffects {
  /** Tails are kept packed only if they take no more than this. */
  private static final int MOST_KEPT_BYTES = 16 << 20;

  /** A tail is compressed against its block's rows, so it cannot be kept without them. */
  private record Tail(Block block, int offset, int length) {
    int bytes() {
      return offset + length - block.payloadOffset();
    }
  }

  private final List<Tail> tails = new ArrayList<>();
  private final IntArrayList firstNumbers = new IntArrayList();
  private int claimed;
  private int added;

  // The tail that was opened last.
  private EffectTail.@Nullable Reader reader;
  private int opened;

  /** Reads what {@link #keep} wrote. The reader must be over {@code bytes}. */
  static PackedEffects readFrom(ByteReader in, byte[] bytes) {
    PackedEffects kept = new PackedEffects();
    for (byte[] dictionary = new byte[0]; in.hasMore(); ) {
      kept.firstNumbers.add(in.varint32());
      dictionary = in.bool() ? in.bytes() : dictionary;
      int length = in.varint32();
      Block block =
          new Block(0, 0, RowHash.UNKEYED, dictionary, bytes, 0, 0, in.skip(length), length);
      length = in.varint32();
      kept.tails.add(new Tail(block, in.skip(length), length));
    }
    return kept;
  }

  /** The number of the row that belongs to the step being read. */
  public int claim() {
    return claimed++;
  }

  /** Reads what follows a block in its entry. */
  public void readTail(Block block, ByteReader in) {
    int length = in.varint32();
    if (length > 0) {
      tails.add(new Tail(block, in.skip(length), length));
      firstNumbers.add(added);
      added += in.varint32();
    }
  }

  public void endEntry() {
    if (added != claimed) {
      throw new ByteReader.Malformed("an entry's steps and tails differ in their effects");
    }
  }

  /** Numbers that ascend are the cheapest to ask for. */
  public EffectRow row(int number) {
    int index = tailOf(number);
    if (reader == null || opened != index) {
      Tail tail = tails.get(index);
      reader =
          new EffectTail.Reader(BlockReader.ofThread().tail(tail.block, tail.offset, tail.length));
      opened = index;
    }
    return reader.read(number - firstNumbers.getInt(index));
  }

  /**
   * Whether these rows should stay in their tails. They should not if those are too large, or if
   * they are most of the tails and earlier effects stay open too. That shows a backlog, which takes
   * a fifth of the space as {@link EffectPage}s. Work that is only late does not, since what was
   * open at the last checkpoint has closed.
   *
   * @param ended how many effects of earlier checkpoints these entries have closed or changed
   * @param wereOpen how many of those there were
   */
  public boolean areWorthKeeping(IntList numbers, long ended, long wereOpen) {
    BitSet kept = tailsOf(numbers);
    boolean isBacklog =
        3 * kept.cardinality() > 2 * tails.size()
            && 2 * ended < numbers.size()
            && 2 * ended <= wereOpen;
    return !isBacklog && bytesOf(kept) <= MOST_KEPT_BYTES;
  }

  /**
   * Returns {@code head} and then the tails that hold these rows, unopened. It adds to {@code
   * repeated} where it has put each one's block.
   */
  @SuppressWarnings("ByteBufferBackingArray") // It allocates the buffer.
  byte[] keep(ByteWriter head, IntList numbers, List<Repeat> repeated) {
    int[] kept = tailsOf(numbers).stream().toArray();
    ByteWriter starts = new ByteWriter();
    int[] startEnds = new int[kept.length];
    int size = head.size();
    byte[] dictionary = new byte[0];
    for (int i = 0; i < kept.length; i++) {
      Block block = tails.get(kept[i]).block;
      boolean isNew = !Arrays.equals(dictionary, block.dictionary());
      dictionary = block.dictionary();
      starts.varint(firstNumbers.getInt(kept[i])).bool(isNew);
      if (isNew) {
        starts.bytes(dictionary);
      }
      startEnds[i] = starts.varint(block.payloadLength()).size();
      size += tails.get(kept[i]).bytes();
    }
    // The value is large, so it is made at its exact size and never copied.
    ByteBuffer out = ByteBuffer.allocate(size + starts.size()).put(head.array(), 0, head.size());
    for (int i = 0, from = 0; i < kept.length; from = startEnds[i++]) {
      Tail tail = tails.get(kept[i]);
      out.put(starts.array(), from, startEnds[i] - from);
      repeated.add(new Repeat(tail.block, out.position()));
      out.put(tail.block.bytes(), tail.block.payloadOffset(), tail.bytes());
    }
    return out.array();
  }

  private BitSet tailsOf(IntList numbers) {
    BitSet indexes = new BitSet();
    numbers.forEach(number -> indexes.set(tailOf(number)));
    return indexes;
  }

  private long bytesOf(BitSet indexes) {
    return indexes.stream().mapToLong(index -> tails.get(index).bytes()).sum();
  }

  private int tailOf(int number) {
    int found = Arrays.binarySearch(firstNumbers.elements(), 0, firstNumbers.size(), number);
    if (found == -1) {
      throw new ByteReader.Malformed("no tail holds effect row " + number);
    }
    return found < 0 ? -found - 2 : found;
  }
}
