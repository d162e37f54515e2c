package dev.semel.engine.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.semel.base.Digests;
import java.nio.ByteBuffer;
import java.util.OptionalLong;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import java.util.zip.Checksum;

/**
 * Tells a repeat of a command from another command under the same idempotency key. It is the first
 * 16 bytes of the SHA-256 of the command's name and body.
 *
 * @param second absent from the records of earlier releases. Their first half is either the same as
 *     here or two CRCs, and they do not say which.
 */
record Fingerprint(long first, OptionalLong second) {
  /**
   * Matches every request. It is that of an event, whose bytes may differ each time that it is
   * delivered, and what a purge leaves.
   */
  static final Fingerprint NONE = new Fingerprint(0, OptionalLong.of(0));

  /** See {@link dev.semel.primary.request.GroupRequest.Command#eventParts}. */
  static Fingerprint ofEvent(String parts) {
    return parts.isEmpty() ? NONE : new Fingerprint(0, of(parts, new byte[0]).second);
  }

  /**
   * Whether it is known to be that of another event with the same ID. Earlier releases did not say.
   */
  boolean isOfAnotherEvent(String parts) {
    return !equals(NONE) && !equals(ofEvent(parts));
  }

  /** What a purge leaves of it. An event's says nothing of its body. */
  Fingerprint purged() {
    return first == 0 ? this : NONE;
  }

  static Fingerprint of(String name, byte[] body) {
    byte[] text = name.getBytes(UTF_8);
    ByteBuffer hash = Digests.sha256(Digests.newHead().raw(text, 0, text.length).int8(0), body);
    return new Fingerprint(hash.getLong(), OptionalLong.of(hash.getLong()));
  }

  /** A client can give a body any CRC, so one is tried only where the record may hold one. */
  boolean matches(String name, byte[] body) {
    Fingerprint given = of(name, body);
    if (second.isPresent()) {
      return equals(given) || equals(NONE);
    }
    return first == given.first
        || first == (crc(new CRC32C(), name, body) << Integer.SIZE | crc(new CRC32(), name, body));
  }

  private static long crc(Checksum crc, String name, byte[] body) {
    crc.update(head(name));
    crc.update(body);
    return crc.getValue();
  }

  private static byte[] head(String name) {
    return (name + '\0').getBytes(UTF_8);
  }
}
