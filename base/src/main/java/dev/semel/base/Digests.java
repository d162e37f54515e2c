package dev.semel.base;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** Cryptographic hashes that every Java platform has. */
public final class Digests {
  private static final ThreadLocal<MessageDigest> OF_THREAD =
      ThreadLocal.withInitial(Digests::sha256);

  private Digests() {}

  /**
   * The hash of a head and what follows it. For short input, making a digest costs more than using
   * one.
   */
  public static ByteBuffer sha256(ByteWriter head, byte[] rest) {
    MessageDigest digest = OF_THREAD.get();
    digest.update(head.array(), 0, head.size());
    return ByteBuffer.wrap(digest.digest(rest));
  }

  public static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every Java platform has SHA-256", e);
    }
  }
}
