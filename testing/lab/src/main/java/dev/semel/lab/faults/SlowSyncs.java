package dev.semel.lab.faults;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The slow syncs of the logs of a folder's nodes. Each node appends its own to a file beside its
 * data folder, so they outlast its process.
 */
public final class SlowSyncs {
  /** A sync is slow if it takes this much longer than the least time that every sync is given. */
  static final long EXCESS_MILLIS = 10;

  private static final String SUFFIX = ".syncs";
  private static final int BYTES = 2 * Long.BYTES;

  /** One slow sync. Its end is by the wall clock. */
  public record Sync(long endedMicros, long tookMicros) {}

  private final Path folder;
  private final Map<Path, Long> bytesRead = new HashMap<>();

  public SlowSyncs(Path folder) {
    this.folder = folder;
  }

  /** Makes the file of the node with this data folder if need be, even for an empty list. */
  public static void append(Path data, List<Sync> syncs) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(BYTES * syncs.size());
    syncs.forEach(sync -> bytes.putLong(sync.endedMicros).putLong(sync.tookMicros));
    Path file = data.resolveSibling(data.getFileName() + SUFFIX);
    Files.write(file, bytes.array(), StandardOpenOption.CREATE, StandardOpenOption.APPEND);
  }

  /** Those that any node has appended since the last call. */
  public List<Sync> readNew() throws IOException {
    List<Sync> syncs = new ArrayList<>();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, "*" + SUFFIX)) {
      for (Path file : files) {
        try (InputStream in = Files.newInputStream(file)) {
          in.skipNBytes(bytesRead.getOrDefault(file, 0L));
          ByteBuffer bytes = ByteBuffer.wrap(in.readAllBytes());
          while (bytes.remaining() >= BYTES) {
            syncs.add(new Sync(bytes.getLong(), bytes.getLong()));
          }
          bytesRead.merge(file, (long) bytes.position(), Long::sum);
        }
      }
    }
    return syncs;
  }

  /** Whether {@link #readNew} has found a node that reports its syncs. */
  public boolean areReported() {
    return !bytesRead.isEmpty();
  }
}
