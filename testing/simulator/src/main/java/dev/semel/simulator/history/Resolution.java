package dev.semel.simulator.history;

import dev.semel.format.effect.ServiceAnswer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** How an operator resolves an effect. Each has a status that no service gives as a verdict. */
public enum Resolution {
  /** The service's records show that it happened. */
  SUCCEEDED(299),
  /** The records show that it did not happen, and Semel has said that it makes no more calls. */
  REFUSED(498),
  /** The records show nothing yet, and the operator takes whatever risk Semel reports. */
  GIVEN_UP(499);

  private final int status;

  Resolution(int status) {
    this.status = status;
  }

  /** Null if the status is not an operator's. */
  public static @Nullable Resolution of(int status) {
    return Stream.of(values()).filter(each -> each.status == status).findAny().orElse(null);
  }

  public ServiceAnswer answer() {
    return new ServiceAnswer(this == SUCCEEDED, status, new byte[0]);
  }
}
