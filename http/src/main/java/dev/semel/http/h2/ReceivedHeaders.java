package dev.semel.http.h2;

import dev.semel.http.Body;
import dev.semel.http.Headers;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2HeadersDecoder;
import io.netty.util.AsciiString;
import org.jspecify.annotations.Nullable;

/**
 * The header block that a connection read last. Netty decodes it straight into a flat list: its own
 * hash map, and its checks of each constant field on each arrival, would cost more than the rest of
 * a call.
 */
public final class ReceivedHeaders {
  private static final AsciiString METHOD = Http2Headers.PseudoHeaderName.METHOD.value();
  private static final AsciiString PATH = Http2Headers.PseudoHeaderName.PATH.value();
  private static final AsciiString STATUS = Http2Headers.PseudoHeaderName.STATUS.value();

  /** Without the pseudo-headers. A new list for each block. */
  public Headers fields = new Headers();

  /** The block's size as HPACK counts it, which is about what it takes to hold. */
  public int bytes;

  public @Nullable AsciiString method;
  public @Nullable AsciiString path;
  public @Nullable AsciiString status;

  private final Http2Headers sink =
      new DefaultHttp2Headers(false) {
        @Override
        public Http2Headers add(CharSequence name, CharSequence value) {
          onField((AsciiString) name, (AsciiString) value);
          return this;
        }
      };

  Http2HeadersDecoder decoder() {
    return new DefaultHttp2HeadersDecoder(false, Body.MAX_HEAD_BYTES) {
      @Override
      protected Http2Headers newHeaders() {
        fields = new Headers();
        bytes = 0;
        method = null;
        path = null;
        status = null;
        return sink;
      }
    };
  }

  private void onField(AsciiString name, AsciiString value) {
    bytes += HeaderEncoder.entryBytes(name, value);
    byte[] text = value.array();
    for (int i = value.arrayOffset(); i < value.arrayOffset() + value.length(); i++) {
      if (text[i] == 0 || text[i] == '\r' || text[i] == '\n') {
        // Netty turns this into an error of the one stream.
        throw new IllegalArgumentException("a header has a line break or a NUL");
      }
    }
    if (name.isEmpty() || name.byteAt(0) != ':') {
      fields.add(name, value);
    } else if (Headers.same(name, PATH)) {
      path = value;
    } else if (Headers.same(name, METHOD)) {
      method = value;
    } else if (Headers.same(name, STATUS)) {
      status = value;
    }
  }
}
