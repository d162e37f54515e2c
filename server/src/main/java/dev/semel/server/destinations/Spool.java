package dev.semel.server.destinations;

import dev.semel.primary.port.SpoolFile;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** The folder in which outside services' answers wait while memory is short. Thread-safe. */
public final class Spool {
  private final File folder;
  private final AtomicLong lastNumber = new AtomicLong();

  /** What is left of the memory for arriving replies that the folder has no room for. */
  private final AtomicLong overflowRoomBytes;

  /** By the first call the folder must exist, and be this process's alone. */
  public Spool(Path folder) {
    this(folder, Runtime.getRuntime().maxMemory() / 16);
  }

  Spool(Path folder, long overflowBytes) {
    this.folder = folder.toFile();
    this.overflowRoomBytes = new AtomicLong(overflowBytes);
  }

  /** Counts bytes that stay in memory instead, or have left it, and says whether all still fit. */
  boolean countOverflow(long bytes) {
    return overflowRoomBytes.addAndGet(-bytes) >= 0;
  }

  SpoolFile newFile() {
    return new OnDisk(new File(folder, lastNumber.incrementAndGet() + ".answer"));
  }

  /** It keeps no descriptor open, since there may be one for every call in flight. */
  private final class OnDisk implements SpoolFile {
    private final File file;
    private final CRC32C written = new CRC32C();
    private int length;

    OnDisk(File file) {
      this.file = file;
    }

    @Override
    public boolean append(byte[] bytes) {
      if (folder.getUsableSpace() < LEFT_FREE_BYTES) {
        return false;
      }
      try (RandomAccessFile out = new RandomAccessFile(file, "rw")) {
        out.seek(length);
        out.write(bytes);
      } catch (IOException full) {
        if (length == 0) {
          discard();
        }
        return false;
      }
      written.update(bytes);
      length += bytes.length;
      return true;
    }

    @Override
    public byte @Nullable [] take() {
      try (RandomAccessFile in = new RandomAccessFile(file, "r")) {
        byte[] bytes = new byte[length];
        in.readFully(bytes);
        CRC32C read = new CRC32C();
        read.update(bytes);
        return read.getValue() == written.getValue() ? bytes : null;
      } catch (IOException unreadable) {
        return null;
      } finally {
        discard();
      }
    }

    @Override
    public void discard() {
      file.delete(); // If this fails, the node's next start empties the folder.
    }
  }
}
