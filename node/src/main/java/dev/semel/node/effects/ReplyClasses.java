package dev.semel.node.effects;

import dev.semel.engine.port.Answer;
import dev.semel.engine.port.Result;
import dev.semel.http.HttpResponse;
import dev.semel.node.settings.Table;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;

/** What each HTTP status means at one destination. */
final class ReplyClasses {
  static final ReplyClasses USUAL = new ReplyClasses(Map.of());

  /** As much of an answer's body as the fenced protocol allows; the rest is cut off. */
  private static final int MAX_ANSWER_BYTES = 64 << 10;

  private enum Meaning {
    DONE,
    /** A final no. */
    REFUSED,
    /** The service certainly did nothing, and may later. */
    RETRY,
    /** Like a timeout: it may have acted, and a repeat under the same key would tell. */
    DOUBT,
    /** It may have acted, and a repeat would not tell. */
    UNKNOWN
  }

  private final Map<Integer, Meaning> configured;

  private ReplyClasses(Map<Integer, Meaning> configured) {
    this.configured = configured;
  }

  /** Reads lists of statuses, each named for the meaning that replaces their usual one. */
  static ReplyClasses read(Table replies) {
    Map<Integer, Meaning> configured = new HashMap<>();
    for (Meaning meaning : Meaning.values()) {
      String name = meaning.name().toLowerCase(Locale.ROOT);
      for (int status : replies.numbers(name, 200, 599)) {
        if (configured.put(status, meaning) != null) {
          throw replies.bad(name, "lists " + status + ", which already has a meaning");
        }
      }
    }
    return new ReplyClasses(configured);
  }

  Result.OfSend classify(HttpResponse response) {
    int status = response.status();
    return switch (configured.getOrDefault(status, usualMeaning(status))) {
      case DONE -> accepted(true, response);
      case REFUSED -> accepted(false, response);
      case RETRY -> Setbacks.of(response, false);
      case DOUBT -> Setbacks.of(response, true);
      case UNKNOWN -> Setbacks.of(response, true);
    };
  }

  /**
   * Only what every provider agrees on. A wrong "refused" makes an application undo something that
   * happened, and a wrong "retry" repeats it, so all the rest is in doubt: above all 409 and 5xx.
   */
  private static Meaning usualMeaning(int status) {
    return switch (status) {
      case 400, 402, 404, 410, 413, 422 -> Meaning.REFUSED;
      // Bad credentials are the operator's to fix, and no verdict on the effect.
      case 401, 403, 425, 429 -> Meaning.RETRY;
      default -> status / 100 == 2 ? Meaning.DONE : Meaning.DOUBT;
    };
  }

  private static Result.OfSend accepted(boolean succeeded, HttpResponse response) {
    byte[] body = response.body();
    byte[] kept = body.length > MAX_ANSWER_BYTES ? Arrays.copyOf(body, MAX_ANSWER_BYTES) : body;
    return new Result.Accepted(new Answer(succeeded, response.status(), kept), false);
  }
}
