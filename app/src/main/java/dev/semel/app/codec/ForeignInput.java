package dev.semel.app.codec;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import dev.semel.app.json.ValueJson;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A message's reply, or the input of a timer or a message whose command takes another class. It
 * holds more than a client would get, which must not harm a reader that has no use for it.
 */
final class ForeignInput {
  /**
   * A bracket as an escape. It tells a time's zone ID from text, and every parser reads it alike.
   */
  private static final String MARK = "\\u005B";

  private static final String TIME = "(\"[-+0-9]++T[-+0-9:.Z]++)%s([-+\\w/:.~]++\\]\")";
  private static final Pattern ZONED_TIME = Pattern.compile(TIME.formatted("\\["));
  private static final Pattern MARKED_TIME = Pattern.compile(TIME.formatted(Pattern.quote(MARK)));

  private ForeignInput() {}

  /**
   * The value's whole JSON, less the zone IDs that the target would read as text. If the target can
   * read only what a client would get, it is that.
   */
  static byte[] fit(byte[] whole, Object value, Class<?> target) {
    byte[] plain = attempt(() -> ValueJson.write(value)).orElse(whole);
    if (Arrays.equals(plain, whole)) {
      return whole;
    }
    Optional<?> read = attempt(() -> ValueJson.readCarried(whole, target));
    if (read.isEmpty()) {
      return attempt(() -> ValueJson.readCarried(plain, target)).isPresent() ? plain : whole;
    }
    return withoutZoneIdsInText(markZoneIds(whole, value), read.get());
  }

  /** Marks the zone IDs of the value's times, and none that it holds as text. */
  static byte[] markZoneIds(byte[] whole, Object value) {
    return respell(whole, ZONED_TIME, value, "$0", "$1" + Matcher.quoteReplacement(MARK) + "$2");
  }

  /** Drops the marked zone IDs that have ended up as text in what was read, and all marks. */
  static byte[] withoutZoneIdsInText(byte[] marked, @Nullable Object read) {
    return respell(marked, MARKED_TIME, read, "$1\"", "$1[$2");
  }

  private static byte[] respell(
      byte[] json, Pattern times, @Nullable Object value, String ifText, String ifTime) {
    // This charset keeps every byte as it is.
    Matcher found = times.matcher(new String(json, ISO_8859_1));
    if (!found.find()) {
      return json;
    }
    // A client gets a zone ID only in text. One that is also a time's counts as that.
    Map<String, Long> texts = zonedTimesIn(() -> ValueJson.write(value));
    texts
        .entrySet()
        .retainAll(zonedTimesIn(() -> ValueJson.writeCarried(requireNonNull(value))).entrySet());
    return found
        .replaceAll(it -> texts.containsKey(it.group().replace(MARK, "[")) ? ifText : ifTime)
        .getBytes(ISO_8859_1);
  }

  private static Map<String, Long> zonedTimesIn(Supplier<byte[]> writing) {
    String json = new String(attempt(writing).orElse(new byte[0]), ISO_8859_1);
    return ZONED_TIME
        .matcher(json.replace(MARK, "["))
        .results()
        .collect(groupingBy(MatchResult::group, HashMap::new, counting()));
  }

  private static <T> Optional<T> attempt(Supplier<T> binding) {
    try {
      return Optional.of(binding.get());
    } catch (RuntimeException doesNotFit) {
      return Optional.empty();
    }
  }
}
