package dev.semel.app.codec;

import org.jspecify.annotations.Nullable;

/** The types of most fields. They share one class, so that callers need no virtual call. */
enum CommonScalar implements ValueCodec {
  STRING,
  INTEGER,
  LONG;

  @Override
  public void write(Object value, JsonOutput out) {
    if (this == STRING) {
      out.text((String) value);
    } else {
      out.number(this == INTEGER ? (Integer) value : (Long) value);
    }
  }

  @Override
  public Object read(JsonInput in) {
    if (this == STRING) {
      return in.text();
    }
    long whole = in.whole();
    if (this == INTEGER) {
      return Math.toIntExact(whole);
    }
    return whole;
  }

  /** As {@link #writeOrNull} of any codec. A virtual call would cost more than most values do. */
  static void writeAny(ValueCodec codec, @Nullable Object value, JsonOutput out) {
    if (codec instanceof CommonScalar scalar && value != null) {
      scalar.write(value, out);
    } else {
      codec.writeOrNull(value, out);
    }
  }

  static Object readAny(ValueCodec codec, JsonInput in) {
    return codec instanceof CommonScalar scalar ? scalar.read(in) : codec.read(in);
  }
}
