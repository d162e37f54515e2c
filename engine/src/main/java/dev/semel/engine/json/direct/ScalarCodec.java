package dev.semel.engine.json.direct;

import org.jspecify.annotations.Nullable;

/** Strings, whole numbers and booleans. */
enum ScalarCodec implements ValueCodec {
  STRING,
  INT,
  LONG,
  BOOLEAN;

  static @Nullable ScalarCodec of(Class<?> type) {
    if (type == String.class) {
      return STRING;
    } else if (type == int.class || type == Integer.class) {
      return INT;
    } else if (type == long.class || type == Long.class) {
      return LONG;
    }
    return type == boolean.class || type == Boolean.class ? BOOLEAN : null;
  }

  @Override
  public Object read(JsonInput in) {
    return switch (this) {
      case STRING -> in.takeString();
      case INT -> Integer.valueOf(Math.toIntExact(in.takeLong()));
      case LONG -> Long.valueOf(in.takeLong());
      case BOOLEAN -> Boolean.valueOf(in.takeBoolean());
    };
  }

  @Override
  public void write(Object value, JsonOutput out) {
    switch (this) {
      case STRING -> out.putString((String) value);
      case INT -> out.putLong((Integer) value);
      case LONG -> out.putLong((Long) value);
      case BOOLEAN -> out.put((Boolean) value ? JsonInput.TRUE : JsonInput.FALSE);
    }
  }

  @Override
  public int usualBytes() {
    return this == STRING ? 64 : 8;
  }
}
