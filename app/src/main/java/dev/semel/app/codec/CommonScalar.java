package dev.semel.app.codec;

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
}
