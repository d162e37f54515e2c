package dev.semel.http.server;

import dev.semel.http.HttpRequest;
import dev.semel.http.HttpResponse;
import java.util.concurrent.RejectedExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Passes requests to a handler and responses back, in the same way for both protocols. */
final class Dispatch {
  private static final Logger LOG = LoggerFactory.getLogger(Dispatch.class);

  private Dispatch() {}

  static void request(HttpHandler handler, HttpRequest request, Responder responder) {
    try {
      handler.handle(request, responder);
    } catch (RuntimeException e) {
      LOG.error("A request's handler failed", e);
      responder.respond(handler.error(500, "the server failed; its log says why"));
    }
  }

  /** The loop's task queue batches these: it is woken only if it sleeps, and writes once a turn. */
  static void responseOnLoop(Responder responder, HttpResponse response) {
    try {
      responder.loop().execute(() -> responder.respond(response));
    } catch (RejectedExecutionException e) {
      LOG.debug("Dropped a response, since its connection's loop has shut down");
    }
  }
}
