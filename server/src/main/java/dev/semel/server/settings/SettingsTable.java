package dev.semel.server.settings;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.semel.api.Settings;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * One table of the cluster file. It remembers which settings were asked for, so that a misspelt one
 * is refused instead of ignored. Every failure is a {@link BadSetting} with the setting's full
 * name.
 */
public final class SettingsTable {
  private static final String SCALAR = "text, a number, true or false";

  private final JsonNode settings;
  private final String prefix;
  private final Path folder;
  private final Set<String> known = new LinkedHashSet<>();
  private final List<SettingsTable> children = new ArrayList<>();

  /** The top of a file that lies in {@code folder}. */
  public SettingsTable(JsonNode settings, Path folder) {
    this(settings, "", folder);
  }

  private SettingsTable(JsonNode settings, String prefix, Path folder) {
    this.settings = settings;
    this.prefix = prefix;
    this.folder = folder;
  }

  public boolean has(String name) {
    known.add(name);
    return settings.has(name);
  }

  public boolean isList(String name) {
    return settings.path(name).isArray();
  }

  /** The names of all settings here, in the file's order. */
  public List<String> names() {
    return settings.properties().stream().map(Map.Entry::getKey).toList();
  }

  public String text(String name) {
    return value(name, JsonNode::isTextual, "text in quotes").asText();
  }

  public String text(String name, String otherwise) {
    return has(name) ? text(name) : otherwise;
  }

  /** Text, a number or a boolean, as text. A number keeps its decimal places. */
  public String scalar(String name) {
    return asText(value(name, JsonNode::isValueNode, SCALAR));
  }

  /** Text, as read by a parser that throws {@link IllegalArgumentException} with its reason. */
  public <T> T parsed(String name, Function<String, T> parser) {
    String text = text(name);
    try {
      return parser.apply(text);
    } catch (IllegalArgumentException e) {
      throw bad(name, "is not valid: " + e.getMessage());
    }
  }

  public int number(String name, int least, int most) {
    String wanted = "a whole number from " + least + " to " + most;
    return value(name, it -> isBetween(it, least, most), wanted).asInt();
  }

  public int number(String name, int least, int most, int otherwise) {
    return has(name) ? number(name, least, most) : otherwise;
  }

  public boolean flag(String name, boolean otherwise) {
    return has(name) ? value(name, JsonNode::isBoolean, "true or false").asBoolean() : otherwise;
  }

  /** A duration above zero, such as {@code "30s"}. */
  public Duration duration(String name, Duration otherwise) {
    if (!has(name)) {
      return otherwise;
    }
    Duration duration = Settings.parseDuration(prefix + name, scalar(name));
    if (duration.isZero()) {
      throw bad(name, "must be longer than zero");
    }
    return duration;
  }

  /** Where relative paths start. */
  public Path folder() {
    return folder;
  }

  /** A path. A relative one starts at the cluster file's folder. */
  public Path path(String name) {
    return parsed(name, folder::resolve);
  }

  /** A list of paths, empty if the setting is absent. */
  public List<Path> paths(String name) {
    return texts(name).stream().map(folder::resolve).toList();
  }

  /** A list of texts, empty if the setting is absent. */
  public List<String> texts(String name) {
    return items(name, JsonNode::isTextual, "a list of texts, such as [\"a\", \"b\"]").stream()
        .map(JsonNode::asText)
        .toList();
  }

  /** One whole number or a list of at least one; empty if the setting is absent. */
  public List<Integer> someNumbers(String name, int least, int most) {
    String wanted = "a whole number from " + least + " to " + most;
    return some(name, it -> isBetween(it, least, most), wanted).map(JsonNode::asInt).toList();
  }

  /** One {@link #scalar} or a list of at least one; empty if the setting is absent. */
  public List<String> someScalars(String name) {
    return some(name, JsonNode::isValueNode, SCALAR).map(SettingsTable::asText).toList();
  }

  /** A list of whole numbers and inline tables, empty if absent. Messages count from 1. */
  public <T> List<T> numbersOrTables(
      String name,
      int least,
      int most,
      IntFunction<T> ofNumber,
      Function<SettingsTable, T> ofTable) {
    String wanted = "a list of whole numbers from " + least + " to " + most + " and inline tables";
    List<T> all = new ArrayList<>();
    for (JsonNode item : items(name, it -> it.isObject() || isBetween(it, least, most), wanted)) {
      all.add(
          item.isObject()
              ? ofTable.apply(child(item, name + "[" + (all.size() + 1) + "]"))
              : ofNumber.apply(item.asInt()));
    }
    return List.copyOf(all);
  }

  /** A table within this one, empty if it is absent. */
  public SettingsTable table(String name) {
    JsonNode inner =
        has(name)
            ? value(name, JsonNode::isObject, "a table, headed [" + prefix + name + "]")
            : MissingNode.getInstance();
    return child(inner, name);
  }

  /** The tables headed {@code [[name]]}. Messages count them from 1. */
  public List<SettingsTable> tables(String name) {
    List<SettingsTable> tables = new ArrayList<>();
    for (JsonNode inner : items(name, JsonNode::isObject, "tables, each headed [[" + name + "]]")) {
      tables.add(child(inner, name + "[" + (tables.size() + 1) + "]"));
    }
    return tables;
  }

  /** An error about one setting here. The reason continues a sentence: "must be ...". */
  public BadSetting bad(String name, String reason) {
    return new BadSetting(prefix + name + " " + reason);
  }

  /** Refuses any setting, here or in a table within, that nobody asked for. */
  public void refuseUnknown() {
    for (String name : names()) {
      if (!known.contains(name)) {
        throw bad(name, "is not a setting; those here are " + String.join(", ", known));
      }
    }
    children.forEach(SettingsTable::refuseUnknown);
  }

  private SettingsTable child(JsonNode inner, String name) {
    SettingsTable child = new SettingsTable(inner, prefix + name + ".", folder);
    children.add(child);
    return child;
  }

  private List<JsonNode> items(String name, Predicate<JsonNode> fits, String wanted) {
    if (!has(name)) {
      return List.of();
    }
    return value(name, it -> it.isArray() && it.valueStream().allMatch(fits), wanted)
        .valueStream()
        .toList();
  }

  private Stream<JsonNode> some(String name, Predicate<JsonNode> fits, String wanted) {
    if (!has(name)) {
      return Stream.empty();
    }
    Predicate<JsonNode> fitsAll =
        it -> it.isArray() && !it.isEmpty() && it.valueStream().allMatch(fits);
    JsonNode value = value(name, fits.or(fitsAll), wanted + ", or a list of at least one such");
    return value.isArray() ? value.valueStream() : Stream.of(value);
  }

  private static String asText(JsonNode value) {
    return value.isBigDecimal() ? value.decimalValue().toPlainString() : value.asText();
  }

  /** The value stays out of the message, since it may be a secret in the wrong place. */
  private JsonNode value(String name, Predicate<JsonNode> fits, String wanted) {
    if (!has(name)) {
      throw bad(name, "is missing; it must be " + wanted);
    }
    if (!fits.test(settings.get(name))) {
      throw bad(name, "must be " + wanted);
    }
    return settings.get(name);
  }

  private static boolean isBetween(JsonNode value, int least, int most) {
    return value.isInt() && value.asInt() >= least && value.asInt() <= most;
  }
}
