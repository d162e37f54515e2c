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
    throw JsonInput.UNUSUAL;
  }

  static void writeOrNull(ValueCodec codec, @Nullable Object value, JsonOutput out) {
    if (value == null) {
      out.ascii("null");
    } else if (codec instanceof CommonScalar scalar) {
      scalar.write(value, out);
    } else if (codec instanceof RecordCodec record) {
      record.write(value, out);
    } else {
      codec.write(value, out);
    }
  }

  /** As {@link #read}. A virtual call would cost more than most values do. */
  static Object readWith(ValueCodec codec, JsonInput in) {
    if (codec instanceof CommonScalar scalar) {
      return scalar.read(in);
    }
    return codec instanceof RecordCodec record ? record.read(in) : codec.read(in);
  }

  default byte[] toJson(@Nullable Object value, boolean isRecord) {
    JsonOutput out = new JsonOutput(isRecord);
    writeOrNull(this, value, out);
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
