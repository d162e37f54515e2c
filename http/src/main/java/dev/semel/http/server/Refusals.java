package dev.semel.http.server;

import dev.semel.http.Body;
import dev.semel.http.HttpResponse;

/** The responses by which a server enforces its limits. They are built once, to be cheap. */
record Refusals(
    HttpResponse tooLarge,
    HttpResponse headTooLarge,
    HttpResponse tooManyConnections,
    HttpResponse noRoomForRequest,
    HttpResponse stalledRequest,
    HttpResponse noRoomForRead,
    HttpResponse noRoomForResponse) {

  static Refusals of(HttpHandler handler, ServerOptions options) {
    String noRoom = "the server has no memory free for so large an answer on this connection";
    return new Refusals(
        handler.error(413, "the body is over the limit of " + options.maxBodyBytes + " bytes"),
        handler.error(
            431, "the URL or the headers are over the limit of " + Body.MAX_HEAD_BYTES + " bytes"),
        handler.error(
            429, "the server is at its limit of " + options.maxConnections + " connections"),
        handler.error(429, "the server has no memory free for more requests on this connection"),
        handler.error(429, "the request arrived too slowly while the server was short of memory"),
        handler.error(429, noRoom),
        handler.error(503, "the request was handled, but " + noRoom));
  }
}
