package dev.semel.primary.port;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.semel.format.effect.Shape;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Tells which operation of a provider's API a call makes. A destination's URL may hold any part of
 * the operation's path, and a proxy's prefix before it.
 *
 * @param method that of a call which sets none
 * @param basePath the path of the destination's URL
 * @param repeatable the operations that take an idempotency key, or only read
 */
public record ApiOperations(String method, String basePath, List<Operation> repeatable) {
  private static final ObjectReader JSON = new ObjectMapper().reader();
  private static final String METHOD = "(GET|POST|PUT|PATCH|DELETE)";
  private static final Pattern LISTED =
      Pattern.compile(METHOD + "(\\|" + METHOD + ")*( (/(\\*|[^/*?{\\s]+))+( [^/\\s]\\S*)*)?");
  private static final Pattern VERSION = Pattern.compile("v[0-9]+");
  private static final Pattern FORM_NAME = Pattern.compile("(\\w[\\w.-]*(\\[.*])?)?");

  /** For a service that has no preset, whose operator says that it honours keys. */
  static final ApiOperations ALL_REPEATABLE =
      new ApiOperations("POST", "", matching(List.of("GET|POST|PUT|PATCH|DELETE")));

  /**
   * The calls with one of these methods, whose path ends in these segments, and whose parameters
   * pass these tests. A segment with no names may be any.
   *
   * @param isWhole whether the segments must be all of the path within the API. Otherwise an ID
   *     that a caller chose, as in {@code /products/tokens}, could pass for another operation.
   */
  public record Operation(
      Set<String> methods, List<Set<String>> segments, boolean isWhole, List<FieldTest> sent) {}

  /**
   * Reads operations such as {@code POST|DELETE /prices|products/*}, or {@code POST
   * /payment_intents !confirm}. Each is its methods, perhaps the end of a path, and then perhaps
   * {@link FieldTest}s of the request.
   */
  public static List<Operation> matching(List<String> listed) {
    return listed.stream().map(text -> parse(text, false)).toList();
  }

  /** As {@link #matching}, but each path is all that follows the API's version. */
  public static List<Operation> matchingWhole(List<String> listed) {
    return listed.stream().map(text -> parse(text, true)).toList();
  }

  private static Operation parse(String text, boolean isWhole) {
    if (!LISTED.matcher(text).matches()) {
      throw new IllegalArgumentException(
          "an operation must look like \"GET\" or \"POST /orders/*/capture\", and not \""
              + text
              + "\"");
    }
    List<String> words = Arrays.asList(text.split(" "));
    return new Operation(
        choices(words.getFirst()),
        words.size() == 1
            ? List.of()
            : Arrays.stream(words.get(1).substring(1).split("/"))
                .map(ApiOperations::choices)
                .toList(),
        isWhole,
        words.stream().skip(2).map(FieldTest::parse).toList());
  }

  private static Set<String> choices(String text) {
    return text.equals("*") ? Set.of() : Set.copyOf(Arrays.asList(text.split("\\|")));
  }

  /** Decodes a form's name or value. A broken escape is an {@link IllegalArgumentException}. */
  private static String unescaped(String text) {
    String[] parts = text.replace('+', ' ').split("%", -1);
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    bytes.writeBytes(parts[0].getBytes(UTF_8));
    for (int i = 1; i < parts.length; i++) {
      if (parts[i].length() < 2) {
        throw new IllegalArgumentException("a % needs two digits");
      }
      bytes.write(HexFormat.fromHexDigits(parts[i], 0, 2));
      bytes.writeBytes(parts[i].substring(2).getBytes(UTF_8));
    }
    return bytes.toString(UTF_8);
  }

  /** Whether a call with the default method may be repeated, whatever its path. */
  @SuppressWarnings("ReferenceEquality") // Only saves time.
  boolean areAllRepeatable() {
    return repeatable == ALL_REPEATABLE.repeatable;
  }

  /** The same API, reached by this default method and below this path. */
  public ApiOperations at(String otherMethod, String otherBasePath) {
    return new ApiOperations(otherMethod, otherBasePath, repeatable);
  }

  /** One call. Its path and its parameters are taken apart only if a rule asks about them. */
  final class Request {
    private final String verb;
    private final String target;
    private final byte[] body;
    private String @Nullable [] segments;
    private @Nullable JsonNode parameters;

    /** A whole operation's path starts at one of these segments, or between them. */
    private int earliestStart;

    private int latestStart;

    Request(String target, @Nullable Shape shape, byte[] body) {
      this.verb = shape == null || shape.method().isEmpty() ? method : shape.method();
      this.target = target;
      this.body = body;
    }

    boolean isAnyOf(List<Operation> operations) {
      for (Operation operation : operations) {
        if (operation.methods.contains(verb)
            && hasPathOf(operation)
            && (operation.sent.isEmpty() || FieldTest.allPass(operation.sent, parameters()))) {
          return true;
        }
      }
      return false;
    }

    private boolean hasPathOf(Operation operation) {
      if (operation.segments.isEmpty()) {
        return true;
      } else if (segments == null) {
        segments = splitPath();
      }
      int at = segments.length - operation.segments.size();
      if (at < 0 || (operation.isWhole && (at < earliestStart || at > latestStart))) {
        return false;
      }
      for (Set<String> names : operation.segments) {
        if (names.isEmpty() ? segments[at].isEmpty() : !names.contains(segments[at])) {
          return false;
        }
        at++;
      }
      return true;
    }

    /**
     * An operation starts after the last version, which the path's last segment never is. If a
     * proxy hides the version, it starts somewhere in the URL, or where the call's own path does.
     */
    private String[] splitPath() {
      int query = target.indexOf('?');
      String own = query < 0 ? target : target.substring(0, query);
      boolean meetAtASlash = basePath.endsWith("/") && own.startsWith("/");
      String[] all = (basePath + (meetAtASlash ? own.substring(1) : own)).split("/");
      for (int i = all.length - 2; i >= 0; i--) {
        if (all[i].startsWith("v") && VERSION.matcher(all[i]).matches()) {
          earliestStart = i + 1;
          latestStart = i + 1;
          return all;
        }
      }
      latestStart = Math.max(1, basePath.split("/").length);
      return all;
    }

    private JsonNode parameters() {
      if (parameters == null) {
        try {
          parameters = readParameters();
        } catch (IOException | IllegalArgumentException unreadable) {
          parameters = MissingNode.getInstance();
        }
      }
      return parameters;
    }

    /** Those of the query, and of a body that is a JSON object or a form. */
    private JsonNode readParameters() throws IOException {
      String text = new String(body, UTF_8).strip();
      ObjectNode all = JsonNodeFactory.instance.objectNode();
      if (text.startsWith("{")) {
        all.setAll((ObjectNode) JSON.readTree(text));
        text = "";
      } else if (text.chars().anyMatch(it -> it < ' ')) {
        return MissingNode.getInstance(); // It may be multipart, which is not read.
      }
      int query = target.indexOf('?');
      // Some servers take a semicolon for a separator too.
      for (String pair :
          (query < 0 ? text : text + "&" + target.substring(query + 1)).split("[&;]", -1)) {
        String[] sides = pair.split("=", 2);
        String name = unescaped(sides[0]);
        if (!FORM_NAME.matcher(name).matches()) {
          return MissingNode.getInstance(); // The provider may see a parameter that this does not.
        } else if (all.has(name)) {
          all.putArray(name); // A repeated parameter is there, and has no one value.
        } else {
          all.put(name, sides.length == 1 ? "" : unescaped(sides[1]));
        }
      }
      return all;
    }
  }
}
