package dev.semel.server.destinations;

import dev.semel.http.HttpResponse;
import dev.semel.http.client.ContentCoding;
import dev.semel.http.client.HttpFailure;
import dev.semel.http.client.ResponseHandler;
import dev.semel.primary.port.Result;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Turns the end of one HTTP call into exactly one result, whatever the reply holds. The engine
 * counts a call as in flight until it gets the result, so a lost result would leave the effect open
 * for ever.
 *
 * @param maxBytes the longest that a reply's body may become when it is decoded
 * @param otherwise the same callback as {@code then}; a failure is a result of every type
 */
record HttpAttempt<R>(
    int maxBytes,
    Function<HttpResponse, R> read,
    Consumer<R> then,
    Consumer<? super Result.Failed> otherwise)
    implements ResponseHandler {
  @Override
  public void onResponse(HttpResponse response) {
    R result;
    try {
      result = read.apply(ContentCoding.decode(response, maxBytes));
    } catch (RuntimeException e) {
      otherwise.accept(CallFailures.unreadable(response, e));
      return;
    }
    then.accept(result);
  }

  @Override
  public void onFailure(HttpFailure failure) {
    otherwise.accept(CallFailures.of(failure));
  }
}
