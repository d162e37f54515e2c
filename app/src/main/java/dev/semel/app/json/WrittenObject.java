package dev.semel.app.json;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.core.util.JsonGeneratorDelegate;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One of an application's objects in a record, with its place and its JSON. */
final class WrittenObject {
  /** A value as JSON, and its objects, each before those that it holds. */
  @SuppressWarnings("ArrayRecordComponent")
  record Tree(byte[] bytes, JsonNode json, List<WrittenObject> objects) {}

  final Object value;

  /** The nearest object that holds this one, or null if only lists and maps do. */
  final @Nullable WrittenObject owner;

  /** The names and indexes that lead here from the owner, or else from the top of the record. */
  final List<Object> path;

  private final int depth;
  private int end;
  private boolean isTheRecord;
  private JsonNode json = MissingNode.getInstance();

  private WrittenObject(Object value, @Nullable WrittenObject owner, JsonStreamContext context) {
    this.value = value;
    this.owner = owner;
    depth = context.getNestingDepth();
    path = new ArrayList<>();
    for (JsonStreamContext step = context.getParent();
        !step.inRoot() && (owner == null || step.getNestingDepth() >= owner.depth);
        step = step.getParent()) {
      path.addFirst(step.inArray() ? step.getCurrentIndex() : step.getCurrentName());
    }
  }

  @SuppressWarnings("ReferenceEquality")
  static Tree treeOf(Object value) throws IOException {
    List<WrittenObject> objects = new ArrayList<>();
    byte[] bytes = Mappers.RECORDS.write(value, out -> new Tracer(out, objects));
    JsonNode top = Trees.parse(bytes);
    for (WrittenObject object : objects) {
      object.isTheRecord = object.owner == null && (object.value == value || object.path.isEmpty());
      object.json = object.owner == null ? top : object.owner.json;
      for (Object step : object.path) {
        object.json =
            step instanceof Integer i ? object.json.path(i) : object.json.path((String) step);
      }
    }
    // One field hides another if two unwrapped parts use the same name.
    objects.removeIf(object -> !object.json.isObject());
    return new Tree(bytes, top, objects);
  }

  ObjectNode json() {
    return (ObjectNode) json;
  }

  /** Where its closing brace is, in the bytes of its tree. */
  int end() {
    return end;
  }

  Class<?> type() {
    return value.getClass();
  }

  boolean isTheRecord() {
    return isTheRecord;
  }

  /** The names that lead here from the top of the record. A set's order says nothing. */
  List<String> names() {
    List<String> names = owner == null ? new ArrayList<>() : owner.names();
    path.stream().filter(String.class::isInstance).map(String.class::cast).forEach(names::add);
    return names;
  }

  boolean isInAList() {
    return !isTheRecord && path.stream().anyMatch(Integer.class::isInstance);
  }

  private static final class Tracer extends JsonGeneratorDelegate {
    private final List<WrittenObject> objects;
    private @Nullable WrittenObject open;

    Tracer(JsonGenerator out, List<WrittenObject> objects) {
      super(out, false);
      this.objects = objects;
    }

    @Override
    public void writeStartObject(@Nullable Object value) throws IOException {
      super.writeStartObject(value);
      if (value != null
          && !(value instanceof Map || value instanceof Enum)
          && !ApplicationTypes.of(value.getClass()).isEmpty()) {
        open = new WrittenObject(value, open, getOutputContext());
        objects.add(open);
      }
    }

    @Override
    public void writeEndObject() throws IOException {
      if (open != null && open.depth == getOutputContext().getNestingDepth()) {
        open.end = ((ByteArrayOutputStream) getOutputTarget()).size() + getOutputBuffered();
        open = open.owner;
      }
      super.writeEndObject();
    }
  }
}
