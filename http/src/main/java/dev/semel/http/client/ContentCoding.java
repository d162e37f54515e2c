package dev.semel.http.client;

import static io.netty.handler.codec.http.HttpHeaderNames.CONTENT_ENCODING;
import static io.netty.handler.codec.http.HttpHeaderNames.TRANSFER_ENCODING;

import dev.semel.http.Body;
import dev.semel.http.Headers;
import dev.semel.http.HttpResponse;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.zip.GZIPInputStream;
import java.util.zip.Inflater;
import java.util.zip.InflaterInputStream;

/** Undoes the compression of a response's body. Gateways apply it even when nobody asked. */
public final class ContentCoding {
  private static final int MAX_CODINGS = 3;
  private static final int BUFFER_BYTES = 8192;

  private ContentCoding() {}

  /**
   * The response with its body decoded, and its headers as they came. A body that decodes to more
   * than {@code maxBytes}, or only in part, keeps what was decoded and is flagged as truncated. An
   * unknown coding leaves it empty and flagged.
   */
  public static HttpResponse decode(HttpResponse response, int maxBytes) {
    Headers headers = response.headers();
    if (response.body().length == 0 || !mayBeEncoded(headers)) {
      return response;
    }
    List<String> codings = codings(headers);
    if (codings.size() > MAX_CODINGS) {
      return withBody(response, Body.EMPTY, true);
    }
    HttpResponse decoded = response;
    for (int i = codings.size() - 1; i >= 0; i--) {
      decoded = undo(codings.get(i), decoded, maxBytes);
    }
    return decoded;
  }

  /** If not, a body with these headers is as it was written. */
  public static boolean mayBeEncoded(Headers headers) {
    return headers.contains(CONTENT_ENCODING) || headers.contains(TRANSFER_ENCODING);
  }

  public static boolean isEncoded(HttpResponse response) {
    return !codings(response.headers()).isEmpty();
  }

  /** In the order in which they were applied. */
  private static List<String> codings(Headers headers) {
    List<String> codings = new ArrayList<>();
    for (CharSequence name : List.of(CONTENT_ENCODING, TRANSFER_ENCODING)) {
      for (int i = 0; i < headers.size(); i++) {
        if (headers.name(i).contentEquals(name)) {
          for (String coding : headers.value(i).toString().split(",", -1)) {
            codings.add(coding.strip().toLowerCase(Locale.ROOT));
          }
        }
      }
    }
    codings.removeIf(it -> it.isEmpty() || it.equals("identity") || it.equals("chunked"));
    return codings;
  }

  private static HttpResponse undo(String coding, HttpResponse response, int maxBytes) {
    InputStream encoded = new ByteArrayInputStream(response.body());
    ByteArrayOutputStream decoded = new ByteArrayOutputStream();
    Inflater inflater = new Inflater(!hasZlibHeader(response.body()));
    boolean whole;
    try (InputStream in =
        switch (coding) {
          case "gzip", "x-gzip" -> new GZIPInputStream(encoded);
          case "deflate" -> new InflaterInputStream(encoded, inflater);
          default -> throw new IOException("an unknown coding");
        }) {
      whole = copy(in, decoded, maxBytes) && !inflater.needsDictionary();
    } catch (IOException undecodable) {
      whole = false;
    } finally {
      inflater.end();
    }
    return withBody(response, decoded.toByteArray(), response.truncated() || !whole);
  }

  /** Returns whether everything fitted. What was copied before a failure stays in {@code out}. */
  private static boolean copy(InputStream in, ByteArrayOutputStream out, int maxBytes)
      throws IOException {
    byte[] buffer = new byte[BUFFER_BYTES];
    for (int length = in.read(buffer); length >= 0; length = in.read(buffer)) {
      int room = maxBytes - out.size();
      out.write(buffer, 0, Math.min(length, room));
      if (length > room) {
        return false;
      }
    }
    return true;
  }

  /** Some servers send {@code deflate} without the wrapper of RFC 1950 that it should have. */
  private static boolean hasZlibHeader(byte[] body) {
    return body.length >= 2
        && (body[0] & 0x0f) == 8
        && ((body[0] & 0xff) << 8 | (body[1] & 0xff)) % 31 == 0;
  }

  private static HttpResponse withBody(HttpResponse response, byte[] body, boolean truncated) {
    return new HttpResponse(response.status(), response.headers(), body, truncated);
  }
}
