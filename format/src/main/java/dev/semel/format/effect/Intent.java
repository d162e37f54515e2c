package dev.semel.format.effect;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The part of an effect that never changes.
 *
 * @param handler the outcome handler's name, or empty if there is none
 * @param idempotencyKey empty, unless its handler chose the key under a release below level 12
 * @param terms null unless it has a name or a deadline
 * @param shape null unless it has a method or headers of its own
 */
public record Intent(
    String handler,
    String context,
    String path,
    byte[] body,
    String idempotencyKey,
    @Nullable Terms terms,
    @Nullable Shape shape) {
  /** The built-in outbox ends a context so if no call is filled from the body of a success. */
  public static final String NEEDS_NO_ANSWER = "!";

  /**
   * An intent's options are a varint of flags, and then a field for each flag that is set. What the
   * engine adds to an effect is an {@link EffectField} instead.
   */
  private static final int HAS_IDEMPOTENCY_KEY = 1;

  private static final int HAS_TERMS = 2;
  private static final int HAS_SHAPE = 4;

  private static final Intent EMPTY = new Intent("", "", "", new byte[0]);

  public Intent(String handler, String context, String path, byte[] body, String idempotencyKey) {
    this(handler, context, path, body, idempotencyKey, null, null);
  }

  public Intent(String handler, String context, String path, byte[] body) {
    this(handler, context, path, body, "");
  }

  public boolean hasChosenKey() {
    return !idempotencyKey.isEmpty();
  }

  boolean hasOptions() {
    return hasChosenKey() || terms != null || shape != null;
  }

  public Intent with(@Nullable Terms next) {
    return new Intent(handler, context, path, body, idempotencyKey, next, shape);
  }

  /** The path, after the method if it has its own. */
  public String target() {
    return shape == null || shape.method().isEmpty() ? path : shape.method() + " " + path;
  }

  /** All but the body that tells this call from others to its destination. */
  public String head() {
    return shape == null ? path : target() + shape.headerLines();
  }

  public int shapeBytes() {
    return shape == null ? 0 : shape.bytes();
  }

  public boolean hasHandler() {
    return !handler.isEmpty();
  }

  /** Whether a handler of this application may need the body of a success. */
  boolean needsAnswer(String app) {
    return hasHandler() && !(app.equals("outbox") && context.endsWith(NEEDS_NO_ANSWER));
  }

  void writeHead(ByteWriter out) {
    out.text(handler).text(context).text(path);
  }

  void writeOptions(ByteWriter out) {
    out.varint(
        (hasChosenKey() ? HAS_IDEMPOTENCY_KEY : 0)
            | (terms != null ? HAS_TERMS : 0)
            | (shape != null ? HAS_SHAPE : 0));
    if (hasChosenKey()) {
      out.text(idempotencyKey);
    }
    if (terms != null) {
      out.text(terms.name()).varint(terms.notAfterMillis());
    }
    if (shape != null) {
      shape.writeTo(out);
    }
  }

  public Intent withOptionsFrom(ByteReader in) {
    long flags = in.varint();
    if ((flags & ~(HAS_IDEMPOTENCY_KEY | HAS_TERMS | HAS_SHAPE)) != 0) {
      throw new ByteReader.Malformed("unknown options of an effect: " + flags);
    }
    String key = (flags & HAS_IDEMPOTENCY_KEY) != 0 ? in.text() : "";
    Terms read = (flags & HAS_TERMS) != 0 ? new Terms(in.text(), in.varint()) : null;
    Shape own = (flags & HAS_SHAPE) != 0 ? Shape.readFrom(in) : null;
    return new Intent(handler, context, path, body, key, read, own);
  }

  static void skipOptions(ByteReader in) {
    var _ = EMPTY.withOptionsFrom(in);
  }

  /** Reads all but the options. The two readers may be the same. */
  public static Intent readFrom(ByteReader head, ByteReader body) {
    return new Intent(head.text(), head.text(), head.text(), body.bytes());
  }

  /** Passes over all but the body without building it, and tells whether there is a handler. */
  static boolean skipHead(ByteReader in) {
    int handlerLength = in.varint32();
    in.skip(handlerLength);
    in.skip(in.varint32());
    in.skip(in.varint32());
    return handlerLength > 0;
  }
}
