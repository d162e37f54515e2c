package dev.semel.api;

/**
 * Thrown by a handler to answer with a problem document. The handler's writes and effects are
 * dropped. For a command the refusal is the answer for good: a repeat gets it again.
 */
public final class Refusal extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final int status;

  private Refusal(int status, String detail) {
    super(detail, null, false, false);
    this.status = status;
  }

  /** 400: the request makes no sense. */
  public static Refusal invalid(String detail) {
    return new Refusal(400, detail);
  }

  /** 404: what the request names does not exist. */
  public static Refusal notFound(String detail) {
    return new Refusal(404, detail);
  }

  /** 409: the key's present state does not allow the request. */
  public static Refusal conflict(String detail) {
    return new Refusal(409, detail);
  }

  /** Throws {@link #invalid} if the condition holds. */
  public static void invalidIf(boolean condition, String detail) {
    if (condition) {
      throw invalid(detail);
    }
  }

  /** Throws {@link #conflict} if the condition holds. */
  public static void conflictIf(boolean condition, String detail) {
    if (condition) {
      throw conflict(detail);
    }
  }

  /** The HTTP status of the answer. */
  public int status() {
    return status;
  }

  /** What the client is told. */
  public String detail() {
    return String.valueOf(getMessage());
  }
}
