package dev.semel.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import dev.semel.client.routing.ApiNames;
import dev.semel.format.effect.EffectId;
import dev.semel.http.Headers;
import dev.semel.http.HttpResponse;
import dev.semel.primary.request.GroupReply;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.atomic.AtomicReferenceArray;

/** Writes the engine's replies as HTTP responses. */
final class ReplyJson {
  static final ObjectMapper JSON =
      new ObjectMapper()
          .registerModule(
              new SimpleModule().addSerializer(EffectId.class, ToStringSerializer.instance));

  /** A proxy that cached an answer would serve stale reads. */
  private static final Headers ANSWER =
      Headers.of(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON)
          .add(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
          .shared();

  /**
   * The latest refusals, by their hashes. A node in trouble gives the same few to most of its
   * requests, and must not spend its time on wording them.
   */
  private static final AtomicReferenceArray<Refusal> REFUSALS = new AtomicReferenceArray<>(16);

  private record Refusal(GroupReply.Failure failure, HttpResponse response) {}

  private ReplyJson() {}

  static HttpResponse response(GroupReply reply) {
    return switch (reply) {
      case GroupReply.Done done -> done(done);
      case GroupReply.Effects effects -> ok(effects);
      case GroupReply.BarList bars -> ok(bars);
      case GroupReply.MessageList messages -> ok(messages);
      case GroupReply.TimerList timers -> ok(timers);
      case GroupReply.RecordList records -> RecordJson.list(records);
      case GroupReply.Changes page -> RecordJson.lines(page);
      case GroupReply.OfClaim _ -> throw new IllegalStateException("no route makes a claim");
      case GroupReply.Failure failure -> prepared(failure);
      case GroupReply.NotPrimary _ ->
          Problem.NOT_PRIMARY.response("the request asked not to be forwarded");
    };
  }

  static HttpResponse ok(Object document) {
    return HttpResponse.json(200, bytes(JSON.valueToTree(document)));
  }

  /** Ends with a line break, for the sake of terminals. */
  static byte[] bytes(JsonNode document) {
    return (document + "\n").getBytes(UTF_8);
  }

  /** Reads JSON that a node wrote. */
  static JsonNode read(byte[] json) {
    try {
      return JSON.readTree(json);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static HttpResponse done(GroupReply.Done done) {
    HttpResponse response =
        done.status() == 200
            ? new HttpResponse(done.unsettled() ? 202 : 200, ANSWER, done.answer())
            : HttpResponse.of(done.status(), Problem.CONTENT_TYPE, bytes(refusal(done)))
                .with(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE);
    return done.repeated() ? response.with(ApiNames.REPEATED, ApiNames.TRUE) : response;
  }

  private static HttpResponse prepared(GroupReply.Failure failure) {
    int slot = Math.floorMod(failure.detail().hashCode(), REFUSALS.length());
    Refusal known = REFUSALS.get(slot);
    if (known == null || !known.failure.equals(failure)) {
      Problem problem = Problem.of(failure.problem());
      known = new Refusal(failure, problem.response(failure.detail(), failure.maybeApplied()));
      known.response.headers().shared();
      REFUSALS.set(slot, known);
    }
    return known.response;
  }

  private static ObjectNode refusal(GroupReply.Done done) {
    String detail = read(done.body()).path("detail").asText();
    return Problem.document("refused", "The application refused", done.status(), detail)
        .put("applied", ApiNames.NO)
        .put("group", done.group())
        .put("view", done.view())
        .put("op", done.op());
  }
}
