package dev.semel.http.server;

import dev.semel.http.Body;
import dev.semel.http.Headers;
import dev.semel.http.HttpRequest;
import java.util.Arrays;

/**
 * A request that still lies where it was read. Its headers and bytes are valid only until its
 * handler returns.
 *
 * @param bytes has the body at {@code offset}
 */
public record LentRequest(
    String method, String target, Headers headers, byte[] bytes, int offset, int length) {
  public static LentRequest of(HttpRequest request) {
    byte[] body = request.body();
    return new LentRequest(
        request.method(), request.target(), request.headers(), body, 0, body.length);
  }

  /** The target without its query. */
  public String path() {
    return HttpRequest.pathOf(target);
  }

  /** A copy that stays valid. */
  public HttpRequest keep() {
    byte[] body = length == 0 ? Body.EMPTY : Arrays.copyOfRange(bytes, offset, offset + length);
    return new HttpRequest(method, target, headers.copy(), body);
  }
}
