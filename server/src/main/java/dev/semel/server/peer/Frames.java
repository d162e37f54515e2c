package dev.semel.server.peer;

import dev.semel.storage.ChecksummedFile;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.List;

/** Cuts a byte stream into frames: the payload's length, its CRC-32C, and the payload. */
final class Frames extends ByteToMessageDecoder {
  private static final int HEADER_BYTES = 8;

  private int maxBytes = Hello.MAX_BYTES;

  static ByteBuf encode(ByteBufAllocator allocator, byte[] payload) {
    return allocator
        .ioBuffer(HEADER_BYTES + payload.length)
        .writeInt(payload.length)
        .writeInt(ChecksummedFile.checksum(payload, 0, payload.length))
        .writeBytes(payload);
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
    byte[] payload = new byte[length];
    in.readBytes(payload);
    if (ChecksummedFile.checksum(payload, 0, payload.length) != expected) {
      throw corrupt(in, "a frame was damaged on its way");
    }
    out.add(payload);
  }

  private static CorruptedFrameException corrupt(ByteBuf in, String why) {
    in.skipBytes(in.readableBytes());
    return new CorruptedFrameException(why);
  }
}
