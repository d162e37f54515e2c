package dev.semel.http;

/**
 * A request with its whole body.
 *
 * @param target the path and query as they travel, still percent-encoded
 */
public record HttpRequest(String method, String target, Headers headers, byte[] body) {
  public static HttpRequest get(String target, Headers headers) {
    return new HttpRequest("GET", target, headers, Body.EMPTY);
  }

  public static HttpRequest post(String target, Headers headers, byte[] body) {
    return new HttpRequest("POST", target, headers, body);
  }

  /** The target without its query. */
  public String path() {
    return pathOf(target);
  }

  public static String pathOf(String target) {
    int mark = target.indexOf('?');
    return mark < 0 ? target : target.substring(0, mark);
  }
}
