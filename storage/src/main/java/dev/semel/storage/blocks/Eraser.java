package dev.semel.storage.blocks;

import dev.semel.rows.Block;
import dev.semel.rows.BlockCompressor;
import dev.semel.rows.BlockWriter;
import dev.semel.rows.Change;
import dev.semel.rows.Erasure;
import dev.semel.rows.GroupChanges;
import dev.semel.rows.Row;
import dev.semel.storage.blockfile.BlockFile;
import dev.semel.storage.blockfile.BlockFolder;
import dev.semel.storage.blockfile.FileAppender;
import dev.semel.storage.blockfile.Frame;
import dev.semel.storage.blockfile.FrameCursor;
import dev.semel.storage.blockfile.IndexedFile;
import dev.semel.storage.blockfile.OpenIndex;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Carries out some of one group's {@link Erasure}s. It changes no row's value, and deletes their
 * own rows last, so it can be dropped at any step and begun again.
 */
final class Eraser {
  private static final int MOST_ERASURES = 4096;

  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record Version(byte[] key, byte @Nullable [] value) {}

  private final StoredGroup group;
  private final BlockFolder folder;
  private final PermanentRows permanent;
  private final BlockSearch search;
  private final List<Erasure> erasures;
  private final int generation;
  private final ArrayDeque<BlockFile> unsearched;

  /** The caller holds the group's monitor. */
  Eraser(StoredGroup group, GroupState state, BlockFolder folder, PermanentRows permanent) {
    this.group = group;
    erasures = Erasure.oldestIn(group, MOST_ERASURES);
    this.folder = folder;
    this.permanent = permanent;
    search = new BlockSearch(folder);
    generation = state.generation();
    unsearched = new ArrayDeque<>(state.files());
  }

  /** Cleans one file of blocks, or at last all permanent rows. Returns whether a step is left. */
  boolean step() {
    BlockFile next = unsearched.poll();
    if (next != null) {
      return group.whileStill(state -> state != null && isOwn(state) && clean(state, next));
    }
    if (group.whileStill(state -> state != null && isOwn(state) && dropHotFiles(state))
        && permanent.compact(generation)) {
      List<Change> done =
          erasures.stream().map(it -> new Change(it.rowKey(), null, Row.PERMANENT)).toList();
      var _ = group.whileStill(state -> state != null && isOwn(state) && write(state, done));
    }
    return false;
  }

  /** A snapshot may have replaced the group, with erasures of its own. */
  private boolean isOwn(GroupState state) {
    return state.generation() == generation;
  }

  private boolean dropHotFiles(GroupState state) {
    Row recent = group.get(Row.transientKey());
    return write(
        state,
        recent == null
            ? List.of()
            : List.of(new Change(recent.key(), recent.value(), Row.PERMANENT)));
  }

  /** A write that allows no row log moves all hot rows to the ordered store, if there is room. */
  private boolean write(GroupState state, List<Change> changes) {
    group.write(state.checkpoint(), new GroupChanges(changes, List.of(), 0), 0, 0);
    GroupState after = group.committed();
    return after != null && after.hot().all().isEmpty();
  }

  /** Returns false if the disk lacks the room. A file that has gone since needs nothing. */
  private boolean clean(GroupState state, BlockFile listed) {
    IndexedFile old =
        state.indexedFiles().stream()
            .filter(it -> it.file().id() == listed.id())
            .findAny()
            .orElse(null);
    Map<Integer, Block> cleaned = old == null ? Map.of() : cleanedBlocks(state, old);
    if (old == null || (cleaned.isEmpty() && old.index().dictionaries().length == 0)) {
      return true;
    }
    BlockFile file = old.file();
    if (folder.freeBytes() < 16 * file.bytes()) {
      return false;
    }
    List<IndexedFile> copies = new ArrayList<>();
    FileAppender copy = emptyCopyOf(file);
    for (FrameCursor frames = new FrameCursor(folder, file); frames.hasNext(); ) {
      int offset = frames.offset();
      Frame frame = frames.next();
      if (frame.isDictionary()) {
        continue;
      }
      // Blocks grow when they lose their dictionary.
      if (copy.isFull(FileAppender.MOST_FILE_BYTES, 1)) {
        copies.add(copy.seal());
        copy = emptyCopyOf(file);
      }
      Block block = cleaned.get(offset);
      copy.add(block == null ? withoutDictionary(old, offset, frame) : block);
    }
    copies.add(
        file.isSealed() || copy.isFull(FileAppender.MOST_FILE_BYTES, 1)
            ? copy.seal()
            : copy.finish());
    folder.syncNames();
    group.replaceFile(file, copies);
    return true;
  }

  private FileAppender emptyCopyOf(BlockFile file) {
    return new FileAppender(folder, folder.create(file.bucket(), file.rowHash()), new OpenIndex());
  }

  /** Early releases made dictionaries from samples of any key's rows, so no dictionary may stay. */
  private Block withoutDictionary(IndexedFile file, int offset, Frame frame) {
    byte[] dictionary = file.dictionaryOf(offset, folder);
    if (dictionary.length == 0) {
      return frame.asBlock(file.file(), dictionary);
    }
    BlockWriter block = new BlockWriter(file.file().rowHash());
    search.open(file, offset).forEach(block::add);
    return block.seal(0, file.file().bucket(), BlockCompressor.PLAIN);
  }

  /** By offset, the blocks that hold an old value of one of the families, without those values. */
  private Map<Integer, Block> cleanedBlocks(GroupState state, IndexedFile file) {
    Map<Integer, List<byte[]>> families = new HashMap<>();
    for (Erasure erasure : erasures) {
      for (int offset : BlockSearch.blocksOf(file, erasure.family(), 0)) {
        families.computeIfAbsent(offset, _ -> new ArrayList<>()).add(erasure.family());
      }
    }
    Map<Integer, Block> cleaned = new HashMap<>();
    families.forEach(
        (offset, own) -> cleaned.compute(offset, (_, _) -> cleanedBlock(state, file, offset, own)));
    return cleaned;
  }

  /** An old value is not its key's last change in the bucket, so a tombstone can take its place. */
  private @Nullable Block cleanedBlock(
      GroupState state, IndexedFile file, int offset, List<byte[]> families) {
    List<Version> versions = new ArrayList<>();
    search.open(file, offset).forEach((key, value) -> versions.add(new Version(key, value)));
    BlockWriter block = new BlockWriter(file.file().rowHash());
    boolean changed = false;
    for (Version each : versions) {
      boolean isOld =
          each.value != null
              && families.stream().anyMatch(family -> startsWith(each.key, family))
              && !isLive(each, search.find(state, each.key));
      block.add(each.key, isOld ? null : each.value);
      changed |= isOld;
    }
    return changed ? block.seal(0, file.file().bucket(), BlockCompressor.PLAIN) : null;
  }

  private static boolean isLive(Version version, @Nullable Row present) {
    return present != null && Arrays.equals(present.value(), version.value);
  }

  private static boolean startsWith(byte[] key, byte[] prefix) {
    return Arrays.equals(key, 0, Math.min(key.length, prefix.length), prefix, 0, prefix.length);
  }
}
