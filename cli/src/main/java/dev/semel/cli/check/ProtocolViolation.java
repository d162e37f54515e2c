package dev.semel.cli.check;

/** A reply that the specification does not allow, or the lack of one. It ends a check. */
final class ProtocolViolation extends RuntimeException {
  private static final long serialVersionUID = 1;

  ProtocolViolation(String message) {
    super(message, null, false, false);
  }

  static void expectEqual(Object actual, Object expected, String what) {
    if (!actual.equals(expected)) {
      throw new ProtocolViolation(what + " should be " + expected + ", but is " + actual);
    }
  }
}
