package dev.semel.app.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * A stored record, bound to a class.
 *
 * @param misfit the first thing in the record for which the class has only a fallback, such as a
 *     newer jar's type ID under {@code defaultImpl}; or null
 */
record RecordBinding<T>(T value, UnknownFields unknown, @Nullable String misfit) {
  static <T> RecordBinding<T> of(byte[] json, Class<T> type, boolean copiesValues) {
    try {
      try {
        return bind(json, Mappers.RECORDS.reader(type), copiesValues, null);
      } catch (MismatchedInputException misfit) {
        return bind(
            json,
            Mappers.RECORDS_WITH_FALLBACKS.reader(type),
            copiesValues,
            misfit.getOriginalMessage());
      }
    } catch (IOException e) {
      throw ValueJson.doesNotFit(type, e);
    }
  }

  private static <T> RecordBinding<T> bind(
      byte[] json, ObjectReader reader, boolean copiesValues, @Nullable String misfit)
      throws IOException {
    try {
      return bind(JsonSource.RECORD.newFactory().createParser(json), reader, copiesValues, misfit);
    } catch (IOException e) {
      // Jackson tells this failure from others only in its message.
      if (String.valueOf(e.getMessage()).contains("surrogate")) {
        return bind(Trees.parserOfText(json), reader, copiesValues, misfit);
      }
      throw e;
    }
  }

  private static <T> RecordBinding<T> bind(
      JsonParser parser, ObjectReader reader, boolean copiesValues, @Nullable String misfit)
      throws IOException {
    try (parser) {
      UnknownFields unknown = new UnknownFields(copiesValues);
      T value = reader.withHandler(unknown).readValue(parser);
      return new RecordBinding<>(value, unknown, misfit == null ? unknown.dropped() : misfit);
    }
  }
}
