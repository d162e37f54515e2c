package dev.semel.engine.json;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** A record that a handler has read, with the fields that its type lacks. */
public final class StoredRecord<T> {
  private final byte[] json;
  private final Class<T> type;
  private final UnknownFields unknown = new UnknownFields();
  private final T value;

  /** Binds a record. The array must not change afterwards. */
  public StoredRecord(byte[] json, Class<T> type) {
    this.json = json;
    this.type = type;
    this.value = ValueJson.readRecord(json, type, unknown);
  }

  public T value() {
    return value;
  }

  public boolean hasUnknownFields() {
    return !unknown.isEmpty();
  }

  /** Whether {@code next} is a later version of this value, and no value of another kind. */
  public boolean isRewrittenBy(Object next) {
    return next.getClass() == value.getClass()
        || (value instanceof Object[] && next instanceof Collection);
  }

  /**
   * The JSON of that later version, with the unknown fields added.
   *
   * @param others the same run's reads of this record as other types. A field that one of them
   *     knows is no newer jar's, but one that the handler is migrating from.
   */
  public byte[] carryInto(byte[] next, List<StoredRecord<?>> others) {
    try {
      List<JsonNode> knownOtherwise = new ArrayList<>();
      for (StoredRecord<?> other : others) {
        knownOtherwise.add(other.known());
      }
      JsonNode merged = Trees.parse(next);
      unknown.carrier(knownOtherwise).carry(Trees.parse(json), known(), merged);
      return Trees.write(merged);
    } catch (IOException e) {
      throw new UncheckedIOException(
          "a " + type.getName() + " cannot be written back: " + ValueJson.reason(e), e);
    }
  }

  /** The handler may have changed the value that it was given, so the record is bound again. */
  private JsonNode known() throws IOException {
    T unchanged = ValueJson.readRecord(json, type, new UnknownFields());
    return Trees.parse(Mappers.RECORDS.write(unchanged));
  }
}
