package dev.semel.server.apps.outbox;

import com.fasterxml.jackson.databind.JsonNode;
import dev.semel.app.json.Verbatim;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.List;
import java.util.stream.Stream;

/** Checks the names in a {@link Transact} whose values are yet to be filled in. */
public final class TransactFields {
  private TransactFields() {}

  /** Throws an {@link IllegalArgumentException} that names a field which no transact has. */
  public static void check(JsonNode transact) {
    check(transact, Transact.class, "");
  }

  private static void check(JsonNode json, Type type, String place) {
    if (type instanceof ParameterizedType container) {
      json.forEach(it -> check(it, List.of(container.getActualTypeArguments()).getLast(), place));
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
        check(
            field.getValue(),
            name.equals("transact") ? Transact.class : component.getGenericType(),
            place + name + ".");
      }
    }
  }
}
