package dev.semel.engine.json.direct;

/** The type, the text or the value must be left to Jackson. */
final class Unusual extends RuntimeException {
  private static final long serialVersionUID = 1;

  Unusual() {
    super(null, null, false, false);
  }

  static void unless(boolean usual) {
    if (!usual) {
      throw new Unusual();
    }
  }
}
