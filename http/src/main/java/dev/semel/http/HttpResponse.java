package dev.semel.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;

/**
 * A response with its body.
 *
 * @param truncated whether the body is incomplete; see {@link ClientOptions#truncateBodies}
 */
public record HttpResponse(int status, Headers headers, byte[] body, boolean truncated) {
  public HttpResponse(int status, Headers headers, byte[] body) {
    this(status, headers, body, false);
  }

  public static HttpResponse json(int status, byte[] body) {
    return of(status, HttpHeaderValues.APPLICATION_JSON, body);
  }

  public static HttpResponse text(int status, String body) {
    return of(status, "text/plain; charset=utf-8", body.getBytes(UTF_8));
  }

  public static HttpResponse of(int status, CharSequence contentType, byte[] body) {
    return new HttpResponse(
        status, new Headers().add(HttpHeaderNames.CONTENT_TYPE, contentType), body);
  }

  /** A copy with one more header field. */
  public HttpResponse with(CharSequence name, CharSequence value) {
    return new HttpResponse(
        status, new Headers().addAll(headers).add(name, value), body, truncated);
  }

  public String bodyText() {
    return new String(body, UTF_8);
  }
}
