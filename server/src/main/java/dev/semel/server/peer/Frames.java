package dev.semel.server.peer;

import dev.semel.storage.ChecksummedFile;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.Arrays;
import java.util.List;

/** Cuts a byte stream into frames: the payload's length, its CRC-32C, and the payload. */
final class Frames extends ByteToMessageDecoder {
  private static final int HEADER_BYTES = 8;

  /** A larger frame gets an array of its own, so that no connection keeps a huge one. */
  private static final int MOST_REUSED_BYTES = 1 << 20;

  /** A frame's payload. Its array is used again for the next frame. */
  static final class Payload {
    final byte[] array;
    final int length;

    Payload(byte[] array, int length) {
      this.array = array;
      this.length = length;
    }

    byte[] copy() {
      return Arrays.copyOf(array, length);
    }
  }

  private int maxBytes = Hello.MAX_BYTES;
  private byte[] reused = new byte[0];

  static ByteBuf encode(ByteBufAllocator allocator, byte[] payload) {
    return encode(allocator, payload, payload.length);
  }

  static ByteBuf encode(ByteBufAllocator allocator, byte[] payload, int length) {
    return allocator
        .ioBuffer(HEADER_BYTES + length)
        .writeInt(length)
        .writeInt(ChecksummedFile.checksum(payload, 0, length))
        .writeBytes(payload, 0, length);
  }

  void allow(int frameBytes) {
    maxBytes = frameBytes;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
    if (in.readableBytes() < HEADER_BYTES) {
      return;
    }
    int length = in.getInt(in.readerIndex());
    if (length < 0 || length > maxBytes) {
      throw corrupt(in, "what arrived is not a frame; do both ends agree on whether to use TLS?");
    }
    if (in.readableBytes() < HEADER_BYTES + length) {
      return;
    }
    int expected = in.skipBytes(Integer.BYTES).readInt();
    byte[] payload = length <= reused.length ? reused : new byte[length];
    reused = length <= MOST_REUSED_BYTES ? payload : reused;
    in.readBytes(payload, 0, length);
    if (ChecksummedFile.checksum(payload, 0, length) != expected) {
      throw corrupt(in, "a frame was damaged on its way");
    }
    out.add(new Payload(payload, length));
  }

  private static CorruptedFrameException corrupt(ByteBuf in, String why) {
    in.skipBytes(in.readableBytes());
    return new CorruptedFrameException(why);
  }
}
