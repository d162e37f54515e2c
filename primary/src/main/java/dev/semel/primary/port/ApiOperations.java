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
 * the operation's path.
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
  private static final Pattern FORM_NAME = Pattern.compile("(\\w[\\w.-]*(\\[.*])?)?");

  /** For a service that has no preset, whose operator says that it honours keys. */
  static final ApiOperations ALL_REPEATABLE =
      new ApiOperations("POST", "", matching(List.of("GET|POST|PUT|PATCH|DELETE")));

  /**
   * The calls with one of these methods, whose path ends in these segments, and whose parameters
   * pass these tests. A segment with no names may be any.
   */
  public record Operation(Set<String> methods, List<Set<String>> segments, List<FieldTest> sent) {}

  /**
   * Reads operations such as {@code POST|DELETE /prices|products/*}, or {@code POST
   * /payment_intents !confirm}. Each is its methods, perhaps the end of a path, and then perhaps
   * {@link FieldTest}s of the request.
   */
  public static List<Operation> matching(List<String> listed) {
    return listed.stream().map(ApiOperations::parse).toList();
  }

  private static Operation parse(String text) {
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

    Request(String target, @Nullable Shape shape, byte[] body) {
      this.verb = shape == null || shape.method().isEmpty() ? method : shape.method();
      this.target = target;
      this.body = body;
    }

    boolean isAnyOf(List<Operation> operations) {
      for (Operation operation : operations) {
        if (operation.methods.contains(verb)
            && endsIn(operation.segments)
            && (operation.sent.isEmpty() || FieldTest.allPass(operation.sent, parameters()))) {
          return true;
        }
      }
      return false;
    }

    private boolean endsIn(List<Set<String>> wanted) {
      if (wanted.isEmpty()) {
        return true;
      } else if (segments == null) {
        int query = target.indexOf('?');
        segments = (basePath + (query < 0 ? target : target.substring(0, query))).split("/");
      }
      int at = segments.length - wanted.size();
      for (Set<String> names : wanted) {
        if (at < 0 || !(names.isEmpty() ? !segments[at].isEmpty() : names.contains(segments[at]))) {
          return false;
        }
        at++;
      }
      return true;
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
