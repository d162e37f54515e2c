package dev.semel.primary.port;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.Intent;
import dev.semel.format.effect.Shape;
import dev.semel.primary.port.ApiOperations.Operation;
import dev.semel.primary.port.ApiOperations.Request;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the responses from one third party's address mean. A wrong "refused" makes an application
 * undo something that happened, and a wrong "retry" repeats it, so all that is unclear is in doubt.
 *
 * <p>The destination's rules on a header or a field are tried first, then its provider's preset,
 * then its bare statuses, and last the preset's fallbacks.
 *
 * @param rules the destination's own
 * @param replays the responses that repeat the verdict on an earlier call with the same key
 * @param preset the provider's rules, of which the first that matches decides
 * @param fallbacks more of them, for responses that a bare status of the destination may decide
 * @param trustsStatus whether no gateway stands before the service, so that a response which
 *     matches no rule means what its status says
 * @param keptHeaders the lower-case names of the headers that an outcome has
 * @param namedFields the fields at the top of a JSON body that any of the rules looks into
 */
public record ReplyRules(
    List<Rule> rules,
    List<Match> replays,
    List<Rule> preset,
    List<Rule> fallbacks,
    ApiOperations operations,
    boolean trustsStatus,
    List<String> keptHeaders,
    Set<String> namedFields) {
  private static final Match USUAL_REPLAY = Match.header("idempotent-replayed", "true");

  /** Leaves every response in doubt. */
  public static final ReplyRules NONE =
      new ReplyRules(
          List.of(),
          List.of(USUAL_REPLAY),
          List.of(),
          List.of(),
          ApiOperations.ALL_REPEATABLE,
          false);

  /** The provider {@code http-status}. */
  public static final ReplyRules HTTP_STATUS =
      new ReplyRules(List.of(), NONE.replays, List.of(), List.of(), NONE.operations, true);

  /** So much of a body is read, since its verdict may lie beyond what an outcome keeps. */
  public static final int MOST_BODY_BYTES = 1 << 20;

  public static final int MOST_KEPT_HEADERS = 4;
  private static final int LONGEST_KEPT_HEADER = 2048;
  private static final int PAYMENT_REQUIRED = 402;
  private static final byte[] NO_BODY = {};

  /** All that the JSON errors of Amazon's API Gateway and of Kong hold. */
  private static final Set<String> GATEWAY_FIELDS = Set.of("message", "requestId", "request_id");

  private static final int SNIFFED_BYTES = 4096;

  /** A byte-order mark, and the zeros of UTF-16, in bytes that were read as Latin-1. */
  private static final Pattern ENCODING =
      Pattern.compile("^(\\xef\\xbb\\xbf|\\xff\\xfe|\\xfe\\xff)|\\x00");

  private static final Pattern PROLOG = Pattern.compile("(?s)<!--.*?-->|<\\?.*?\\?>");
  private static final Pattern PAGE_TAG = Pattern.compile("(?i)<(!doctype\\s+html|html|h1)[\\s>]");

  /** A table of names would keep thousands of the field names that providers send. */
  private static final ObjectReader JSON =
      new ObjectMapper(
              JsonFactory.builder().disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES).build())
          .reader();

  public ReplyRules(
      List<Rule> rules,
      List<Match> replays,
      List<Rule> preset,
      List<Rule> fallbacks,
      ApiOperations operations,
      boolean trustsStatus) {
    this(
        rules,
        replays,
        preset,
        fallbacks,
        operations,
        trustsStatus,
        List.of(),
        Stream.concat(
                Stream.of(rules, preset, fallbacks).flatMap(List::stream).map(Rule::match),
                replays.stream())
            .flatMap(Match::fields)
            .map(JsonPointer::getMatchingProperty)
            .collect(Collectors.toSet()));
  }

  /** What a response says of the attempt that it answers. */
  public enum Meaning {
    DONE,
    /** A final no. */
    REFUSED,
    /** The service has done an action with this identity before. */
    DUPLICATE,
    /** The service certainly did nothing, and may later. */
    RETRY,
    /** It may have acted, and a repeat under the same key would tell. */
    DOUBT,
    /** It may have acted, and a repeat would not tell. */
    UNKNOWN
  }

  /**
   * The responses that {@code match} picks out have this meaning.
   *
   * @param why for an operator, if they leave the call unknown; or empty
   */
  public record Rule(Match match, Meaning meaning, String why) {
    public Rule(Match match, Meaning meaning) {
      this(match, meaning, "");
    }
  }

  /**
   * Picks out responses by status, and by one header or one field of a JSON body.
   *
   * @param statuses empty for any
   * @param header a lower-case name, or null
   * @param field a JSON pointer, or null
   * @param values the header or field must be one of these; if there are none, it need only exist
   * @param with what else must hold of the JSON body
   * @param to the operations whose responses are meant; empty for any
   */
  public record Match(
      Set<Integer> statuses,
      @Nullable String header,
      @Nullable JsonPointer field,
      Set<String> values,
      List<FieldTest> with,
      List<Operation> to) {
    public Match(
        Set<Integer> statuses,
        @Nullable String header,
        @Nullable String field,
        Set<String> values) {
      this(
          statuses,
          header,
          field == null ? null : JsonPointer.compile(field),
          values,
          List.of(),
          List.of());
    }

    public static Match status(Integer... statuses) {
      return new Match(Set.of(statuses), null, null, Set.of());
    }

    public static Match header(String name, String... values) {
      return new Match(Set.of(), name, null, Set.of(values));
    }

    /** Whether it looks at more than the status, and so can tell the service from a gateway. */
    public boolean isSpecific() {
      return header != null || field != null;
    }

    public boolean covers(int status) {
      return statuses.isEmpty() || statuses.contains(status);
    }

    private Stream<JsonPointer> fields() {
      return Stream.concat(Stream.ofNullable(field), with.stream().map(FieldTest::field));
    }

    private boolean isFor(Request request) {
      return to.isEmpty() || request.isAnyOf(to);
    }

    boolean needsField(Request request, int status) {
      return (field != null || !with.isEmpty()) && covers(status) && isFor(request);
    }

    boolean test(Request request, Result.Response response, JsonNode json) {
      return testFirst(response, json) && FieldTest.allPass(with, json) && isFor(request);
    }

    private boolean testFirst(Result.Response response, JsonNode json) {
      if (!covers(response.status())) {
        return false;
      } else if (header != null) {
        String value = response.headers().apply(header);
        return value != null
            && (values.isEmpty() || isListed(value) || items(value).allMatch(this::isListed));
      }
      return field == null || FieldTest.holds(json.at(field), values);
    }

    /** Whether the header has several values, of which only some match. */
    boolean isContradicted(Request request, Result.Response response, JsonNode json) {
      String value =
          header != null && covers(response.status()) ? response.headers().apply(header) : null;
      return value != null
          && items(value).anyMatch(this::isListed)
          && !testFirst(response, json)
          && isFor(request);
    }

    /** A header that is sent twice means the same as one with a comma between the two values. */
    private static Stream<String> items(String headerValue) {
      return Stream.of(headerValue.split(",", -1));
    }

    private boolean isListed(String headerValue) {
      return values.stream().anyMatch(headerValue.strip()::equalsIgnoreCase);
    }
  }

  /**
   * What one response was found to mean.
   *
   * @param fromService whether something in it shows that the service wrote it, and no gateway
   * @param replay whether it holds for every earlier attempt too, as a repeated verdict does
   * @param hasRun whether a preset knows it for the result of running the call, as a card's decline
   *     is. Any other refusal can come from a check that precedes the look-up of the key.
   * @param why that of the rule which decided, or empty
   */
  public record Reading(
      Meaning meaning, boolean fromService, boolean replay, boolean hasRun, String why) {}

  public ReplyRules withRules(List<Rule> others) {
    return new ReplyRules(
        List.copyOf(others), replays, preset, fallbacks, operations, trustsStatus);
  }

  /** The same rules, for a destination with this default method and this path in its URL. */
  public ReplyRules at(String method, String basePath) {
    return new ReplyRules(
        rules, replays, preset, fallbacks, operations.at(method, basePath), trustsStatus);
  }

  public ReplyRules withReplays(List<Match> others) {
    return new ReplyRules(rules, others, preset, fallbacks, operations, trustsStatus);
  }

  /** Call it last, since the other copies keep no headers. */
  public ReplyRules keeping(List<String> names) {
    return new ReplyRules(
        rules, replays, preset, fallbacks, operations, trustsStatus, names, namedFields);
  }

  /** A value that is too long is left out, since a part of it would pass for the whole. */
  public Map<String, String> keptHeadersOf(Result.Response response) {
    if (keptHeaders.isEmpty()) {
      return Map.of();
    }
    Map<String, String> kept = new HashMap<>();
    for (String name : keptHeaders) {
      String value = response.headers().apply(name);
      if (value != null && value.length() <= LONGEST_KEPT_HEADER) {
        kept.put(name, value);
      }
    }
    return Map.copyOf(kept);
  }

  /** Whether the provider would act no second time for a repeat of this call under its key. */
  public boolean allowsRepeat(String path, @Nullable Shape shape) {
    return (shape == null && operations.areAllRepeatable())
        || operations.new Request(path, shape, NO_BODY).isAnyOf(operations.repeatable());
  }

  /** Whether {@link #read} gives {@code DONE}. The row is cold, so it is read only if need be. */
  public boolean isSuccess(EffectRow row, Result.Response response) {
    if (goesByStatus()) {
      return response.status() / 100 == 2 && !isWebPage(response);
    }
    Intent call = row.intent();
    return read(call.path(), row.shapeAsSent(), call.body(), response).meaning() == Meaning.DONE;
  }

  /** Whether a 2xx whose body starts with this byte is a success that needs no header. */
  public boolean ignoresHeadersOfSuccess(byte firstByte) {
    return goesByStatus() && firstByte == '{' && keptHeaders.isEmpty();
  }

  private boolean goesByStatus() {
    return trustsStatus && rules.isEmpty() && preset.isEmpty();
  }

  /** Judges the response to an effect with this path, shape and body. */
  public Reading read(String path, @Nullable Shape shape, byte[] body, Result.Response response) {
    Request request = operations.new Request(path, shape, body);
    int status = response.status();
    JsonNode json = needsJson(request, status) ? parse(response) : MissingNode.getInstance();
    boolean replay = any(replays, match -> match.test(request, response, json));
    if (any(rules, rule -> rule.match().isContradicted(request, response, json))) {
      return new Reading(Meaning.DOUBT, false, replay, false, "");
    }
    Meaning specific = configured(true, request, response, json);
    if (specific != null) {
      return new Reading(specific, true, replay, false, "");
    }
    Rule known = first(preset, request, response, json);
    if (known != null) {
      boolean hasRun = status == PAYMENT_REQUIRED || status / 100 == 2;
      return new Reading(known.meaning(), true, replay, hasRun, known.why());
    }
    Meaning listed = configured(false, request, response, json);
    if (listed == null && !trustsStatus) {
      return byFallback(request, response, json, replay);
    }
    Meaning meaning = listed == null ? byStatus(response, json) : listed;
    boolean isVerdict =
        meaning == Meaning.DONE || meaning == Meaning.REFUSED || meaning == Meaning.DUPLICATE;
    boolean isOverruled = listed == null && hasRule(meaning, request, status);
    boolean isUnreadable = json.isMissingNode() && needsField(request, status);
    if (isVerdict && isUnreadable && (isOverLimit(response) || isOtherFormat(response))) {
      return byFallback(request, response, json, replay);
    }
    if (isVerdict && (isOverruled || isUnreadable || isWebPage(response))) {
      meaning = Meaning.DOUBT;
    }
    // A run of declined cards is ordinary, and must not open the breaker.
    boolean isDecline = status == PAYMENT_REQUIRED && json.isContainerNode();
    return new Reading(meaning, replay || isDecline, replay, false, "");
  }

  private Reading byFallback(
      Request request, Result.Response response, JsonNode json, boolean replay) {
    Rule fallback = first(fallbacks, request, response, json);
    if (fallback != null) {
      return new Reading(fallback.meaning(), true, replay, false, fallback.why());
    }
    return response.status() / 100 == 2 && isOverLimit(response) && !isWebPage(response)
        ? new Reading(Meaning.UNKNOWN, false, replay, false, "it is over 1 MiB, too long to judge")
        : new Reading(Meaning.DOUBT, false, replay, false, "");
  }

  /** Null if no such rule matches. Rules that disagree leave a doubt. */
  private @Nullable Meaning configured(
      boolean specific, Request request, Result.Response response, JsonNode json) {
    Meaning meaning = null;
    for (Rule rule : rules) {
      if (rule.match().isSpecific() == specific && rule.match().test(request, response, json)) {
        meaning = meaning == null || meaning == rule.meaning() ? rule.meaning() : Meaning.DOUBT;
      }
    }
    return meaning;
  }

  /** No rule decides on a body that was damaged on its way, since a repeat may get it whole. */
  private @Nullable Rule first(
      List<Rule> provided, Request request, Result.Response response, JsonNode json) {
    boolean isSound =
        !json.isMissingNode()
            || (response.body().length == 0 && !response.truncated())
            || isOverLimit(response)
            || isOtherFormat(response);
    for (Rule rule : provided) {
      if ((isSound || rule.meaning() == Meaning.DOUBT)
          && rule.match().test(request, response, json)) {
        return rule;
      }
    }
    return null;
  }

  private static boolean isOverLimit(Result.Response response) {
    return response.truncated() && response.body().length >= MOST_BODY_BYTES;
  }

  /** Whether the body is a whole file, such as a PDF, and no start of JSON or gateway's page. */
  private boolean isOtherFormat(Result.Response response) {
    byte[] body = response.body();
    String start = new String(body, 0, Math.min(body.length, SNIFFED_BYTES), ISO_8859_1).strip();
    return !response.truncated()
        && !start.isEmpty()
        && "{[".indexOf(start.charAt(0)) < 0
        && !isWebPage(response);
  }

  /**
   * Whether a rule describes this verdict for this status. If so, a response that does not match
   * the rule is not given that verdict for its status alone.
   */
  private boolean hasRule(Meaning meaning, Request request, int status) {
    return any(
        rules,
        it -> it.meaning() == meaning && it.match().covers(status) && it.match().isFor(request));
  }

  private boolean needsField(Request request, int status) {
    return any(rules, rule -> rule.match().needsField(request, status))
        || any(preset, rule -> rule.match().needsField(request, status));
  }

  /** Nothing looks into the JSON of most successes and server errors. */
  private boolean needsJson(Request request, int status) {
    return status / 100 == 4
        || !preset.isEmpty()
        || needsField(request, status)
        || any(replays, it -> it.needsField(request, status));
  }

  /** Every response comes this way several times, and a stream costs more than the search. */
  private static <T> boolean any(List<T> list, Predicate<T> test) {
    for (T item : list) {
      if (test.test(item)) {
        return true;
      }
    }
    return false;
  }

  private static Meaning byStatus(Result.Response response, JsonNode json) {
    int status = response.status();
    boolean isEmpty = response.body().length == 0 && !response.truncated();
    return switch (status) {
      // A hosting platform sends 402 with a text of its own for a suspended site.
      case PAYMENT_REQUIRED -> json.isContainerNode() || isEmpty ? Meaning.REFUSED : Meaning.DOUBT;
      case 400 -> saysMoreThanAGateway(json) ? Meaning.REFUSED : Meaning.DOUBT;
      // Gateways send 404 and 413 as JSON too, but 422 takes knowledge of the business.
      case 422 -> json.isContainerNode() ? Meaning.REFUSED : Meaning.DOUBT;
      // These turn a request away before it is applied. A firewall can send 403 afterwards.
      case 401, 425, 429 -> Meaning.RETRY;
      default -> status / 100 == 2 ? Meaning.DONE : Meaning.DOUBT;
    };
  }

  private static boolean saysMoreThanAGateway(JsonNode json) {
    return json.isArray()
        || json.propertyStream().anyMatch(field -> !GATEWAY_FIELDS.contains(field.getKey()));
  }

  /**
   * Some services label every body as HTML, and some gateways label no page so. The body's start
   * decides.
   */
  private boolean isWebPage(Result.Response response) {
    byte[] body = response.body();
    if (body.length > 0 && body[0] == '{') {
      return false;
    }
    String start =
        ENCODING
            .matcher(new String(body, 0, Math.min(body.length, SNIFFED_BYTES), ISO_8859_1))
            .replaceAll("")
            .stripLeading();
    String type = response.headers().apply("content-type");
    if (type == null || !type.toLowerCase(Locale.ROOT).contains("html")) {
      return PAGE_TAG.matcher(PROLOG.matcher(start).replaceAll("").stripLeading()).lookingAt();
    }
    return start.startsWith("<")
        || (start.isEmpty() && (response.truncated() || body.length > SNIFFED_BYTES))
        || (PAGE_TAG.matcher(start).find() && parse(response).isMissingNode());
  }

  /** Nearly every response is a success, so of those only the fields that rules name are built. */
  private JsonNode parse(Result.Response response) {
    try (JsonParser in = parserOf(response.body())) {
      JsonNode json =
          in.nextToken() == JsonToken.START_OBJECT && response.status() / 100 == 2
              ? readNamedFields(in)
              : JSON.readTree(in);
      return json == null || in.nextToken() != null ? MissingNode.getInstance() : json;
    } catch (IOException notJson) {
      return MissingNode.getInstance();
    }
  }

  /** With no table of names, Jackson would set up a decoder and its buffers for each body. */
  private static JsonParser parserOf(byte[] body) throws IOException {
    boolean isUtf8Object = body.length > 1 && body[0] == '{' && body[1] != 0;
    return isUtf8Object ? JSON.createParser(new String(body, UTF_8)) : JSON.createParser(body);
  }

  private JsonNode readNamedFields(JsonParser in) throws IOException {
    ObjectNode fields = JsonNodeFactory.instance.objectNode();
    for (String name = in.nextFieldName(); name != null; name = in.nextFieldName()) {
      in.nextToken();
      if (namedFields.contains(name)) {
        fields.set(name, JSON.readTree(in));
      } else {
        in.skipChildren();
      }
    }
    return fields;
  }
}
