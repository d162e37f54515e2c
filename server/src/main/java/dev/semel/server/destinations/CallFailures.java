package dev.semel.server.destinations;

import dev.semel.http.HttpResponse;
import dev.semel.http.client.HttpFailure;
import dev.semel.primary.port.Result;
import io.netty.handler.codec.DateFormatter;
import java.util.Date;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Describes attempts that decided nothing. A description never quotes a reply, since services echo
 * credentials in their errors.
 */
final class CallFailures {
  /** So that one mistaken header cannot hold a destination for days. */
  private static final long MAX_RETRY_AFTER_SECONDS = 3600;

  /** Netty's parser throws on a text that is much longer than a date. */
  private static final int MAX_DATE_LENGTH = 64;

  private static final Pattern SECONDS = Pattern.compile(" *\\+?([0-9]+(\\.[0-9]*)?|\\.[0-9]+) *");

  private CallFailures() {}

  static Result.Failed of(HttpFailure failure) {
    return new Result.Failed(String.valueOf(failure.getMessage()), failure.maybeSent(), 0);
  }

  static Result.Failed of(HttpResponse response) {
    return Result.Failed.ofStatus(response.status(), retryAfterMillis(response));
  }

  /** The exception's message is left out, since it could quote the reply. */
  static Result.Failed unreadable(HttpResponse response, RuntimeException cause) {
    String why = "HTTP " + response.status() + " could not be read: " + cause.getClass().getName();
    return new Result.Failed(why, true, 0);
  }

  /** The header is a date or a number of seconds, which some services give with a fraction. */
  static long retryAfterMillis(HttpResponse response) {
    String value = response.headers().get("retry-after");
    if (value == null) {
      return 0;
    }
    double millis = 0;
    if (SECONDS.matcher(value).matches()) {
      millis = Math.ceil(1000 * Double.parseDouble(value));
    } else {
      // The service's own clock has set the date, and this node's may be wrong.
      millis =
          millisOf(value, 0) - millisOf(response.headers().get("date"), System.currentTimeMillis());
    }
    return Math.clamp((long) millis, 0, TimeUnit.SECONDS.toMillis(MAX_RETRY_AFTER_SECONDS));
  }

  @SuppressWarnings("JavaUtilDate") // What Netty's parser of HTTP dates returns.
  private static long millisOf(@Nullable String text, long otherwise) {
    Date date =
        text == null || text.length() > MAX_DATE_LENGTH ? null : DateFormatter.parseHttpDate(text);
    return date == null ? otherwise : date.getTime();
  }
}
