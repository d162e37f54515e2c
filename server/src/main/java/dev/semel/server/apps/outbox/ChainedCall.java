package dev.semel.server.apps.outbox;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.semel.api.Effect;
import dev.semel.app.HandlerLimits;
import dev.semel.app.Handlers;
import dev.semel.app.MessageRules;
import dev.semel.app.json.Unicode;
import dev.semel.app.json.Verbatim;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One effect of a {@link Transact}, with those that depend on it.
 *
 * @param name under which its outcome can be read and a call cancelled, or null
 * @param key with {@code transact}, makes it a message to that key, in place of a call
 * @param body sent as JSON
 * @param text sent as it is, in place of {@code body}: a form, say
 * @param fill for each place in this call, the field of the answer before it that goes there
 * @param idempotencyKey null, unless a release below level 12 has accepted the call
 * @param once names its action, which its key may emit only once
 * @param then emitted if this one succeeds
 * @param otherwise emitted if it is refused or withdrawn
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record ChainedCall(
    @Nullable String name,
    @Nullable String destination,
    @Nullable String key,
    @Nullable Verbatim transact,
    @Nullable String method,
    @Nullable String path,
    @Nullable Map<String, String> headers,
    @Nullable Verbatim body,
    @Nullable String text,
    @Nullable Map<String, String> fill,
    @Nullable String idempotencyKey,
    @Nullable String once,
    @Nullable OffsetDateTime notAfter,
    @Nullable List<ChainedCall> then,
    @Nullable List<ChainedCall> otherwise) {

  static final String APP = Handlers.OUTBOX;
  static final String COMMAND = "transact";
  public static final String NO_CHOSEN_KEY = MessageRules.NO_CHOSEN_KEY;
  private static final int MOST_ENTRIES = 32;

  public ChainedCall {
    if (key != null || transact != null) {
      if (key == null
          || transact == null
          || Stream.of(
                  destination,
                  method,
                  path,
                  headers,
                  body,
                  text,
                  fill,
                  idempotencyKey,
                  once,
                  notAfter)
              .anyMatch(Objects::nonNull)) {
        throw new IllegalArgumentException(
            "a message has a key and a transact, and no destination, path, body, text, method, headers, fill, once or notAfter");
      }
    } else if (destination == null) {
      throw new IllegalArgumentException("destination is required, or else a key and a transact");
    } else if (body != null && text != null) {
      throw new IllegalArgumentException("an effect has a body or a text, not both");
    } else if (Stream.of(headers, fill).anyMatch(it -> it != null && it.size() > MOST_ENTRIES)) {
      throw new IllegalArgumentException(
          "an effect has at most " + MOST_ENTRIES + " headers, and as many places to fill");
    }
    // Earlier releases cannot read these fields, even if they are empty.
    headers = headers == null || headers.isEmpty() ? null : headers;
    fill = fill == null || fill.isEmpty() ? null : fill;
    // A bad path must refuse the command, even in an effect that would be emitted much
    // later.
    var _ = Effect.call("", path == null || fill != null ? "" : path, "");
  }

  boolean isFilled() {
    return fill != null;
  }

  /** These calls and all that can follow from them. */
  static List<ChainedCall> withFollowers(List<ChainedCall> calls) {
    List<ChainedCall> all = new ArrayList<>(calls);
    for (int i = 0; i < all.size(); i++) {
      all.addAll(all.get(i).onSuccess());
      all.addAll(all.get(i).onRefusal());
    }
    return all;
  }

  List<ChainedCall> onSuccess() {
    return Objects.requireNonNullElse(then, List.of());
  }

  List<ChainedCall> onRefusal() {
    return Objects.requireNonNullElse(otherwise, List.of());
  }

  boolean needsOutcome() {
    return name != null || !onSuccess().isEmpty() || !onRefusal().isEmpty();
  }

  /** Refuses text that UTF-8 cannot hold. Calls that release 1.0.0 stored may have some. */
  public void checkText() {
    if (text != null && !Unicode.isWellFormed(text)) {
      throw new IllegalArgumentException("an effect's text has half of a surrogate pair");
    }
    if (name != null && !Unicode.isWellFormed(name)) {
      throw new IllegalArgumentException("a name has half of a surrogate pair");
    }
  }

  /** Its {@code idempotencyKey} as an earlier release would have sent it, or empty. */
  String chosenKey() {
    StringBuilder sent = new StringBuilder();
    for (byte each : Objects.requireNonNullElse(idempotencyKey, "").getBytes(UTF_8)) {
      boolean isPlain = each > ' ' && each <= '~' && each != '%' && each != '"';
      sent.append(isPlain ? Character.toString(each) : "%%%02X".formatted(each));
    }
    return sent.toString();
  }

  public Effect effect() {
    if (key != null) {
      return Effect.send(APP, key, COMMAND, inputOf(requireNonNull(transact)));
    }
    byte[] bytes = body != null ? body.bytes() : text != null ? text.getBytes(UTF_8) : new byte[0];
    Effect effect =
        Effect.call(requireNonNull(destination), Objects.requireNonNullElse(path, ""), bytes);
    effect = method == null ? effect : effect.method(method);
    for (var header : Objects.requireNonNullElse(headers, Map.<String, String>of()).entrySet()) {
      effect = effect.header(header.getKey(), header.getValue());
    }
    effect = once == null ? effect : effect.once(once);
    effect = name == null ? effect : effect.named(storable(name));
    return notAfter == null ? effect : effect.notAfter(notAfter.toInstant());
  }

  /** A nested transact came within one body, so it fits another unless escapes lengthen it. */
  static byte[] inputOf(Verbatim transact) {
    return transact.bytesWithin(HandlerLimits.BODY_BYTES);
  }

  /** Release 1.0.0 took names with half a surrogate pair, and stored that half as a '?'. */
  static String storable(String name) {
    return new String(name.getBytes(UTF_8), UTF_8);
  }
}
