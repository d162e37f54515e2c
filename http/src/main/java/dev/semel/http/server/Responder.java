package dev.semel.http.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.semel.http.HttpResponse;
import io.netty.channel.EventLoop;

/** The way back to whoever sent one request. */
public interface Responder {
  /** Answers, from any thread. A second answer, or one to a caller who has left, is dropped. */
  void respond(HttpResponse response);

  /** Answers with one more header, whose value lies in an array that may change after this call. */
  default void respond(
      HttpResponse response, CharSequence name, byte[] bytes, int offset, int length) {
    respond(response.with(name, new String(bytes, offset, length, ISO_8859_1)));
  }

  /** The loop on which the request arrived. */
  EventLoop loop();
}
