package dev.semel.server.apps.outbox;

import static java.util.stream.Collectors.joining;

import dev.semel.app.json.MalformedInput;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * The calls that an operator lets the outbox's clients make. A call carries the node's credentials,
 * so without this list a client's token could move money.
 */
final class AllowedCalls {
  /** Some servers decode a slash, or drop a dot or a parameter, before they choose a route. */
  private static final String ANY_SEGMENT = "(?i:(?!\\.|%2e)(?![^/]*%2f)[^/;]+)";

  private final Map<String, Predicate<String>> paths = new TreeMap<>();

  /** Reads a list such as {@code sms, cards/charges}. A name with no path allows every path. */
  AllowedCalls(String list, Set<String> configured) {
    for (String entry : list.split("[,\\s]+", -1)) {
      if (entry.isEmpty()) {
        continue;
      }
      String name = entry.split("/", 2)[0];
      Transact.require(
          configured.contains(name),
          "settings.outbox.destinations lists " + entry + ", but the cluster has " + configured);
      paths.merge(name, matcher(entry.substring(name.length())), Predicate::or);
    }
  }

  Set<String> destinations() {
    return paths.keySet();
  }

  /** A refusal would be stored as the command's answer, and outlast a fix of the cluster file. */
  void check(ChainedCall call) {
    String path = Objects.requireNonNullElse(call.path(), "").split("\\?", 2)[0];
    if (!paths.getOrDefault(call.destination(), _ -> false).test(path.isEmpty() ? "/" : path)) {
      throw new MalformedInput(
          "the outbox may not call "
              + call.destination()
              + path
              + "; list it in settings.outbox.destinations in the cluster file");
    }
  }

  private static Predicate<String> matcher(String path) {
    if (path.isEmpty()) {
      return _ -> true;
    }
    return Pattern.compile(
            Arrays.stream(path.split("/", -1)).map(AllowedCalls::segment).collect(joining("/")))
        .asMatchPredicate();
  }

  private static String segment(String written) {
    if (written.equals("*")) {
      return ANY_SEGMENT;
    }
    Transact.require(
        !written.contains("*") && !written.contains("?"),
        "settings.outbox.destinations has "
            + written
            + " in a path, but a * must be a whole segment, and a path has no query");
    return Pattern.quote(written);
  }
}
