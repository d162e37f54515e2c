package dev.semel.format.entry;

import dev.semel.format.RowKey;
import dev.semel.rows.Block;
import dev.semel.rows.BlockReader;
import dev.semel.rows.Change;
import dev.semel.rows.Row;
import dev.semel.rows.RowHash;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What the log above a checkpoint did to applications' rows, for a new primary. Blocks are indexed
 * by the hashes beside them, and one is opened only when a handler asks for a row in it. So a
 * take-over does not unpack the log.
 */
public final class InheritedRows {
  private static final int NONE = -1;

  private final PermanentChanges permanent;
  private final List<Block> blocks;

  /** Newest first. There are two only while the log holds entries of release 1.0.0. */
  private final List<RowHash> rowHashes = new ArrayList<>();

  /** For each hash, a chain of links to the blocks that list it, newest first. */
  private final Long2IntOpenHashMap newestLink = new Long2IntOpenHashMap();

  private final IntArrayList blockOfLink = new IntArrayList();
  private final IntArrayList olderLink = new IntArrayList();
  private int indexed;

  InheritedRows(PermanentChanges permanent, List<Block> blocks) {
    this.permanent = permanent;
    this.blocks = blocks;
    newestLink.defaultReturnValue(NONE);
  }

  /** A row as the log left it, if there is one, and otherwise as the store has it. */
  public static @Nullable Row find(
      byte[] key, @Nullable InheritedRows inherited, Function<byte[], @Nullable Row> store) {
    Change logged = inherited == null ? null : inherited.find(key);
    if (logged == null) {
      return store.apply(key);
    }
    byte[] value = logged.value();
    return value == null ? null : new Row(key, value, logged.bucket());
  }

  /** The key's last change, which may be a delete; null if the store's row is still right. */
  public @Nullable Change find(byte[] key) {
    Change ofPermanent = permanent.find(key);
    if (ofPermanent == null || ofPermanent.value() == null) {
      for (RowHash rowHash : rowHashes) {
        Change ofBlock = findInBlocks(key, newestLink.get(rowHash.of(key)));
        if (ofBlock != null) {
          return ofBlock;
        }
      }
    }
    return ofPermanent;
  }

  /**
   * Shows the changes to the permanent rows under a prefix, in no order. Any thread may call it.
   */
  public void forEachPermanent(byte[] prefix, Consumer<Change> action) {
    permanent.forEach(prefix, action);
  }

  /**
   * Shows the keys of one family's changed rows, in no order and with repeats. Any thread may call
   * it.
   */
  public void forEachKey(byte[] family, Consumer<byte[]> action) {
    permanent.forEach(family, change -> action.accept(change.key()));
    for (Block block : blocks) {
      long hash = block.rowHash().of(family);
      if (IntStream.range(0, block.keyCount())
          .anyMatch(i -> ((block.hash(i) ^ hash) & RowHash.FAMILY_BITS) == 0)) {
        List<RowKey> keys = new ArrayList<>();
        BlockReader.ofThread().open(block).forEach((key, _) -> keys.add(new RowKey(key)));
        keys.stream().filter(key -> key.startsWith(family)).map(RowKey::bytes).forEach(action);
      }
    }
  }

  /** The memory of the permanent rows. The blocks are those that the log holds anyway. */
  public long heapBytes() {
    return permanent.heapBytes();
  }

  void index() {
    int added = blocks.subList(indexed, blocks.size()).stream().mapToInt(Block::keyCount).sum();
    newestLink.ensureCapacity(newestLink.size() + added);
    for (; indexed < blocks.size(); indexed++) {
      Block block = blocks.get(indexed);
      if (rowHashes.isEmpty() || !rowHashes.getFirst().equals(block.rowHash())) {
        rowHashes.addFirst(block.rowHash());
      }
      for (int i = 0; i < block.keyCount(); i++) {
        olderLink.add(newestLink.put(block.hash(i), blockOfLink.size()));
        blockOfLink.add(indexed);
      }
    }
  }

  /**
   * The newest entry that names the key decides. An entry's blocks are in order only within a
   * bucket, so after a tombstone the row may still be in another bucket of that entry.
   */
  @SuppressWarnings("ReferenceEquality")
  private @Nullable Change findInBlocks(byte[] key, int newest) {
    LongSet bucketsLeft = null;
    long tombstoneOp = 0;
    for (int link = newest; link != NONE; link = olderLink.getInt(link)) {
      Block block = blocks.get(blockOfLink.getInt(link));
      if (block.op() < tombstoneOp) {
        break;
      } else if (bucketsLeft != null && bucketsLeft.contains(block.bucket())) {
        continue;
      }
      byte[] value = BlockReader.ofThread().open(block).find(key);
      if (value == BlockReader.TOMBSTONE) {
        bucketsLeft = bucketsLeft == null ? new LongOpenHashSet() : bucketsLeft;
        bucketsLeft.add(block.bucket());
        tombstoneOp = block.op();
      } else if (value != null) {
        return new Change(key, value, block.bucket());
      }
    }
    return bucketsLeft == null ? null : new Change(key, null, Row.PERMANENT);
  }
}
