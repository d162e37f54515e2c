package dev.semel.server.destinations;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;

import com.fasterxml.jackson.core.JsonPointer;
import dev.semel.primary.port.ApiOperations;
import dev.semel.primary.port.ApiOperations.Operation;
import dev.semel.primary.port.FieldTest;
import dev.semel.primary.port.ReplyRules;
import dev.semel.primary.port.ReplyRules.Match;
import dev.semel.primary.port.ReplyRules.Meaning;
import dev.semel.primary.port.ReplyRules.Rule;
import dev.semel.server.settings.SettingsTable;
import io.netty.handler.codec.http.HttpHeaderValidationUtil;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;

/** Reads the {@code replies} table of a third party, and the rules of a preset. */
final class ReplySettings {
  private static final int LOWEST_STATUS = 200;
  private static final int HIGHEST_STATUS = 599;
  private static final int CONFLICT = 409;
  private static final String KEEP = "keep-headers";

  /** Turns the texts that a rule lists into operations. */
  private interface Paths extends Function<List<String>, List<Operation>> {}

  /** Semel does not know where another service's paths begin, so such a rule gives their ends. */
  private static final Paths OWN = ApiOperations::matching;

  private ReplySettings() {}

  /** Adds a destination's own rules to its provider's. */
  static ReplyRules read(SettingsTable destination, ReplyRules provided) {
    SettingsTable replies = destination.table("replies");
    List<Rule> rules = new ArrayList<>();
    for (Meaning meaning : Meaning.values()) {
      for (Match match : matches(replies, name(meaning), OWN)) {
        for (Rule rule : rulesFor(match, meaning)) {
          check(replies, rule, rules);
          rules.add(rule);
        }
      }
    }
    if (!destination.has("provider")
        && rules.stream().noneMatch(it -> it.meaning() == Meaning.DONE)) {
      throw destination.bad(
          "provider",
          "is missing, and no replies.done says which reply is a success. Set provider to "
              + Preset.NAMES
              + ", or give replies.done and replies.refused. \"http-status\" takes every 2xx for a"
              + " success, so it suits only a service with no gateway before it that never"
              + " declines or defers with a 2xx");
    }
    ReplyRules all = provided.withRules(rules);
    all = replies.has("replayed") ? all.withReplays(matches(replies, "replayed", OWN)) : all;
    return all.keeping(keptHeaders(replies));
  }

  private static List<String> keptHeaders(SettingsTable replies) {
    List<String> names =
        replies.someScalars(KEEP).stream().map(it -> it.toLowerCase(Locale.ROOT)).toList();
    if (names.size() > ReplyRules.MOST_KEPT_HEADERS) {
      throw replies.bad(KEEP, "may list at most " + ReplyRules.MOST_KEPT_HEADERS + " names");
    }
    for (String name : names) {
      if (name.isEmpty() || HttpHeaderValidationUtil.validateToken(name) >= 0) {
        throw replies.bad(KEEP, "lists '" + name + "', which is no name of a header");
      } else if (name.equals("set-cookie")) {
        throw replies.bad(KEEP, "lists set-cookie, but an answer is logged, and no secret may be");
      }
    }
    return names;
  }

  /** A preset's rules are a destination's, in order, and may use the names of its operations. */
  static ReplyRules readPreset(SettingsTable preset) {
    SettingsTable table = preset.table("operations");
    Map<String, List<String>> sets = table.names().stream().collect(toMap(it -> it, table::texts));
    Paths paths =
        listed ->
            ApiOperations.matchingWhole(
                listed.stream()
                    .flatMap(it -> sets.getOrDefault(it, List.of(it)).stream())
                    .toList());
    return new ReplyRules(
        List.of(),
        matches(preset, "replayed", paths),
        preset.tables("rules").stream().map(rule -> presetRule(rule, paths)).toList(),
        preset.tables("fallbacks").stream().map(rule -> presetRule(rule, paths)).toList(),
        new ApiOperations("POST", "", parsed(preset, "repeatable", paths)),
        false);
  }

  private static Rule presetRule(SettingsTable rule, Paths paths) {
    Meaning meaning = Meaning.valueOf(rule.text("means").toUpperCase(Locale.ROOT));
    String why = rule.text("why", "");
    return new Rule(match(rule, paths), meaning, why);
  }

  /**
   * A bare 409 says only that an action with this identity exists. On a first attempt that is some
   * other action, so it is a duplicate even where it is listed as done.
   */
  private static List<Rule> rulesFor(Match match, Meaning meaning) {
    if (meaning != Meaning.DONE || match.isSpecific()) {
      return List.of(new Rule(match, meaning));
    }
    return match.statuses().stream()
        .map(
            status ->
                new Rule(
                    new Match(Set.of(status), null, null, Set.of(), List.of(), match.to()),
                    status == CONFLICT ? Meaning.DUPLICATE : meaning))
        .toList();
  }

  private static void check(SettingsTable replies, Rule rule, List<Rule> earlier) {
    Match match = rule.match();
    for (Rule other : earlier) {
      if (other.meaning() != rule.meaning() && coincide(match, other.match())) {
        throw replies.bad(
            name(rule.meaning()),
            "lists a reply that replies." + name(other.meaning()) + " lists too: " + show(match));
      }
    }
  }

  /** Whether both test the same thing, and some reply would pass both. */
  private static boolean coincide(Match one, Match other) {
    return Objects.equals(one.header(), other.header())
        && Objects.equals(one.field(), other.field())
        && one.with().equals(other.with())
        && one.to().equals(other.to())
        && overlap(one.statuses(), other.statuses())
        && overlap(one.values(), other.values());
  }

  /** An empty set stands for anything. */
  private static <T> boolean overlap(Set<T> one, Set<T> other) {
    return one.isEmpty() || other.isEmpty() || !Collections.disjoint(one, other);
  }

  private static String show(Match match) {
    if (match.isSpecific()) {
      return match.header() == null ? "field " + match.field() : "header " + match.header();
    }
    return match.statuses().stream().sorted().map(String::valueOf).collect(joining(", "));
  }

  private static List<Match> matches(SettingsTable replies, String name, Paths paths) {
    return replies.numbersOrTables(
        name, LOWEST_STATUS, HIGHEST_STATUS, Match::status, rule -> match(rule, paths));
  }

  private static Match match(SettingsTable rule, Paths paths) {
    Set<Integer> statuses = Set.copyOf(rule.someNumbers("status", LOWEST_STATUS, HIGHEST_STATUS));
    String header = rule.has("header") ? rule.parsed("header", HeaderSettings::anyName) : null;
    JsonPointer field = rule.has("field") ? rule.parsed("field", FieldTest::pointer) : null;
    Set<String> values = Set.copyOf(rule.someScalars("is"));
    List<FieldTest> with = parsed(rule, "with", it -> it.stream().map(FieldTest::parse).toList());
    List<Operation> to = parsed(rule, "to", paths);
    rule.refuseUnknown(); // A misspelt name is the likeliest cause of what follows.
    if (header != null && field != null) {
      throw rule.bad("field", "cannot be in the same rule as header; a rule tests one of them");
    } else if (header == null && field == null && !values.isEmpty()) {
      throw rule.bad("is", "needs a header or a field to compare with");
    } else if (header == null && field == null && !with.isEmpty()) {
      throw rule.bad("with", "adds to a test of a header or a field, and the rule has none");
    } else if (header == null && statuses.isEmpty()) {
      throw rule.bad("status", "is missing; only a rule that tests a header can do without it");
    }
    return new Match(statuses, header, field, values, with, to);
  }

  private static <T> T parsed(SettingsTable table, String name, Function<List<String>, T> parser) {
    List<String> texts = table.someScalars(name);
    try {
      return parser.apply(texts);
    } catch (IllegalArgumentException e) {
      throw table.bad(name, "is not valid: " + e.getMessage());
    }
  }

  private static String name(Meaning meaning) {
    return meaning.name().toLowerCase(Locale.ROOT);
  }
}
