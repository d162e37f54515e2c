package dev.semel.server.apps;

import dev.semel.api.Refusal;
import dev.semel.app.OverLimit;
import dev.semel.app.json.MalformedInput;
import java.util.Arrays;

/**
 * Says why a run failed, and is safe to print. An application's own exception is not: its methods
 * are the application's code, and its causes can be deep enough to overflow the logger's stack.
 */
final class HandlerException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private static final int MAX_MESSAGE_CHARS = 2_000;
  private static final int MAX_FRAMES = 100;

  /** An exception is copied with this many of its causes and suppressed exceptions at most. */
  private static final int MAX_RELATED = 16;

  HandlerException(String message) {
    super(message);
  }

  /** What may leave the guard in place of {@code thrown}. It runs the application's code. */
  static RuntimeException replacing(Throwable thrown) {
    // These classes are final, and take no cause.
    if (thrown instanceof Refusal
        || thrown instanceof MalformedInput
        || thrown instanceof OverLimit) {
      return (RuntimeException) thrown;
    }
    return new Copier().copy(thrown);
  }

  @Override
  @SuppressWarnings("OverrideThrowableToString") // The message names the original's class.
  public String toString() {
    return String.valueOf(getMessage());
  }

  /** Where the copy was made says nothing. */
  @Override
  public synchronized Throwable fillInStackTrace() {
    return this;
  }

  private static final class Copier {
    private int related;

    HandlerException copy(Throwable original) {
      HandlerException copy = new HandlerException(describe(original));
      try {
        StackTraceElement[] frames = original.getStackTrace();
        copy.setStackTrace(Arrays.copyOf(frames, Math.min(frames.length, MAX_FRAMES)));
        Throwable cause = original.getCause();
        if (cause != null && related++ < MAX_RELATED) {
          copy.initCause(copy(cause));
        }
        for (Throwable suppressed : original.getSuppressed()) {
          if (related++ < MAX_RELATED) {
            copy.addSuppressed(copy(suppressed));
          }
        }
      } catch (Throwable unreadable) {
        copy.addSuppressed(new HandlerException("its stack or its cause cannot be read"));
      }
      return copy;
    }

    private static String describe(Throwable original) {
      try {
        String text = original.toString();
        return text.length() <= MAX_MESSAGE_CHARS
            ? text
            : text.substring(0, MAX_MESSAGE_CHARS) + "...";
      } catch (Throwable unreadable) {
        return original.getClass().getName() + ", whose message cannot be read";
      }
    }
  }
}
