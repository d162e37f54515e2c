package dev.semel.receiver.http;

import com.fasterxml.jackson.databind.JsonNode;
import dev.semel.receiver.Answer;
import dev.semel.receiver.Call;
import dev.semel.receiver.ClockTime;
import dev.semel.receiver.EffectId;
import dev.semel.receiver.Outcome;
import dev.semel.receiver.Source;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns HTTP requests into authenticated {@link Call}s, and {@link Answer}s into responses. */
public final class FencedHttp {
  /** Finds a request's header by its lower-case name. */
  public interface Headers {
    @Nullable String get(String name);

    /** The same value, which need last only while the request is read, and so needs no copy. */
    default @Nullable CharSequence find(String name) {
      return get(name);
    }
  }

  public static final String EFFECT = "semel-effect";
  public static final String SOURCE = "semel-source";
  public static final String VIEW = "semel-view";
  public static final String STORE = "semel-store";
  public static final String RESULT = "semel-result";
  public static final String CLOCK = "semel-clock";
  public static final String LEASE = "semel-lease";
  public static final String ACKNOWLEDGED = "semel-acknowledged";
  public static final String RESERVATIONS = "semel-reservations";
  public static final String BATCH = "semel-batch";

  public static final String FENCE_PATH = "/semel/v1/fence";
  public static final String TAKEN_PATH = "/semel/v1/taken";
  public static final String CLOSED_PATH = "/semel/v1/closed";
  public static final String BATCH_PATH = "/semel/v1/batch";

  private static final int CONFLICT = 409;
  private static final byte[] NO_BODY = {};

  /** The acceptable values of the authorization header; none if anybody may call. */
  private final List<byte[]> credentials;

  private record Lease(String text, ClockTime end) {}

  /** By group, whose calls repeat a lease until it is renewed. A race only loses an entry. */
  private final @Nullable Lease[] lastLeases = new Lease[1024];

  /** Over HTTP/2, a connection's requests may all show the very same string. */
  private volatile @Nullable String lastAdmitted;

  private FencedHttp(List<byte[]> credentials) {
    this.credentials = credentials;
  }

  /** Admits senders that show one of the bearer tokens. Give two while a token is being changed. */
  public static FencedHttp withTokens(String... tokens) {
    if (tokens.length == 0 || Stream.of(tokens).anyMatch(String::isBlank)) {
      throw new IllegalArgumentException("give at least one token, and no blank one");
    }
    return new FencedHttp(Stream.of(tokens).map(token -> utf8("Bearer " + token.strip())).toList());
  }

  /** Admits everybody. Only for a server that has already authenticated the sender. */
  public static FencedHttp withoutAuthentication() {
    return new FencedHttp(List.of());
  }

  /**
   * Does the work of {@link #read} and {@link #reply}, and also lets the sender batch its control
   * calls. Each call of the request goes to {@code receiver}, with the callback for its answer. A
   * batch is answered as a whole, so no control call may wait for an action. Use it with a {@code
   * Receiver}, and not with a {@code JdbcReceiver}, whose fences do wait.
   */
  public void serve(
      String path,
      Headers headers,
      byte[] body,
      BiConsumer<Call, Consumer<Answer>> receiver,
      Consumer<Reply> send) {
    try {
      if (headers.get(EFFECT) != null || !path.endsWith(BATCH_PATH)) {
        Call call = read(path, headers, body);
        receiver.accept(call, answer -> send.accept(offeringBatches(call, answer)));
        return;
      }
      List<Call> calls = readBatch(headers, body);
      Batch batch = new Batch(calls.size(), send);
      for (int i = 0; i < calls.size(); i++) {
        int index = i;
        receiver.accept(calls.get(i), answer -> batch.put(index, reply(calls.get(index), answer)));
      }
    } catch (BadRequest e) {
      send.accept(e.reply());
    }
  }

  private List<Call> readBatch(Headers headers, byte[] body) throws BadRequest {
    authenticate(headers);
    List<Call> calls = new ArrayList<>();
    for (JsonNode item : Batch.read(body)) {
      calls.add(
          parse(
              "/semel/v1/" + item.path("call").asText(),
              name -> name.equals(EFFECT) ? null : item.path("headers").path(name).textValue(),
              utf8(item.path("body").asText())));
    }
    return calls;
  }

  private static Reply offeringBatches(Call call, Answer answer) {
    Reply reply = reply(call, answer);
    if (!(answer instanceof Answer.Position)) {
      return reply;
    }
    Map<String, String> headers = new HashMap<>(reply.headers());
    headers.put(BATCH, "1");
    return new Reply(reply.status(), Map.copyOf(headers), reply.body());
  }

  /** Reads a request, whose path may begin with a base of the service's own. */
  public Call read(String path, Headers headers, byte[] body) throws BadRequest {
    authenticate(headers);
    return parse(path, headers, body);
  }

  /** Reads a request that has an {@link #EFFECT} header, and whose body is a part of an array. */
  public Call.Effect readEffect(Headers headers, byte[] bytes, int offset, int length)
      throws BadRequest {
    authenticate(headers);
    return parseEffect(headers, bytes, offset, length);
  }

  private Call.Effect parseEffect(Headers headers, byte[] bytes, int offset, int length)
      throws BadRequest {
    long view = HeaderText.decimal(VIEW, required(headers, VIEW));
    EffectId id = HeaderText.effect(EFFECT, required(headers, EFFECT));
    CharSequence acknowledged = headers.find(ACKNOWLEDGED);
    CharSequence count = headers.find(RESERVATIONS);
    return new Call.Effect(
        id,
        view,
        store(headers),
        Call.Effect.fingerprintOf(bytes, offset, length),
        lease(headers, id.source()),
        acknowledged == null ? 0 : HeaderText.decimal(ACKNOWLEDGED, acknowledged),
        count == null ? Call.Effect.UNCOUNTED : HeaderText.decimal(RESERVATIONS, count));
  }

  private static String store(Headers headers) throws BadRequest {
    return required(headers, STORE).toString();
  }

  private Call parse(String path, Headers headers, byte[] body) throws BadRequest {
    if (headers.find(EFFECT) != null) {
      return parseEffect(headers, body, 0, body.length);
    }
    long view = HeaderText.decimal(VIEW, required(headers, VIEW));
    if (path.endsWith(FENCE_PATH)) {
      return new Call.Fence(source(headers), view, lease(headers, source(headers)));
    }
    if (path.endsWith(TAKEN_PATH)) {
      return ControlBodies.taken(source(headers), view, store(headers), body);
    }
    if (path.endsWith(CLOSED_PATH)) {
      return ControlBodies.closed(
          source(headers), view, store(headers), lease(headers, source(headers)), body);
    }
    throw BadRequest.malformed("no " + EFFECT + " header, and not a control call of version 1");
  }

  /** The response that carries a receiver's answer to a call. */
  public static Reply reply(Call call, Answer answer) {
    if (answer instanceof Answer.Accepted accepted) {
      return outcome(call, "accepted", accepted.outcome());
    }
    if (answer instanceof Answer.Duplicate duplicate) {
      return outcome(call, "duplicate", duplicate.outcome());
    }
    if (answer instanceof Answer.Position position) {
      return json(call, ControlBodies.write(position), position.clock());
    }
    if (answer instanceof Answer.Page page) {
      return json(call, ControlBodies.write(page), null);
    }
    if (answer instanceof Answer.StaleView stale) {
      return refusal(call, "stale-view", VIEW, stale.fence());
    }
    if (answer instanceof Answer.Reserved reserved) {
      return refusal(call, "reserved", RESERVATIONS, reserved.reservations());
    }
    return switch ((Answer.Refusal) answer) {
      case IN_PROGRESS -> refusal(call, "in-progress");
      case CLOSED -> refusal(call, "closed");
      case DIFFERENT_BODY -> refusal(call, "different-body");
      case WRONG_STORE -> refusal(call, "wrong-store");
      case LEASE_EXPIRED -> refusal(call, "lease-expired");
      case RESTORED -> refusal(call, "restored");
      case UNAVAILABLE -> Reply.text(503, "nothing was decided; try again");
    };
  }

  @SuppressWarnings(
      "ReferenceEquality") // Comparing the texts would take a time that tells of them.
  private void authenticate(Headers headers) throws BadRequest {
    if (credentials.isEmpty()) {
      return;
    }
    String shown = headers.get("authorization");
    if (shown != null && shown == lastAdmitted) {
      return;
    }
    for (byte[] credential : credentials) {
      if (shown != null && MessageDigest.isEqual(utf8(shown), credential)) {
        lastAdmitted = shown;
        return;
      }
    }
    throw BadRequest.unauthenticated();
  }

  private static Source source(Headers headers) throws BadRequest {
    return HeaderText.source(SOURCE, required(headers, SOURCE));
  }

  private @Nullable ClockTime lease(Headers headers, Source source) throws BadRequest {
    CharSequence text = headers.find(LEASE);
    if (text == null) {
      return null;
    }
    int slot = source.group() % lastLeases.length;
    Lease last = lastLeases[slot];
    if (last == null || !last.text.contentEquals(text)) {
      String kept = text.toString();
      last = new Lease(kept, HeaderText.time(LEASE, kept));
      lastLeases[slot] = last;
    }
    return last.end;
  }

  private static CharSequence required(Headers headers, String name) throws BadRequest {
    CharSequence value = headers.find(name);
    if (value == null) {
      throw BadRequest.malformed("the " + name + " header is missing");
    }
    return value;
  }

  private static Reply outcome(Call call, String result, Outcome outcome) {
    return new Reply(outcome.status(), Map.of(RESULT, result, EFFECT, echo(call)), outcome.body());
  }

  private static Reply json(Call call, byte[] body, @Nullable ClockTime clock) {
    Map<String, String> headers =
        new HashMap<>(Map.of(RESULT, "ok", SOURCE, echo(call), "content-type", "application/json"));
    if (clock != null) {
      headers.put(CLOCK, clock.toString());
    }
    return new Reply(200, Map.copyOf(headers), body);
  }

  private static Reply refusal(Call call, String result) {
    return new Reply(CONFLICT, Map.of(RESULT, result, echoName(call), echo(call)), NO_BODY);
  }

  private static Reply refusal(Call call, String result, String header, long number) {
    return new Reply(
        CONFLICT,
        Map.of(RESULT, result, echoName(call), echo(call), header, Long.toString(number)),
        NO_BODY);
  }

  private static String echoName(Call call) {
    return call instanceof Call.Effect ? EFFECT : SOURCE;
  }

  private static String echo(Call call) {
    return call instanceof Call.Effect effect ? effect.id().toString() : call.source().toString();
  }

  private static byte[] utf8(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }
}
