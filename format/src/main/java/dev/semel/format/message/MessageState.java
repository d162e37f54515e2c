package dev.semel.format.message;

import dev.semel.base.ByteWriter;
import dev.semel.format.SystemTable;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** Where a stored message stands. The order is part of the format, since rows sort by it. */
public enum MessageState {
  /** It is on its way, or waits for its turn. */
  WAITING,
  /** Its command could not run at the last attempt. */
  STUCK,
  /** It has its answer, and its outcome handler has only failed so far. */
  OUTCOME_PENDING,
  /** It was refused and has no outcome handler, so it is kept for an operator to see. */
  REFUSED,
  /** An incomplete restore has left it unknown whether its command has run. */
  UNKNOWN;

  /** Whether its target must still remember that it has run, if it has. */
  public boolean isUnanswered() {
    return this != OUTCOME_PENDING && this != REFUSED;
  }

  /** Starts the key of a row in this state. */
  public ByteWriter key() {
    return SystemTable.MESSAGES.key().int8(ordinal());
  }

  public String label() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  /** Reads a label, or throws an {@link IllegalArgumentException} that lists them. */
  public static MessageState parse(String label) {
    List<String> labels = Stream.of(values()).map(MessageState::label).toList();
    if (!labels.contains(label)) {
      throw new IllegalArgumentException("a message's state is one of " + labels);
    }
    return values()[labels.indexOf(label)];
  }
}
