package dev.semel.simulator.service;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.semel.primary.port.Result.Response;
import dev.semel.simulator.world.Prng;
import java.util.Arrays;
import java.util.Map;

/** What third parties and their gateways put on the wire. */
final class Responses {
  /** One such answer fills a queue's own memory in the runs that have little. */
  private static final String LONG_RECEIPT = ",\"receipt\":\"" + "x".repeat(30_000) + "\"";

  private Responses() {}

  static Response json(int status, String result, int serial) {
    String receipt = serial % 2 == 0 ? "" : LONG_RECEIPT;
    return of(
        status,
        "application/json",
        "{\"result\":\"" + result + "\",\"id\":" + serial + receipt + "}");
  }

  static Response markedAsReplay(Response first) {
    return new Response(
        first.status(),
        name -> name.equals("idempotent-replayed") ? "true" : first.headers().apply(name),
        first.body(),
        false,
        0);
  }

  static Response cut(Response whole) {
    byte[] half = Arrays.copyOf(whole.body(), whole.body().length / 2);
    return new Response(whole.status(), whole.headers(), half, true, 0);
  }

  static Response page(int status) {
    return of(status, "text/html", "<html><body>" + status + "</body></html>");
  }

  /** A maintenance page, an expired certificate, a missing route, a redirect or a rate limit. */
  static Response fromGateway(Prng prng) {
    return switch (prng.nextInt(3)) {
      case 0 -> page(prng.oneOf(200, 302, 400, 402, 403, 404, 409, 410, 503));
      case 1 -> of(prng.oneOf(400, 401, 402, 404, 405, 410, 413, 422, 429), "text/plain", "no");
      default -> json(prng.oneOf(400, 401, 403, 404, 410, 429), "no route", 0);
    };
  }

  private static Response of(int status, String type, String body) {
    return new Response(status, Map.of("content-type", type)::get, body.getBytes(UTF_8), false, 0);
  }
}
