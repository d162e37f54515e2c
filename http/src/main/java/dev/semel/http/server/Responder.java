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

  /**
   * Counts memory that the request keeps until it is answered, beside its own head and body. Call
   * it on the request's loop. A responder that wraps another must pass it on.
   *
   * @return false if there is no room, in which case the request should get 429
   */
  default boolean hold(int bytes) {
    return true;
  }

  /** The loop on which the request arrived. */
  EventLoop loop();
}
