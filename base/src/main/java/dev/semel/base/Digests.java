package dev.semel.base;

import java.nio.ByteBuffer;
import java.security.DigestException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** Cryptographic hashes that every Java platform has. */
public final class Digests {
  private static final int SHA256_BYTES = 32;

  /** For short input, making a digest and its buffers costs more than using them. */
  private static final class Workspace {
    final MessageDigest digest = sha256();
    final ByteWriter head = new ByteWriter();
    final ByteBuffer hash = ByteBuffer.allocate(SHA256_BYTES);
  }

  private static final ThreadLocal<Workspace> OF_THREAD = ThreadLocal.withInitial(Workspace::new);

  private Digests() {}

  /** An empty writer for a short head. It is valid until the thread asks for the next. */
  public static ByteWriter newHead() {
    ByteWriter head = OF_THREAD.get().head;
    head.truncate(0);
    return head;
  }

  /** The hash of a head and what follows it. It is valid until the thread's next hash. */
  public static ByteBuffer sha256(ByteWriter head, byte[] rest) {
    Workspace space = OF_THREAD.get();
    space.digest.update(head.array(), 0, head.size());
    space.digest.update(rest);
    try {
      space.digest.digest(space.hash.array(), 0, SHA256_BYTES);
    } catch (DigestException e) {
      throw new IllegalStateException("a SHA-256 has 32 bytes", e);
    }
    return space.hash.clear();
  }

  public static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every Java platform has SHA-256", e);
    }
  }
}
