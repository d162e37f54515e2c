package dev.semel.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProtocols;
import io.netty.util.concurrent.FastThreadLocal;
import io.netty.util.concurrent.ImmediateExecutor;
import io.netty.util.concurrent.Promise;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.concurrent.Executor;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLEngineResult.Status;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Netty's TLS handler, with a shorter way to the JDK's engine for an established TLS 1.3
 * connection. Netty still does the handshake and the close, and the engine still checks every
 * record. Here it works in one array for each thread, which stays in the processor's cache; on
 * Netty's direct buffers its cipher copies each record piece by piece. See
 * journal/decisions/network/tls-in-one-array.md.
 *
 * <p>Each write makes at least one record, so this suits protocols that gather their own output.
 */
public final class TlsHandler extends SslHandler {

  /** Holds a whole read, after the start of a record that the last read left. */
  private static final int WORKSPACE_BYTES = ThreadBuffer.BYTES * 3 / 2;

  /** A record grows by less than one part in this many when it is full, and by as many bytes. */
  private static final int GROWTH = 256;

  /** No other handler is called while it is in use. */
  private static final FastThreadLocal<ByteBuffer> WORKSPACE =
      new FastThreadLocal<>() {
        @Override
        protected ByteBuffer initialValue() {
          return ByteBuffer.allocate(WORKSPACE_BYTES);
        }
      };

  private final @Nullable String protocol;
  private @Nullable ChannelPromise lastWriteOfNetty;
  private boolean established;
  private boolean closing;

  /** It is pooled, since a busy connection leaves half a record in nearly every read. */
  private ByteBuf unfinishedRecord = Unpooled.EMPTY_BUFFER;

  public TlsHandler(SSLEngine engine, @Nullable String protocol) {
    this(engine, protocol, ImmediateExecutor.INSTANCE);
  }

  /**
   * Takes the shorter way only if the two ends agree on {@code protocol}, or on none if it is null.
   */
  public TlsHandler(SSLEngine engine, @Nullable String protocol, Executor handshakes) {
    super(engine, handshakes);
    this.protocol = protocol;
  }

  /** Whether it has taken the shorter way, on which it keeps none of the buffers that it reads. */
  public boolean isEstablished() {
    return established;
  }

  /** The shorter way begins once Netty holds no bytes of either direction. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    if (established) {

      context.fireChannelReadComplete();
      return;
    }
    super.channelReadComplete(context);
    established =
        handshakeFuture().isSuccess()
            && Objects.equals(applicationProtocol(), protocol)
            && engine().getSession().getProtocol().equals(SslProtocols.TLS_v1_3)
            && actualReadableBytes() == 0
            && (lastWriteOfNetty == null || lastWriteOfNetty.isDone());
  }

  /** The plain text takes the place of the records in their buffer, if that has the room. */
  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
    if (!established) {
      super.channelRead(context, message);
      return;
    }
    ByteBuf in = (ByteBuf) message;
    ByteBuffer records = takeRecords(in);
    ByteBuf out = in.clear();
    if (records.remaining() > in.capacity()) {
      in.release();
      out = context.alloc().heapBuffer(records.remaining());
    }
    SSLEngineResult last;
    try {
      last = decrypt(records, out, context.alloc());
    } catch (SSLException e) {
      throw new DecoderException(e);
    } finally {
      if (out.isReadable()) {
        context.fireChannelRead(out);
      } else {
        out.release();
      }
    }
    if (last.getStatus() == Status.CLOSED) {
      ((Promise<Channel>) sslCloseFuture()).trySuccess(context.channel());
    } else if (last.getHandshakeStatus() == HandshakeStatus.NEED_WRAP) {
      super.flush(context); // The engine owes an answer to a request for new keys.
    }
  }

  private ByteBuffer takeRecords(ByteBuf in) {
    int left = unfinishedRecord.readableBytes();
    int bytes = left + in.readableBytes();
    ByteBuffer records = bytes <= WORKSPACE_BYTES ? WORKSPACE.get() : ByteBuffer.allocate(bytes);
    if (left > 0) {
      unfinishedRecord.readBytes(records.array(), 0, left);
      dropUnfinishedRecord();
    }
    in.readBytes(records.array(), left, in.readableBytes());
    return records.clear().limit(bytes);
  }

  private void dropUnfinishedRecord() {
    unfinishedRecord.release();
    unfinishedRecord = Unpooled.EMPTY_BUFFER;
  }

  @Override
  public void handlerRemoved0(ChannelHandlerContext context) throws Exception {
    dropUnfinishedRecord();
    super.handlerRemoved0(context);
  }

  private SSLEngineResult decrypt(ByteBuffer records, ByteBuf out, ByteBufAllocator allocator)
      throws SSLException {
    ByteBuffer plain = out.internalNioBuffer(0, records.remaining());
    SSLEngineResult result;
    do {
      result = engine().unwrap(records, plain);
      out.writerIndex(out.writerIndex() + result.bytesProduced());
      // The text of any whole record fits, so an overflow also means that one is unfinished.
      if (result.getStatus() == Status.BUFFER_UNDERFLOW
          || result.getStatus() == Status.BUFFER_OVERFLOW) {
        unfinishedRecord = allocator.heapBuffer(records.remaining()).writeBytes(records);
      } else if (result.getStatus() != Status.CLOSED && result.bytesConsumed() == 0) {
        throw new SSLException("cannot read a record: " + result);
      }
    } while (result.getStatus() == Status.OK && records.hasRemaining());
    return result;
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise)
      throws Exception {
    if (!established || closing) {
      lastWriteOfNetty = promise.unvoid();
      super.write(context, message, lastWriteOfNetty);
      return;
    }
    ByteBuf plain = (ByteBuf) message;
    int bytes = plain.readableBytes();
    ByteBuf out = ThreadBuffer.FOR_WRITES.take(context.alloc(), bytes + bytes / GROWTH + GROWTH);
    try {
      encrypt(plain.nioBuffer(), out);
    } catch (SSLException e) {
      out.release();
      promise.tryFailure(e);
      context.close();
      return;
    } finally {
      plain.release();
    }
    context.write(out, promise);
  }

  private void encrypt(ByteBuffer plain, ByteBuf out) throws SSLException {
    ByteBuffer record = WORKSPACE.get();
    while (plain.hasRemaining()) {
      SSLEngineResult result = engine().wrap(plain, record.clear());
      if (result.getStatus() != Status.OK || result.bytesProduced() == 0) {
        throw new SSLException("cannot write a record: " + result);
      }
      out.writeBytes(record.flip());
    }
  }

  @Override
  public void flush(ChannelHandlerContext context) throws Exception {
    if (established && !closing) {
      context.flush();
    } else {
      super.flush(context);
    }
  }

  @Override
  public void close(ChannelHandlerContext context, ChannelPromise promise) throws Exception {
    closing = true;
    super.close(context, promise);
  }
}
