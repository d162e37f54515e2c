package dev.semel.app.json;

import com.fasterxml.jackson.databind.util.TokenBuffer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** What a run's reads of a record as other classes say about the fields that one class lacks. */
record OtherReads(StoredRecord<?> record, List<StoredRecord<?>> others, boolean wasReadAsBytes) {
  /** A field that the run has read through another class is one that it is migrating from. */
  Map<String, TokenBuffer> toKeep(Object instance) throws IOException {
    Map<String, TokenBuffer> fields = new LinkedHashMap<>(record.unknownFieldsOf(instance));
    among(FieldsRead::declared, instance, fields.keySet()).forEach(fields::remove);
    return fields;
  }

  /**
   * A map or the bytes show every field, so they do not say which ones a handler is migrating.
   * Keeping those would have them migrated again, and dropping the others would lose a newer jar's
   * data.
   */
  List<String> inDoubt(Object instance, Map<String, TokenBuffer> fields) throws IOException {
    List<String> names = UnknownFields.namesWithValues(fields);
    return wasReadAsBytes ? names : among(FieldsRead::possible, instance, names);
  }

  private List<String> among(
      Function<FieldsRead, FieldPaths> kind, Object instance, Collection<String> fields)
      throws IOException {
    List<String> found = new ArrayList<>();
    for (StoredRecord<?> other : others) {
      for (String field : fields) {
        if (record.isAmong(kind.apply(other.fieldsRead()), instance, field)) {
          found.add(field);
        }
      }
    }
    return found;
  }
}
