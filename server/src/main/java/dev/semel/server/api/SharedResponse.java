package dev.semel.server.api;

import dev.semel.http.HttpResponse;
import dev.semel.http.server.Responder;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Builds a costly response in the background, once for all the requests that came before the work
 * began. A flood of one route thus delays the thread's other work by one response at most.
 */
public final class SharedResponse implements Router.Handler {
  private final Executor background;
  private final Supplier<HttpResponse> builder;
  private List<Responder> waiting = new ArrayList<>();

  public SharedResponse(Executor background, Supplier<HttpResponse> builder) {
    this.background = background;
    this.builder = builder;
  }

  @Override
  public void handle(RouteRequest request, Responder responder) {
    if (join(responder)) {
      background.execute(this::answerAll);
    }
  }

  private void answerAll() {
    List<Responder> all = takeWaiting();
    HttpResponse response = builder.get();
    all.forEach(responder -> responder.respond(response));
  }

  /** Returns whether this request is the first to wait. */
  private synchronized boolean join(Responder responder) {
    waiting.add(responder);
    return waiting.size() == 1;
  }

  private synchronized List<Responder> takeWaiting() {
    List<Responder> all = waiting;
    waiting = new ArrayList<>();
    return all;
  }
}
