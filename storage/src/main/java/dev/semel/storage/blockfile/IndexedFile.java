package dev.semel.storage.blockfile;

/** A file that is in use, with the index that suits it. */
public record IndexedFile(BlockFile file, FileIndex index) {
  /** Reads and checks all of an open file, and nothing of a sealed one. */
  public static IndexedFile open(BlockFolder folder, BlockFile file) {
    return new IndexedFile(
        file, file.isSealed() ? new SortedIndex(folder, file) : OpenIndex.of(folder, file));
  }

  /** The offset of the frame with the dictionary for a block, or {@link FileIndex#ABSENT}. */
  public int dictionaryOf(int blockOffset) {
    int found = FileIndex.ABSENT;
    for (int offset : index.dictionaries()) {
      found = offset < blockOffset ? offset : found;
    }
    return found;
  }
}
