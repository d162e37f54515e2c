package dev.semel.peers.aeron;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Shrinks messages for the log, since five copies of it share one disk. A message is its group,
 * then its plain length and a zstd frame, or 0 and its plain bytes. For one thread; a result lasts
 * until the next.
 */
final class Compression {
  private final ZstdCompressCtx compressor = new ZstdCompressCtx().setLevel(1);
  private final ZstdDecompressCtx decompressor = new ZstdDecompressCtx();
  private final ByteWriter message = new ByteWriter();
  private byte[] packed = {};
  private byte[] plain = {};

  DirectBuffer pack(int group, ByteWriter work, boolean compress) {
    message.truncate(0);
    message.int8(group);
    if (compress && work.size() > 0) {
      packed = withRoom(packed, (int) Zstd.compressBound(work.size()));
      int length =
          compressor.compressByteArray(packed, 0, packed.length, work.array(), 0, work.size());
      message.varint(work.size()).raw(packed, 0, length);
    } else {
      message.varint(0).raw(work.array(), 0, work.size());
    }
    return new UnsafeBuffer(message.array(), 0, message.size());
  }

  static int groupOf(DirectBuffer buffer, int offset) {
    return Byte.toUnsignedInt(buffer.getByte(offset));
  }

  ByteReader unpack(DirectBuffer buffer, int offset, int length) {
    packed = withRoom(packed, length);
    buffer.getBytes(offset, packed, 0, length);
    ByteReader in = new ByteReader(packed, 0, length);
    in.int8(); // The group.
    int plainLength = in.varint32();
    if (plainLength == 0) {
      return in;
    }
    plain = withRoom(plain, plainLength);
    decompressor.decompressByteArray(
        plain, 0, plainLength, packed, in.position(), length - in.position());
    return new ByteReader(plain, 0, plainLength);
  }

  private static byte[] withRoom(byte[] bytes, int length) {
    return bytes.length < length ? new byte[2 * length] : bytes;
  }
}
