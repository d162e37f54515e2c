package dev.semel.cli.check;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.semel.http.HttpResponse;
import java.io.IOException;
import java.math.BigInteger;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One request, in words, and its response.
 *
 * @param echoed the header that the response must echo, with the value {@code echo}
 */
record ProbeCall(String request, String echoed, String echo, HttpResponse response) {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final List<String> REFUSALS =
      List.of(
          "wrong-store",
          "stale-view",
          "closed",
          "different-body",
          "in-progress",
          "reserved",
          "lease-expired",
          "restored");
  private static final Pattern CLOCK =
      Pattern.compile("([A-Za-z0-9_-]{1,32})\\.(0|[1-9][0-9]{0,18})");

  /** Empty if the response has none. */
  String result() {
    return Objects.toString(response.headers().get("semel-result"), "");
  }

  /** Requires one of these results, with the echo and status that go with it. */
  ProbeCall expect(String... results) {
    if (!List.of(results).contains(result())) {
      throw violation("should get " + String.join(" or ", results));
    }
    if (!echo.equals(response.headers().get(echoed))) {
      throw violation("should be echoed in " + echoed);
    }
    if (result().equals("ok")) {
      expectStatus(200);
    } else if (REFUSALS.contains(result())) {
      expectStatus(409);
    }
    return this;
  }

  /** Requires a plain HTTP error, which a sender cannot mistake for a decision. */
  void expectRejected(int status) {
    expectStatus(status);
    if (!result().isEmpty()) {
      throw violation("should get no semel-result");
    }
  }

  void expectStale(long fence) {
    if (expect("stale-view").response.headers().getLong("semel-view", -1) != fence) {
      throw violation("should be told the fence, " + fence + ", in semel-view");
    }
  }

  /** The status and body, as they appear in an item of {@code taken}. */
  String outcome() {
    return response.status() + ",\"" + Base64.getEncoder().encodeToString(response.body()) + '"';
  }

  long awaitedCount() {
    return expect("reserved").response.headers().getLong("semel-reservations", -1);
  }

  boolean showsClock() {
    return response.headers().contains("semel-clock");
  }

  Time clock() {
    String shown = Objects.toString(expect("ok").response.headers().get("semel-clock"), "missing");
    Matcher clock = CLOCK.matcher(shown);
    if (!clock.matches() || new BigInteger(clock.group(2)).bitLength() > 62) {
      throw new ProtocolViolation(
          "%s should get semel-clock: <identity>.<milliseconds below 2^62>, but it is %s"
              .formatted(request, shown));
    }
    return new Time(clock.group(1), Long.parseLong(clock.group(2)));
  }

  JsonNode json() {
    try {
      return JSON.readTree(expect("ok").response.body());
    } catch (IOException e) {
      throw violation("should get a JSON body");
    }
  }

  private void expectStatus(int status) {
    if (response.status() != status) {
      throw violation("should get status " + status);
    }
  }

  private ProtocolViolation violation(String expectation) {
    String got = result().isEmpty() ? "no semel-result" : result();
    return new ProtocolViolation(
        "%s %s, but got HTTP %d with %s".formatted(request, expectation, response.status(), got));
  }
}
