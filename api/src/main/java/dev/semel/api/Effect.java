package dev.semel.api;

import java.time.Instant;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The intent to make one outside call, or to {@linkplain #send send a message} to another key.
 *
 * @param destination the name of a destination in the cluster file
 * @param path appended to the destination's URL. It is empty or starts with a slash, is already
 *     percent-encoded, may have a query string, and cannot lead out of that URL.
 * @param body the request body: JSON of this value, or the bytes themselves for a {@code byte[]}
 * @param handler the outcome handler, or null if nothing follows from the outcome
 * @param context handed to the outcome handler. It is logged with the effect, so keep it short.
 * @param targetKey null for a call. A message has its application in {@code destination}, and its
 *     command in {@code path}.
 * @param name see {@link #named}
 * @param deadline see {@link #notAfter}
 * @param method see {@link #method(String)}
 * @param headers see {@link #header}
 * @param onceName see {@link #once}
 */
public record Effect(
    String destination,
    String path,
    Object body,
    @Nullable String handler,
    String context,
    @Nullable String targetKey,
    @Nullable String name,
    @Nullable Instant deadline,
    @Nullable String method,
    Map<String, String> headers,
    @Nullable String onceName) {

  public Effect {
    Objects.requireNonNull(destination, "destination");
    Objects.requireNonNull(body, "body");
    Objects.requireNonNull(context, "context");
    Objects.requireNonNull(path, "path");
    if (targetKey == null) {
      EffectPaths.check(path);
    } else if (onceName != null) {
      throw new IllegalArgumentException(
          "a message takes no once; put it on the call that its command emits");
    } else if (name != null || deadline != null) {
      throw new IllegalArgumentException(
          "a message cannot be cancelled; send another that undoes it, or let its command check the time");
    } else if (method != null || !headers.isEmpty()) {
      throw new IllegalArgumentException("a message has no method and no headers");
    }
    headers = Map.copyOf(headers);
  }

  public Effect(
      String destination, String path, Object body, @Nullable String handler, String context) {
    this(destination, path, body, handler, context, null, null, null, null, Map.of(), null);
  }

  /** A call whose outcome nothing depends on. */
  public static Effect call(String destination, String path, Object body) {
    return new Effect(destination, path, body, null, "");
  }

  /**
   * A message: a command that runs exactly once on any key of any application, after this
   * transaction commits. Its reply or its {@link Refusal} is the outcome. Messages are unordered,
   * and a command need not declare them. The application, the key and the command have up to 1,024
   * characters each. A refusal's body is {@code {"detail": ...}}.
   */
  public static Effect send(String app, String key, String command, Object input) {
    return new Effect(
        app,
        command,
        input,
        null,
        "",
        Objects.requireNonNull(key, "key"),
        null,
        null,
        null,
        Map.of(),
        null);
  }

  /** The same call, with its outcome going to the named outcome handler, and an empty context. */
  public Effect then(String handler) {
    return then(handler, "");
  }

  /** The same call, with its outcome and {@code context} going to the named outcome handler. */
  public Effect then(String handler, String context) {
    Draft draft = new Draft(this);
    draft.handler = Objects.requireNonNull(handler, "handler");
    draft.context = context;
    return draft.toEffect();
  }

  /**
   * The same call, as the one emission of an action such as {@code "refund-" + order.id()}. If this
   * key has emitted the name already, the run fails with a {@link Refusal#conflict}, even if the
   * handler catches what {@code emit} throws. Ask {@link Transaction#hasEmitted} first to avoid
   * that.
   *
   * <p>The name stays taken while the call is open, and then for as long as an idempotency record.
   * Only a {@linkplain Outcome#withdrawn withdrawal} frees it, so a new try after a decline needs a
   * new name. Names belong to one key of one application, whatever the destination. They have up to
   * 255 characters, only a hash is stored, and a purge frees only those whose calls it withdraws.
   */
  public Effect once(String actionName) {
    Draft draft = new Draft(this);
    draft.onceName = Objects.requireNonNull(actionName, "name");
    return draft.toEffect();
  }

  /**
   * The same call, which its key's handlers can {@linkplain Transaction#cancel cancel} by this
   * name, of 1 to 256 characters.
   */
  public Effect named(String name) {
    Draft draft = new Draft(this);
    draft.name = Objects.requireNonNull(name, "name");
    return draft.toEffect();
  }

  /**
   * The same call, {@linkplain Transaction#cancel cancelled} if it is still open after this time.
   */
  public Effect notAfter(Instant time) {
    Draft draft = new Draft(this);
    draft.deadline = Objects.requireNonNull(time, "time");
    return draft.toEffect();
  }

  /**
   * The same call with this HTTP method, which its destination must list in {@code allow.methods}.
   * For no body, give an empty {@code byte[]}.
   */
  public Effect method(String method) {
    Draft draft = new Draft(this);
    draft.method = method.toUpperCase(Locale.ROOT);
    return draft.toEffect();
  }

  /**
   * The same call with a header, whose name its destination must list in {@code allow.headers}. The
   * value is printable ASCII. It is logged, so it must be no secret. A call's headers have at most
   * 4,096 characters. No destination can allow {@code authorization}, {@code cookie}, or a header
   * that it sets itself. A {@code traceparent} takes the place of Semel's.
   */
  public Effect header(String headerName, String value) {
    Draft draft = new Draft(this);
    draft.headers = new HashMap<>(headers);
    draft.headers.put(headerName.toLowerCase(Locale.ROOT), value);
    return draft.toEffect();
  }

  /** A copy of an effect whose optional parts can be changed. */
  private static final class Draft {
    final Effect from;
    @Nullable String handler;
    String context;

    @Nullable String name;
    @Nullable Instant deadline;
    @Nullable String method;
    Map<String, String> headers;
    @Nullable String onceName;

    Draft(Effect from) {
      this.from = from;
      handler = from.handler;
      context = from.context;

      name = from.name;
      deadline = from.deadline;
      method = from.method;
      headers = from.headers;
      onceName = from.onceName;
    }

    Effect toEffect() {
      return new Effect(
          from.destination,
          from.path,
          from.body,
          handler,
          context,
          from.targetKey,
          name,
          deadline,
          method,
          headers,
          onceName);
    }
  }
}
