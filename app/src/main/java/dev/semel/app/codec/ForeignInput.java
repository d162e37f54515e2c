package dev.semel.app.codec;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.toCollection;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.semel.app.json.ValueJson;
import java.io.IOException;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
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
  private static final Pattern ZONE_ID = Pattern.compile("\\[[^\\[\\]]*+]");

  private static final JsonFactory JSON = new JsonFactory();

  /** A key or a text in a document. The path has no zone IDs. */
  private record Place(String path, String text) {}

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
    return withoutZoneIdsInText(
        markZoneIds(whole, value), read.get(), json -> ValueJson.readCarried(json, target));
  }

  /** Marks the zone IDs of the value's times, and none that it holds as text. */
  static byte[] markZoneIds(byte[] whole, Object value) {
    Matcher found = ZONED_TIME.matcher(textOf(whole));
    if (!found.find()) {
      return whole;
    }
    // A client gets a zone ID only in text, though a carried field has another path there.
    Set<Place> plain = Set.copyOf(placesIn(plainOf(value)).values());
    Set<String> texts = zonedTextsOf(value);
    Map<Integer, Place> places = placesIn(whole);
    return found
        .replaceAll(
            it -> {
              Place place = places.get(it.start());
              boolean isText =
                  texts.contains(it.group())
                      && (place == null
                          || !plain.contains(new Place(place.path, it.group(1).substring(1))));
              return isText ? "$0" : "$1" + Matcher.quoteReplacement(MARK) + "$2";
            })
        .getBytes(ISO_8859_1);
  }

  /**
   * Drops the marked zone IDs that have ended up only as text in what was read, and all marks. To
   * tell where each of several equal times has gone, it reads them again with zones of their own.
   */
  static byte[] withoutZoneIdsInText(
      byte[] marked, @Nullable Object read, Function<byte[], ?> reader) {
    Matcher found = MARKED_TIME.matcher(textOf(marked));
    if (!found.find()) {
      return marked;
    }
    Set<String> taken = zonedTextsIn(marked);
    Map<Integer, String> spellings = new HashMap<>();
    String probe =
        found.replaceAll(
            it -> {
              String own = it.group(1) + "[" + it.group(2);
              for (int second = spellings.size() + 1; !taken.add(own); second++) {
                own = it.group(1) + "[UT" + ZoneOffset.ofTotalSeconds(second % 64_800) + "]\"";
              }
              spellings.put(it.start(), own);
              return own;
            });
    Object probed = attempt(() -> reader.apply(probe.getBytes(ISO_8859_1))).orElse(null);
    Set<String> texts = zonedTextsOnlyOf(probed == null ? read : probed);
    return found
        .replaceAll(it -> texts.contains(spellings.get(it.start())) ? "$1\"" : "$1[$2")
        .getBytes(ISO_8859_1);
  }

  /** A getter may show as text a time that the value also holds as a time. */
  private static Set<String> zonedTextsOnlyOf(@Nullable Object value) {
    Set<String> texts = zonedTextsOf(value);
    if (value != null && !texts.isEmpty()) {
      byte[] whole = attempt(() -> ValueJson.writeCarried(value)).orElse(new byte[0]);
      MARKED_TIME
          .matcher(textOf(markZoneIds(whole, value)))
          .results()
          .forEach(it -> texts.remove(it.group(1) + "[" + it.group(2)));
    }
    return texts;
  }

  private static Set<String> zonedTextsOf(@Nullable Object value) {
    return zonedTextsIn(plainOf(value));
  }

  private static Set<String> zonedTextsIn(byte[] json) {
    return ZONED_TIME
        .matcher(textOf(json))
        .results()
        .map(MatchResult::group)
        .collect(toCollection(HashSet::new));
  }

  private static byte[] plainOf(@Nullable Object value) {
    return attempt(() -> ValueJson.write(value)).orElse(new byte[0]);
  }

  /** This charset keeps every byte as it is. */
  private static String textOf(byte[] json) {
    return new String(json, ISO_8859_1);
  }

  /** Each key and text, by its offset. */
  private static Map<Integer, Place> placesIn(byte[] json) {
    Map<Integer, Place> places = new HashMap<>();
    try (JsonParser parser = JSON.createParser(json)) {
      for (JsonToken token; (token = parser.nextToken()) != null; ) {
        if (token == JsonToken.FIELD_NAME || token == JsonToken.VALUE_STRING) {
          String path = token + " " + parser.getParsingContext().pathAsPointer();
          places.put(
              (int) parser.currentTokenLocation().getByteOffset(),
              new Place(ZONE_ID.matcher(path).replaceAll(""), parser.getText()));
        }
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
