package dev.semel.app.codec;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toCollection;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import dev.semel.app.json.ValueJson;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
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

  private static final JsonFactory JSON = new JsonFactory();

  /** Where a time with a zone ID stands in a document, as a key or as a value. */
  private record Place(String path, String time) {}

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
    Map<Integer, Place> places = placesIn(json);
    // A client gets a zone ID only in text.
    Set<Place> asText = placesIn(() -> ValueJson.write(value));
    Set<Place> asTime = placesIn(() -> ValueJson.writeCarried(requireNonNull(value)));
    asTime.removeAll(asText);
    // A field may have moved, as by an alias. It is text if no time with its value has moved.
    Set<Place> given = new HashSet<>(places.values());
    Set<String> texts = asText.stream().map(Place::time).collect(toCollection(HashSet::new));
    asTime.stream().filter(it -> !given.contains(it)).forEach(it -> texts.remove(it.time));
    given.stream()
        .filter(it -> texts.contains(it.time) && !asTime.contains(it))
        .forEach(asText::add);
    return found
        .replaceAll(it -> asText.contains(places.get(it.start())) ? ifText : ifTime)
        .getBytes(ISO_8859_1);
  }

  private static Set<Place> placesIn(Supplier<byte[]> writing) {
    return new HashSet<>(placesIn(attempt(writing).orElse(new byte[0])).values());
  }

  /** Each time that has a zone ID, by its offset. */
  private static Map<Integer, Place> placesIn(byte[] json) {
    Map<Integer, Place> places = new HashMap<>();
    String text = new String(json, ISO_8859_1);
    Stream.of(ZONED_TIME, MARKED_TIME)
        .flatMap(it -> it.matcher(text).results())
        .forEach(it -> places.put(it.start(), new Place("", it.group().replace(MARK, "["))));
    try (JsonParser parser = JSON.createParser(json)) {
      while (parser.nextToken() != null) {
        places.computeIfPresent(
            (int) parser.currentTokenLocation().getByteOffset(),
            (_, it) ->
                new Place(
                    parser.currentToken() + " " + parser.getParsingContext().pathAsPointer(),
                    it.time));
      }
    } catch (IOException notJson) {
      // A byte[] may hold anything. Its times have no path.
    }
    return places;
  }

  private static <T> Optional<T> attempt(Supplier<T> binding) {
    try {
      return Optional.of(binding.get());
    } catch (RuntimeException doesNotFit) {
      return Optional.empty();
    }
  }
}
