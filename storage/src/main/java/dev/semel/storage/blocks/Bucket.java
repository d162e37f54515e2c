package dev.semel.storage.blocks;

import dev.semel.storage.blockfile.IndexedFile;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A group's files for one expiry time. The last block that names a key decides whether the bucket
 * holds it.
 *
 * @param files oldest first; all are sealed but perhaps the last
 * @param keyMaps one for each run of 64 sealed files; null while the group is not mapped
 */
record Bucket(long seconds, List<IndexedFile> files, @Nullable List<KeyMap> keyMaps) {

  /**
   * The last position before {@code limit} whose file may list one of the hashes, as far as memory
   * shows; or -1.
   */
  int lastThatMayName(long[] hashes, int limit) {
    int last = limit - 1;
    while (keyMaps != null && last >= 0 && last < sealedFiles()) {
      int place = last % KeyMap.MOST_FILES;
      long found = 0;
      for (long hash : hashes) {
        found |= keyMaps.get(last / KeyMap.MOST_FILES).filesWith(hash);
      }
      found <<= KeyMap.MOST_FILES - 1 - place;
      if (found != 0) {
        return last - Long.numberOfLeadingZeros(found);
      }
      last -= place + 1;
    }
    return last;
  }

  /** What its key maps take, or would take. */
  long mapBytes() {
    long bytes = 0;
    for (List<IndexedFile> run : runs()) {
      long keys = 0;
      for (IndexedFile each : run) {
        keys += each.file().keys();
      }
      bytes += KeyMap.bytesFor(keys);
    }
    return bytes;
  }

  Bucket unmapped() {
    return new Bucket(seconds, files, null);
  }

  /** Reads the indexes of all sealed files. */
  Bucket mapped() {
    return new Bucket(seconds, List.of(), List.of()).with(files);
  }

  /** The bucket with other files. If it is mapped, this reads the indexes of the new ones. */
  Bucket with(List<IndexedFile> others) {
    Bucket changed = new Bucket(seconds, others, null);
    if (keyMaps == null) {
      return changed;
    }
    List<KeyMap> maps = new ArrayList<>();
    for (List<IndexedFile> run : changed.runs()) {
      maps.add(KeyMap.of(run, maps.size() < keyMaps.size() ? keyMaps.get(maps.size()) : null));
    }
    return new Bucket(seconds, others, List.copyOf(maps));
  }

  private int sealedFiles() {
    return files.size() - (files.getLast().file().isSealed() ? 0 : 1);
  }

  private List<List<IndexedFile>> runs() {
    List<List<IndexedFile>> runs = new ArrayList<>();
    for (int first = 0, sealed = sealedFiles(); first < sealed; first += KeyMap.MOST_FILES) {
      runs.add(files.subList(first, Math.min(first + KeyMap.MOST_FILES, sealed)));
    }
    return runs;
  }
}
