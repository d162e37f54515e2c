package dev.semel.api;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * An application's settings, which are part of its deployment. Read them in {@link
 * Application#register}: a bad value refuses the deployment, and so does a setting that was not
 * read by then.
 */
public final class Settings {
  public static final Settings NONE = new Settings(Map.of());

  private static final Pattern DURATION = Pattern.compile("([0-9]{1,9}) ?(ms|s|m|h|d)");

  private final Map<String, String> values;
  private final Set<String> read = ConcurrentHashMap.newKeySet();

  public Settings(Map<String, String> values) {
    this.values = Map.copyOf(values);
  }

  public String text(String name, String otherwise) {
    String value = read(name);
    return value == null ? otherwise : value;
  }

  public long number(String name, long otherwise) {
    String value = read(name);
    try {
      return value == null ? otherwise : Long.parseLong(value);
    } catch (NumberFormatException e) {
      throw new IllegalArgumentException(name + " must be a whole number, not '" + value + "'", e);
    }
  }

  /** Reads a value such as {@code 250ms}, {@code 30s}, {@code 5m}, {@code 12h} or {@code 7d}. */
  public Duration duration(String name, Duration otherwise) {
    String value = read(name);
    return value == null ? otherwise : parseDuration(name, value);
  }

  /** The names of the settings that nobody has asked for, which are likely misspelt. */
  public List<String> unread() {
    return values.keySet().stream().filter(name -> !read.contains(name)).sorted().toList();
  }

  /** The names that were asked for, and took their defaults. */
  public List<String> unset() {
    return read.stream().filter(name -> !values.containsKey(name)).sorted().toList();
  }

  private @Nullable String read(String name) {
    read.add(name);
    return values.get(name);
  }

  /** Parses a duration as the cluster file writes it, naming the setting if it is malformed. */
  public static Duration parseDuration(String name, String value) {
    Matcher parts = DURATION.matcher(value);
    if (!parts.matches()) {
      throw new IllegalArgumentException(
          name + " must be a duration such as 250ms, 30s, 5m, 12h or 7d, not '" + value + "'");
    }
    long amount = Long.parseLong(parts.group(1));
    return switch (parts.group(2)) {
      case "ms" -> Duration.ofMillis(amount);
      case "s" -> Duration.ofSeconds(amount);
      case "m" -> Duration.ofMinutes(amount);
      case "h" -> Duration.ofHours(amount);
      default -> Duration.ofDays(amount);
    };
  }
}
