package dev.semel.server.destinations;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.semel.format.Range;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.http.Headers;
import dev.semel.http.HttpResponse;
import dev.semel.primary.port.ReceiverTime;
import dev.semel.primary.port.Result;
import io.netty.util.AsciiString;
import java.io.IOException;
import java.util.List;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The sender's half of docs/fenced-protocol.md: what its requests say and its replies mean. */
final class FencedMessages {
  static final AsciiString EFFECT = AsciiString.cached("semel-effect");
  static final AsciiString SOURCE = AsciiString.cached("semel-source");
  static final AsciiString STORE = AsciiString.cached("semel-store");
  static final AsciiString VIEW = AsciiString.cached("semel-view");
  static final AsciiString LEASE = AsciiString.cached("semel-lease");
  static final AsciiString ACKNOWLEDGED = AsciiString.cached("semel-acknowledged");
  static final AsciiString RESERVATIONS = AsciiString.cached("semel-reservations");

  static final String FENCE_PATH = "/semel/v1/fence";

  private static final String ACCEPTED = "accepted";
  private static final AsciiString RESULT = AsciiString.cached("semel-result");
  private static final AsciiString CLOCK = AsciiString.cached("semel-clock");
  private static final Pattern TIME = Pattern.compile("([A-Za-z0-9_-]{1,32})\\.([0-9]{1,19})");
  private static final long TIME_LIMIT_MILLIS = 1L << 62;
  private static final Pattern STORE_IDENTITY = Pattern.compile("[A-Za-z0-9_-]{1,64}");
  private static final ObjectMapper JSON = new ObjectMapper();

  private FencedMessages() {}

  static String takenRequest(long after, long through, int limit) {
    return "{\"after\":" + after + ",\"through\":" + through + ",\"limit\":" + limit + "}";
  }

  static String lease(ReceiverTime until) {
    return until.clock() + "." + until.millis();
  }

  static String closedRequest(List<Range> ranges, long acceptedAbove) {
    StringJoiner json =
        new StringJoiner(",", "{\"closed\":[", "],\"acceptedAbove\":" + acceptedAbove + "}");
    for (Range range : ranges) {
      json.add("[" + range.first() + "," + range.last() + "]");
    }
    return json.toString();
  }

  static Result.OfSend effectReply(
      HttpResponse response, AsciiString idPrefix, long sequence, long reservationsShown) {
    String result = response.headers().get(RESULT);
    if (result == null || !response.headers().isNumbered(EFFECT, idPrefix, sequence)) {
      return failure("", response);
    }
    return switch (result) {
      case ACCEPTED -> new Result.Accepted(answer(response), false);
      case "duplicate" -> new Result.Accepted(answer(response), true);
      case "in-progress" -> new Result.InProgress();
      case "reserved" -> {
        long count = response.headers().getLong(RESERVATIONS, 0);
        yield count > reservationsShown ? new Result.Reserved(count) : malformed("an effect call");
      }
      case "closed" -> new Result.Closed();
      case "lease-expired" -> new Result.LeaseExpired();
      case "different-body" ->
          new Result.Alarm(
              "the receiver holds another body for effect " + idPrefix + sequence, true);
      default -> failure(result, response);
    };
  }

  /** Whether a reply gives the receiver's first answer to this effect. */
  static boolean isAccepted(Headers fields, AsciiString idPrefix, long sequence) {
    return fields.is(RESULT, ACCEPTED) && fields.isNumbered(EFFECT, idPrefix, sequence);
  }

  /** The reply to {@code fence} or {@code closed}. */
  static Result.OfFence fenceReply(HttpResponse response, String source) {
    String result = result(response.headers(), source);
    if (!result.equals("ok")) {
      return failure(result, response);
    }
    try {
      JsonNode reply = JSON.readTree(response.body());
      String store = reply.path("store").textValue();
      if (store == null || !STORE_IDENTITY.matcher(store).matches()) {
        throw new IOException("a bad store identity");
      }
      long highest = number(reply.path("highest"), 0, Long.MAX_VALUE);
      long reservations =
          reply.hasNonNull("reservations")
              ? number(reply.get("reservations"), 0, Long.MAX_VALUE)
              : 0;
      String clock = response.headers().get(CLOCK);
      return new Result.Fenced(store, highest, reservations, clock == null ? null : time(clock));
    } catch (IOException e) {
      return malformed("fence or closed");
    }
  }

  static Result.OfTaken takenReply(HttpResponse response, String source, long after, long through) {
    String result = result(response.headers(), source);
    if (!result.equals("ok")) {
      return failure(result, response);
    }
    try {
      return TakenPage.read(response.body(), response.truncated(), after, through);
    } catch (IOException | IllegalArgumentException e) {
      return malformed("taken");
    }
  }

  /** A clock that cannot be read is an error, since to ignore it would switch the lease off. */
  private static ReceiverTime time(String clock) throws IOException {
    Matcher parts = TIME.matcher(clock);
    long millis = parts.matches() ? Long.parseUnsignedLong(parts.group(2)) : -1;
    if (millis < 0 || millis >= TIME_LIMIT_MILLIS) {
      throw new IOException("a bad clock");
    }
    return new ReceiverTime(parts.group(1), millis);
  }

  private static ServiceAnswer answer(HttpResponse response) {
    return ServiceAnswer.ofStatus(response.status(), response.body(), response.truncated());
  }

  private static long number(JsonNode node, long least, long most) throws IOException {
    if (!node.isIntegralNumber()
        || !node.canConvertToLong()
        || node.longValue() < least
        || node.longValue() > most) {
      throw new IOException("a number out of range");
    }
    return node.longValue();
  }

  /**
   * The receiver's result, or empty if the reply does not echo the request and so may come from a
   * proxy.
   */
  private static String result(Headers headers, String source) {
    String result = headers.get(RESULT);
    return result != null && source.equals(headers.get(SOURCE)) ? result : "";
  }

  private static Result.Failure failure(String result, HttpResponse response) {
    long fence = response.headers().getLong(VIEW, -1);
    if (result.equals("stale-view") && fence >= 0) {
      return new Result.StaleView(fence);
    }
    if (result.equals("wrong-store")) {
      return Result.Alarm.OTHER_STORE;
    }
    if (result.equals("restored")) {
      return Result.Alarm.RESTORED;
    }
    if (response.status() / 100 == 2) {
      return new Result.Failed(
          "HTTP " + response.status() + " without the headers of the fenced protocol", true, 0);
    }
    return CallFailures.of(response);
  }

  private static Result.Failed malformed(String call) {
    return new Result.Failed("a malformed reply to " + call, true, 0);
  }
}
