package dev.semel.lab.services;

import dev.semel.http.Headers;
import dev.semel.http.HttpResponse;
import dev.semel.receiver.Outcome;
import dev.semel.receiver.http.FencedHttp;
import dev.semel.receiver.http.Reply;
import io.netty.util.AsciiString;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The receiver's replies as HTTP responses. Header names and results take the form that HTTP/2
 * sends only once a connection.
 */
final class Responses {
  static final HttpResponse UNAVAILABLE = HttpResponse.text(503, "try again\n");

  private static final Map<String, AsciiString> CONSTANTS = new ConcurrentHashMap<>();
  private static final AsciiString RESULT = constant(FencedHttp.RESULT);
  static final AsciiString EFFECT = constant(FencedHttp.EFFECT);
  private static final Headers ACCEPTED = Headers.of(RESULT, constant("accepted")).shared();

  /** Nearly every reply is this one, so those that wait share it. */
  private static final HttpResponse DONE = newAccepted(RequestedAction.DONE);

  private Responses() {}

  /** The reply to a call that was acted on, but for the header that names its effect. */
  static HttpResponse accepted(Outcome outcome) {
    return outcome.equals(RequestedAction.DONE) ? DONE : newAccepted(outcome);
  }

  private static HttpResponse newAccepted(Outcome outcome) {
    return new HttpResponse(outcome.status(), ACCEPTED, outcome.body());
  }

  static HttpResponse of(Reply reply) {
    Headers headers = new Headers();
    reply
        .headers()
        .forEach(
            (name, value) ->
                headers.add(
                    constant(name), name.equals(FencedHttp.RESULT) ? constant(value) : value));
    return new HttpResponse(reply.status(), headers, reply.body());
  }

  private static AsciiString constant(String text) {
    return CONSTANTS.computeIfAbsent(text, AsciiString::cached);
  }
}
