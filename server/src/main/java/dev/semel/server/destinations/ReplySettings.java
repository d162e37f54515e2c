package dev.semel.server.destinations;

import static java.util.stream.Collectors.joining;

import dev.semel.primary.port.ApiOperations;
import dev.semel.primary.port.ReplyRules;
import dev.semel.primary.port.ReplyRules.Match;
import dev.semel.primary.port.ReplyRules.Meaning;
import dev.semel.primary.port.ReplyRules.PresetRule;
import dev.semel.primary.port.ReplyRules.Rule;
import dev.semel.server.settings.SettingsTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;

/** Reads the {@code replies} table of a third party, and the rules of a preset. */
final class ReplySettings {
  private static final int LOWEST_STATUS = 200;
  private static final int HIGHEST_STATUS = 599;
  private static final int CONFLICT = 409;

  private ReplySettings() {}

  /** Adds a destination's own rules to its provider's. */
  static ReplyRules read(SettingsTable destination, ReplyRules provided) {
    SettingsTable replies = destination.table("replies");
    List<Rule> rules = new ArrayList<>();
    for (Meaning meaning : Meaning.values()) {
      for (Match match : matches(replies, name(meaning))) {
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
    return replies.has("replayed") ? all.withReplays(matches(replies, "replayed")) : all;
  }

  static ReplyRules readPreset(SettingsTable preset, String method, String basePath) {
    List<PresetRule> rules =
        preset.tables("rules").stream().map(ReplySettings::presetRule).toList();
    ApiOperations operations =
        new ApiOperations(method, basePath, ApiOperations.matching(preset.texts("repeatable")));
    return new ReplyRules(
        List.of(), matches(preset, "replayed"), rules, matches(preset, "own"), operations, false);
  }

  /**
   * Such a rule may also name a field that must be there {@code beside} the one that it tests, and
   * the operations that it applies {@code to}.
   */
  private static PresetRule presetRule(SettingsTable rule) {
    Meaning meaning = Meaning.valueOf(rule.text("means").toUpperCase(Locale.ROOT));
    Pattern operations = rule.has("to") ? ApiOperations.matching(rule.someScalars("to")) : null;
    String beside = rule.has("beside") ? pointer(rule.text("beside")) : null;
    return new PresetRule(
        List.of(match(rule), new Match(Set.of(), null, beside, Set.of())), operations, meaning);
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
                new Rule(Match.status(status), status == CONFLICT ? Meaning.DUPLICATE : meaning))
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

  private static List<Match> matches(SettingsTable replies, String name) {
    return replies.numbersOrTables(
        name, LOWEST_STATUS, HIGHEST_STATUS, Match::status, ReplySettings::match);
  }

  private static Match match(SettingsTable rule) {
    Set<Integer> statuses = Set.copyOf(rule.someNumbers("status", LOWEST_STATUS, HIGHEST_STATUS));
    String header = rule.has("header") ? rule.parsed("header", HeaderSettings::anyName) : null;
    String field = rule.has("field") ? rule.parsed("field", ReplySettings::pointer) : null;
    Set<String> values = Set.copyOf(rule.someScalars("is"));
    rule.refuseUnknown(); // A misspelt name is the likeliest cause of what follows.
    if (header != null && field != null) {
      throw rule.bad("field", "cannot be in the same rule as header; a rule tests one of them");
    } else if (header == null && field == null && !values.isEmpty()) {
      throw rule.bad("is", "needs a header or a field to compare with");
    } else if (header == null && statuses.isEmpty()) {
      throw rule.bad("status", "is missing; only a rule that tests a header can do without it");
    }
    return new Match(statuses, header, field, values);
  }

  /** Turns {@code error.code} into a JSON pointer. A pointer can name a field with a dot in it. */
  private static String pointer(String field) {
    if (field.startsWith("/")) {
      return field;
    }
    List<String> steps = Arrays.asList(field.split("\\.", -1));
    if (steps.contains("") || field.startsWith("$.") || field.contains("[")) {
      throw new IllegalArgumentException(
          "it must be names joined by dots, as in \"error.code\" or \"errors.0.code\"");
    }
    return steps.stream()
        .map(step -> "/" + step.replace("~", "~0").replace("/", "~1"))
        .collect(joining());
  }

  private static String name(Meaning meaning) {
    return meaning.name().toLowerCase(Locale.ROOT);
  }
}
