package dev.semel.app.codec;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.util.ByteArrayBuilder;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Writes the values of one vetted type. */
interface ValueCodec {
  /**
   * Writes a value.
   *
   * @throws NotStorable if it would not read back as it is
   */
  void write(Object value, JsonGenerator out) throws IOException;

  default void writeOrNull(@Nullable Object value, JsonGenerator out) throws IOException {
    if (value == null) {
      out.writeNull();
    } else {
      write(value, out);
    }
  }

  default byte[] toJson(@Nullable Object value) {
    ByteArrayBuilder bytes = new ByteArrayBuilder();
    try (JsonGenerator out = Generators.FACTORY.createGenerator(bytes)) {
      writeOrNull(value, out);
    } catch (IOException e) {
      throw new NotStorable("is nested too deeply", "Split it");
    }
    return bytes.toByteArray();
  }

  /** Holds the one factory that all codecs share. */
  final class Generators {
    private static final JsonFactory FACTORY = new JsonFactory();

    private Generators() {}
  }
}
