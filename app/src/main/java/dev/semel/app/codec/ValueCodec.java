package dev.semel.app.codec;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Writes the values of one vetted type, and reads them where their JSON is ordinary. */
interface ValueCodec {
  /**
   * Writes a value.
   *
   * @throws NotStorable if it would not read back as it is
   */
  void write(Object value, JsonOutput out);

  /**
   * Reads a value that is not null.
   *
   * @throws RuntimeException if Jackson must decide what the JSON means
   */
  default Object read(JsonInput in) {
    throw JsonInput.unusual();
  }

  default void writeOrNull(@Nullable Object value, JsonOutput out) {
    if (value == null) {
      out.mayLackAValue = true;
      out.ascii("null");
    } else {
      write(value, out);
    }
  }

  default byte[] toJson(@Nullable Object value, boolean isRecord) {
    JsonOutput out = JsonOutput.begin(isRecord);
    writeOrNull(value, out);
    return out.toArray();
  }

  /** A codec that can read too. */
  record WithReader(ValueCodec writer, Function<JsonInput, Object> reader) implements ValueCodec {
    @Override
    public void write(Object value, JsonOutput out) {
      writer.write(value, out);
    }

    @Override
    public Object read(JsonInput in) {
      return reader.apply(in);
    }
  }
}
