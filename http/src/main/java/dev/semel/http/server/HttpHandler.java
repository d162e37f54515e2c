package dev.semel.http.server;

import dev.semel.http.HttpRequest;
import dev.semel.http.HttpResponse;

/** What a server does with requests. Runs on the connection's event loop, so it must not block. */
@FunctionalInterface
public interface HttpHandler {
  /** Answers now or later through the responder. A handler that throws gives a 500. */
  void handle(HttpRequest request, Responder responder);

  /**
   * Gets in place of {@link #handle} the HTTP/2 requests that come whole. A handler that keeps
   * little of a request saves its copy by reading it here.
   */
  default void handleLent(LentRequest request, Responder responder) {
    handle(request.keep(), responder);
  }

  /**
   * Builds the response to an error that the server raises by itself, such as 413 for a body over
   * the limit. After 500 or 503 the handler may have acted on the request, and otherwise it has
   * not. The server may send one such response many times.
   */
  default HttpResponse error(int status, String detail) {
    return HttpResponse.text(status, detail + "\n");
  }

  /** Hears of each error that the server answers by itself, or in place of the handler's answer. */
  default void onRefused(int status) {}
}
