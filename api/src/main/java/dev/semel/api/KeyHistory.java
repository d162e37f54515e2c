package dev.semel.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Writes a key's history, as one record for each run. */
record KeyHistory(Duration lifetime, Predicate<String> keys, int answerBytes) {
  private static final int LONGEST_TEXT = 200;

  /** In both kinds of line, each item of {@code did} is a code and the names that go with it. */
  record OfCommand(long at, String cause, String ran, String event, List<List<String>> did) {}

  record OfOutcome(
      long at,
      String cause,
      String ran,
      String context,
      int status,
      String answer,
      List<List<String>> did) {}

  /** Of a run that gets several outcomes. The last has what it did. */
  record OfJoin(List<OfOutcome> lines) {}

  void add(Transaction tx, String handler, @Nullable Outcome outcome, List<List<String>> did) {
    long millis = tx.roughNow().toEpochMilli();
    Object line;
    if (outcome == null) {
      String cause = tx.cause().name().toLowerCase(Locale.ROOT);
      line = new OfCommand(millis, cause, handler, tx.eventId().orElse(""), did);
    } else {
      List<Outcome> all = outcome.joined().outcomes();
      List<OfOutcome> lines = new ArrayList<>(all.size());
      for (Outcome each : all) {
        lines.add(lineOf(millis, handler, each, lines.size() + 1 < all.size() ? List.of() : did));
      }
      line = lines.size() == 1 ? lines.get(0) : new OfJoin(lines);
    }
    tx.put(ReservedNames.NEW_LINE, line, lifetime);
  }

  private OfOutcome lineOf(long millis, String handler, Outcome outcome, List<List<String>> did) {
    return new OfOutcome(
        millis,
        outcome.withdrawn() ? "withdrawn" : outcome.succeeded() ? "succeeded" : "refused",
        handler,
        cut((handler.startsWith("~saga-join/") ? JoinedStep.of(outcome) : outcome).context()),
        outcome.status(),
        answerOf(outcome),
        did);
  }

  private String answerOf(Outcome outcome) {
    byte[] body = answerBytes == 0 ? new byte[0] : outcome.body(byte[].class);
    return body.length <= answerBytes
        ? new String(body, UTF_8)
        : new String(body, 0, answerBytes, UTF_8) + "…";
  }

  static String cut(String text) {
    if (text.length() <= LONGEST_TEXT) {
      return text;
    }
    int end = Character.isLowSurrogate(text.charAt(LONGEST_TEXT)) ? LONGEST_TEXT - 1 : LONGEST_TEXT;
    return text.substring(0, end) + "…";
  }
}
