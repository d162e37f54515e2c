package dev.semel.server.apps.outbox;

import com.fasterxml.jackson.databind.JsonNode;
import dev.semel.app.json.Verbatim;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/** Checks a {@link Transact} that a webhook's route makes, for what binding an event lets pass. */
public final class TransactFields {
  private static final Set<String> GUARDS = Set.of("expectedVersion", "notAfter", "once");
  private static final Set<String> TIMES = Set.of("at", "notAfter");

  private TransactFields() {}

  /** Throws an {@link IllegalArgumentException} that names a field which no transact has. */
  public static void check(JsonNode transact) {
    walk(
        transact,
        Transact.class,
        "",
        (place, value) ->
            Transact.require(
                !place.endsWith(".idempotencyKey") || value.isNull(),
                place + ": " + ChainedCall.NO_CHOSEN_KEY));
  }

  /**
   * Throws the same if a filled transact has lost a guard, or has a time that is no count of
   * seconds.
   */
  public static void checkFilled(JsonNode transact, JsonNode unfilled) {
    Set<String> nullsAsWritten = new HashSet<>();
    walk(
        unfilled,
        Transact.class,
        "",
        (place, value) -> {
          if (value.isNull()) {
            nullsAsWritten.add(place);
          }
        });
    walk(
        transact,
        Transact.class,
        "",
        (place, value) -> {
          String name = place.substring(place.lastIndexOf('.') + 1);
          String text =
              value.isTextual()
                  ? value.textValue().strip()
                  : value.isValueNode() ? value.toString() : "{}";
          if (GUARDS.contains(name)
              && (text.isEmpty() || (value.isNull() && !nullsAsWritten.contains(place)))) {
            throw new IllegalArgumentException(place + " would be empty");
          } else if (TIMES.contains(name) && text.matches("[0-9]{4,8}")) {
            throw new IllegalArgumentException(
                place
                    + " would be "
                    + text
                    + ", which is no time in ISO 8601 or seconds since 1970");
          }
        });
  }

  private static void walk(
      JsonNode json, Type type, String place, BiConsumer<String, JsonNode> onField) {
    if (type instanceof ParameterizedType container) {
      Type element = List.of(container.getActualTypeArguments()).getLast();
      json.properties()
          .forEach(it -> walk(it.getValue(), element, place + it.getKey() + ".", onField));
      for (int i = 0; json.has(i); i++) {
        walk(json.get(i), element, place + i + ".", onField);
      }
    } else if (type instanceof Class<?> record && record.isRecord() && record != Verbatim.class) {
      for (var field : json.properties()) {
        String name = field.getKey();
        RecordComponent component =
            Stream.of(record.getRecordComponents())
                .filter(it -> it.getName().equals(name))
                .findAny()
                .orElseThrow(
                    () ->
                        new IllegalArgumentException(place + name + " is no field of a transact"));
        onField.accept(place + name, field.getValue());
        walk(
            field.getValue(),
            name.equals("transact") ? Transact.class : component.getGenericType(),
            place + name + ".",
            onField);
      }
    }
  }
}
