package dev.semel.engine.json.direct;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;

/** An enum, as the strings that Jackson writes for its constants and reads back as the same. */
final class EnumCodec implements ValueCodec {
  /** Jackson's hash table is quicker than a search through more constants than this. */
  private static final int MOST_CONSTANTS = 64;

  private final Class<?> type;
  private final Object[] constants;
  private final byte[][] texts;

  @SuppressWarnings("ReferenceEquality")
  EnumCodec(Class<?> type, ObjectMapper jackson) throws IOException {
    this.type = type;
    constants = type.getEnumConstants();
    Unusual.unless(constants.length <= MOST_CONSTANTS);
    texts = new byte[constants.length][];
    for (int i = 0; i < texts.length; i++) {
      texts[i] = jackson.writeValueAsBytes(constants[i]);
      Unusual.unless(texts[i][0] == '"' && jackson.readValue(texts[i], type) == constants[i]);
    }
  }

  @Override
  public Object read(JsonInput in) {
    for (int i = 0; i < texts.length; i++) {
      if (in.tryTake(texts[i])) {
        return constants[i];
      }
    }
    throw new Unusual();
  }

  @Override
  @SuppressWarnings("EnumOrdinal")
  public void write(Object value, JsonOutput out) {
    out.put(texts[((Enum<?>) type.cast(value)).ordinal()]);
  }

  @Override
  public int usualBytes() {
    return 16;
  }
}
