package dev.semel.cli.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.Set;

/** A file that an export adds to. It holds its own cursors, so the two can never disagree. */
public final class ExportFile {
  private static final byte[] FIRST_BYTES = "{\"reset\":true,".getBytes(UTF_8);

  private ExportFile() {}

  /** Locks the file, removes a page that was cut short, and leaves the channel at its end. */
  public static Cursors resume(Path path, FileChannel file) throws IOException {
    if (file.tryLock() == null) {
      throw new IllegalArgumentException("another export is writing to " + path);
    }
    byte[] start = Channels.newInputStream(file).readNBytes(FIRST_BYTES.length);
    if (!Arrays.equals(start, Arrays.copyOf(FIRST_BYTES, start.length))) {
      throw new IllegalArgumentException(
          path + " holds something else than an export; name another file");
    }
    Cursors cursors = Cursors.read(Channels.newInputStream(file.position(0)));
    file.truncate(cursors.length());
    if (cursors.length() > 0) {
      file.write(ByteBuffer.wrap(new byte[] {'\n'}));
    }
    return cursors;
  }

  /** A new file can be read by its owner alone, as a node's data can. */
  public static FileChannel open(Path path) throws IOException {
    return FileChannel.open(
        path,
        Set.of(StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
  }
}
