package dev.semel.format.destination;

import java.util.stream.Stream;

/** Why a destination is halted. The order is part of the stored format. */
public enum AlarmCause {
  /** The receiver has lost effects, or has another store. Only an operator can accept that. */
  RECEIVER_WENT_BACK,
  /** The receiver knows of calls that the log lacks, which an incomplete restore cures. */
  LOG_WENT_BACK,
  /** Another number of the same name is halted, and both call the same receiver. */
  RELAYED;

  /** Below feature level 13 an alarm has no code, and these stored words are all that tells. */
  static AlarmCause ofUncoded(String why) {
    boolean isTheLogs =
        Stream.of(
                "the receiver has taken effects that this group does not know of",
                "the receiver knows a later view",
                "the receiver says that an open effect is closed",
                "the receiver holds another body")
            .anyMatch(why::startsWith);
    return isTheLogs ? LOG_WENT_BACK : RECEIVER_WENT_BACK;
  }
}
