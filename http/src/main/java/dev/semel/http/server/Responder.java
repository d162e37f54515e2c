package dev.semel.http.server;

import dev.semel.http.HttpResponse;
import dev.semel.http.LentText;
import io.netty.channel.EventLoop;

/** The way back to whoever sent one request. */
public interface Responder {
  /** Answers, from any thread. A second answer, or one to a caller who has left, is dropped. */
  void respond(HttpResponse response);

  /** Answers with one more header. */
  default void respond(HttpResponse response, CharSequence name, LentText value) {
    respond(response.with(name, value.toString()));
  }

  /** The loop on which the request arrived. */
  EventLoop loop();
}
