package dev.semel.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import org.jspecify.annotations.Nullable;

/** The bearer tokens that a node accepts. Not a record, so that it never prints them. */
public final class Tokens {
  private static final String SCHEME = "Bearer ";

  private final byte @Nullable [] client;
  private final byte @Nullable [] operator;
  private final byte @Nullable [] monitor;

  /** Takes both tokens, or neither for a node that trusts every caller. */
  public Tokens(@Nullable String client, @Nullable String operator) {
    this(client, operator, null);
  }

  /** The monitoring token is optional. */
  public Tokens(@Nullable String client, @Nullable String operator, @Nullable String monitor) {
    if ((client == null) != (operator == null)) {
      throw new IllegalArgumentException("give both the client and the operator token, or neither");
    }
    this.client = client == null ? null : client.getBytes(UTF_8);
    this.operator = operator == null ? null : operator.getBytes(UTF_8);
    this.monitor = monitor == null ? null : monitor.getBytes(UTF_8);
  }

  /** The most that a caller with this Authorization header may do. */
  Access grant(@Nullable String authorization) {
    if (operator == null) {
      return Access.OPERATOR;
    }
    if (authorization == null
        || !authorization.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
      return Access.OPEN;
    }
    byte[] shown = authorization.substring(SCHEME.length()).strip().getBytes(UTF_8);
    if (MessageDigest.isEqual(shown, client)) {
      return Access.CLIENT;
    }
    if (MessageDigest.isEqual(shown, operator)) {
      return Access.OPERATOR;
    }
    return MessageDigest.isEqual(shown, monitor) ? Access.MONITOR : Access.OPEN;
  }
}
