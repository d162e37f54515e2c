package dev.semel.storage;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.zip.CRC32C;

/**
 * The frame of a small file that is replaced whole: a version byte, the contents, and a CRC-32C of
 * both. Every version keeps this frame, so corruption is never mistaken for a newer format.
 */
public final class ChecksummedFile {
  private ChecksummedFile() {}

  public static byte[] wrap(int version, Consumer<ByteWriter> contents) {
    ByteWriter out = new ByteWriter().int8(version);
    contents.accept(out);
    return out.int32(checksum(out.array(), 0, out.size())).toArray();
  }

  /** Reads the contents of a file of this version or an older one. */
  public static <T> T unwrap(String name, byte[] file, int version, Function<ByteReader, T> read)
      throws DamagedDisk, NewerFormat {
    int length = file.length - Integer.BYTES;
    if (length < 1 || ByteBuffer.wrap(file).getInt(length) != checksum(file, 0, length)) {
      throw new DamagedDisk(name + " fails its checksum");
    }
    ByteReader in = new ByteReader(file, 0, length);
    int found = in.int8();
    if (found > version) {
      throw new NewerFormat(name, found, version);
    }
    try {
      return read.apply(in);
    } catch (ByteReader.Malformed malformed) {
      throw new DamagedDisk(name + " is malformed: " + malformed.getMessage(), malformed);
    }
  }

  /** Reads a file with {@link #unwrap}. The result is empty if there is no such file. */
  public static <T> Optional<T> read(Path file, int version, Function<ByteReader, T> read)
      throws DamagedDisk, IOException {
    return Files.exists(file)
        ? Optional.of(unwrap(file.toString(), SyncedReads.readAll(file), version, read))
        : Optional.empty();
  }

  public static int checksum(byte[] array, int offset, int length) {
    CRC32C crc = new CRC32C();
    crc.update(array, offset, length);
    return (int) crc.getValue();
  }
}
