package dev.semel.client;

import dev.semel.http.client.HttpClient;
import java.net.URI;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A command or a query for one key. Make one with {@link #command} or {@link #query}.
 *
 * @param idempotencyKey null for a query
 * @param body a command's JSON
 * @param parameters a query's parameters, as alternating names and values
 * @param settleWithin how long the answer may wait for the command's effects; null for not at all
 * @param deadline how long to keep trying; null for the client's default
 * @param node the one node to ask, once; null to ask the primary until the deadline
 */
public record Call(
    String app,
    String key,
    String name,
    @Nullable String idempotencyKey,
    byte[] body,
    String[] parameters,
    @Nullable Duration settleWithin,
    @Nullable Duration deadline,
    @Nullable URI node) {
  private static final byte[] NO_BODY = {};
  private static final String[] NO_PARAMETERS = {};

  /** Refuses text that would change on its way, since two keys could then become one. */
  public Call {
    checkWellFormed("the key", key);
    for (String parameter : parameters) {
      checkWellFormed("a parameter", parameter);
    }
    if (idempotencyKey != null && !Keys.isIdempotencyKey(idempotencyKey)) {
      throw new IllegalArgumentException(Keys.IDEMPOTENCY_KEY_RULE);
    }
    if (node != null) {
      HttpClient.checkOrigin(node);
    }
  }

  /** A command, which runs once however often it is sent with this idempotency key. */
  public static Call command(
      String app, String key, String command, String idempotencyKey, byte[] json) {
    return new Call(app, key, command, idempotencyKey, json, NO_PARAMETERS, null, null, null);
  }

  /** A linearizable read. Its parameters are alternating names and values. */
  public static Call query(String app, String key, String query, String... parameters) {
    if (parameters.length % 2 != 0) {
      throw new IllegalArgumentException("parameters must be pairs of a name and a value");
    }
    return new Call(app, key, query, null, NO_BODY, parameters, null, null, null);
  }

  /** Also waits, for at most this long, until the effects and those that follow have closed. */
  public Call awaitSettled(Duration within) {
    return new Call(app, key, name, idempotencyKey, body, parameters, within, deadline, node);
  }

  public Call withDeadline(Duration limit) {
    return new Call(app, key, name, idempotencyKey, body, parameters, settleWithin, limit, node);
  }

  /** Makes a single attempt at the given node, which forwards the call if it is not the primary. */
  public Call at(URI only) {
    return new Call(app, key, name, idempotencyKey, body, parameters, settleWithin, deadline, only);
  }

  public boolean isCommand() {
    return idempotencyKey != null;
  }

  /**
   * The call as it is now. It is sent later, and maybe again, while the caller reuses its arrays.
   */
  Call snapshot() {
    return new Call(
        app,
        key,
        name,
        idempotencyKey,
        body.clone(),
        parameters.clone(),
        settleWithin,
        deadline,
        node);
  }

  private static void checkWellFormed(String what, String text) {
    for (int at = 0; at < text.length(); ) {
      int point = text.codePointAt(at);
      if (point >= Character.MIN_SURROGATE && point <= Character.MAX_SURROGATE) {
        throw new IllegalArgumentException(what + " has half of a surrogate pair");
      }
      at += Character.charCount(point);
    }
  }
}
