package dev.semel.app;

import dev.semel.app.codec.Codecs;
import dev.semel.app.json.StoredJson;
import dev.semel.app.json.WriterNotes;
import dev.semel.base.ByteWriter;
import java.util.HashMap;
import java.util.Map;

/** Keeps a run from losing the fields of records that it has read as classes which lack them. */
final class PartialReads {
  /** By a record's name, what a class that the run has read it as lacks. */
  private final Map<String, String> lacks = new HashMap<>();

  /** Those classes. A copy made of one would lose fields once a later run deleted the original. */
  private final Map<Class<?>, String> narrowClasses = new HashMap<>();

  /**
   * By identity, each array that {@code toJson} has made since then, and the value that it is of.
   */
  private final Map<Object, Object> jsonSources = new HashMap<>();

  /**
   * By a record's name, its notes. A class may carry the fields that they are about unknowingly.
   */
  private final Map<String, WriterNotes> notes = new HashMap<>();

  void add(String name, StoredJson.Bound<?> record) {
    notes.merge(name, record.notes(), WriterNotes::and);
    String lack = record.lacks();
    if (lack != null) {
      lacks.put(name, lack);
    }
    for (Class<?> narrow : record.narrow()) {
      narrowClasses.put(
          narrow,
          "this run cannot store a %s, which may be a copy of the record %s, because %s"
              .formatted(narrow.getName(), name, lack));
    }
  }

  void onPurged() {
    lacks.clear();
    notes.clear();
  }

  void onJson(byte[] json, Object value) {
    if (!narrowClasses.isEmpty()) {
      jsonSources.put(
          json, value instanceof byte[] ? jsonSources.getOrDefault(value, value) : value);
    }
  }

  /** As {@link Codecs#write(Object, ByteWriter)}. */
  int write(String name, Object value, ByteWriter out) {
    if (value instanceof byte[] && jsonSources.containsKey(value)) {
      var _ =
          Codecs.write(jsonSources.get(value), narrowClasses, WriterNotes.NONE, new ByteWriter());
    }
    return Codecs.write(value, narrowClasses, notes.getOrDefault(name, WriterNotes.NONE), out);
  }

  void checkReplacing(String name) {
    String lack = lacks.get(name);
    if (lack != null) {
      throw new IllegalStateException(
          "this run cannot replace or delete the record " + name + ", because " + lack);
    }
  }
}
