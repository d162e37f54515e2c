package dev.semel.engine.json.direct;

/** Reads and writes the values of one type, never null. It throws if Jackson must do it instead. */
interface ValueCodec {
  Object read(JsonInput in) throws Throwable;

  void write(Object value, JsonOutput out) throws Throwable;

  /** A guess at the length of a value's JSON. */
  int usualBytes();
}
