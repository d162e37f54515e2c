package dev.semel.app;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.semel.api.Effect;
import dev.semel.app.json.MalformedInput;
import dev.semel.app.json.ValueJson;
import dev.semel.format.AppKey;
import dev.semel.format.effect.ServiceAnswer;
import java.util.stream.Stream;

/** Refuses the messages that no jar could ever run, on a primary and in the test kit. */
public final class MessageRules {
  /** The answer to a message beyond {@link HandlerLimits#MESSAGE_HOPS}. */
  public static final ServiceAnswer TOO_DEEP =
      refusal(
          508,
          "commands may pass a message on at most "
              + HandlerLimits.MESSAGE_HOPS
              + " times in a row; look for a loop");

  public static final String NO_CHOSEN_KEY =
      "a call takes no idempotencyKey any more; name its action with once, and emit it from the one key that owns that action";

  private static final String CHOSEN_KEY = "idempotencyKey";
  private static final int LONGEST_NAME = 1024;

  private MessageRules() {}

  /** A refusal that no command has made. The detail must need no escaping in JSON. */
  public static ServiceAnswer refusal(int status, String detail) {
    return new ServiceAnswer(false, status, ("{\"detail\":\"" + detail + "\"}").getBytes(UTF_8));
  }

  static void check(Effect message) {
    Handlers.BadRequest bad = Handlers.check(requireNonNull(message.targetKey()), 0);
    if (bad != null) {
      // Keys nearly always come from a client, so a command gets 400 and the reason.
      throw new MalformedInput("a message cannot go to its key: " + bad.detail());
    } else if (message.destination().isEmpty() || message.path().isEmpty()) {
      throw new IllegalArgumentException("a message must name an application and a command");
    } else if (Math.max(message.destination().length(), message.path().length()) > LONGEST_NAME) {
      throw new MalformedInput(
          "a message's application and command have at most " + LONGEST_NAME + " characters each");
    } else if (message.destination().equals(AppKey.MAP_APP)) {
      throw new IllegalArgumentException(Handlers.noneNamed(AppKey.MAP_APP));
    }
  }

  /**
   * Refuses a new message to the built-in outbox whose calls choose their keys. The outbox cannot
   * tell it from one that an earlier release has accepted, and passes only those on itself.
   */
  static void checkInput(String sender, Effect message, byte[] input) {
    if (message.destination().equals(Handlers.OUTBOX)
        && !sender.equals(Handlers.OUTBOX)
        && new String(input, UTF_8).contains(CHOSEN_KEY)
        && choosesKey(ValueJson.read(input, JsonNode.class))) {
      throw new MalformedInput(NO_CHOSEN_KEY);
    }
  }

  /** Looks into a transact, one of its calls or one of its timers, and not into users' values. */
  private static boolean choosesKey(JsonNode part) {
    return part.hasNonNull(CHOSEN_KEY)
        || (part.has("transact") && choosesKey(part.get("transact")))
        || Stream.of("effects", "then", "otherwise", "schedule")
            .flatMap(name -> part.path(name).valueStream())
            .anyMatch(MessageRules::choosesKey);
  }

  /** The target of a message that has been checked, and whose input has this size as JSON. */
  static AppKey targetOf(Effect message, int inputBytes) {
    if (inputBytes > HandlerLimits.BODY_BYTES) {
      throw new OverLimit("a message's input has at most " + HandlerLimits.BODY_BYTES + " bytes");
    }
    return AppKey.of(message.destination(), requireNonNull(message.targetKey()));
  }
}
