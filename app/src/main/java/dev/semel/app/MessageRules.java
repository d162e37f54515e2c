package dev.semel.app;

import static java.util.Objects.requireNonNull;

import dev.semel.api.Effect;
import dev.semel.app.json.MalformedInput;
import dev.semel.format.AppKey;

/** Refuses, as it is emitted, a message that no jar could ever run. */
final class MessageRules {
  private MessageRules() {}

  static void check(Effect message) {
    Handlers.BadRequest bad = Handlers.check(requireNonNull(message.targetKey()), 0);
    if (bad != null) {
      // Keys nearly always come from a client, so a command gets 400 and the reason.
      throw new MalformedInput("a message cannot go to its key: " + bad.detail());
    } else if (message.destination().isEmpty() || message.path().isEmpty()) {
      throw new IllegalArgumentException("a message must name an application and a command");
    } else if (message.destination().equals(AppKey.MAP_APP)) {
      throw new IllegalArgumentException(Handlers.noneNamed(AppKey.MAP_APP));
    }
  }

  /** The target of a message that has been checked, and whose input has this size as JSON. */
  static AppKey targetOf(Effect message, int inputBytes) {
    if (inputBytes > HandlerLimits.BODY_BYTES) {
      throw new OverLimit("a message's input has at most " + HandlerLimits.BODY_BYTES + " bytes");
    }
    return AppKey.of(message.destination(), requireNonNull(message.targetKey()));
  }
}
