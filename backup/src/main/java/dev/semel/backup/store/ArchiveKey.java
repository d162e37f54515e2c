package dev.semel.backup.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.semel.base.ByteWriter;
import dev.semel.storage.ChecksummedFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.HexFormat;
import javax.crypto.Cipher;
import javax.crypto.Mac;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts objects in the SIV way: an HMAC of an object's name and contents both authenticates it
 * and selects its AES-256-CTR key. No key therefore meets two texts, whatever the machine's
 * randomness, and a repeated upload has the same bytes.
 */
public final class ArchiveKey {
  private static final int SHORTEST_SECRET = 32;
  private static final int MAGIC = 0x53454d41;
  private static final int VERSION = 1;
  private static final int TAG_BYTES = 32;
  private static final int HEADER_BYTES = Integer.BYTES + 1 + Long.BYTES + TAG_BYTES;

  /** The JVM uses the processor's AES only after thousands of calls, so each call is short. */
  private static final int STEP_BYTES = 2048;

  private static final String HMAC = "HmacSHA256";

  private final SecretKeySpec secret;
  private final long id;

  public ArchiveKey(String text) {
    if (text.length() < SHORTEST_SECRET) {
      throw new IllegalArgumentException(
          "a key has at least "
              + SHORTEST_SECRET
              + " characters; `semel backup key FILE` makes one");
    }
    secret = new SecretKeySpec(text.getBytes(UTF_8), HMAC);
    id = ByteBuffer.wrap(derive("id", "", new byte[0])).getLong();
  }

  /** Names contents without giving them away: 32 hex digits. */
  public String digest(byte[] contents) {
    return HexFormat.of().formatHex(derive("digest", "", contents), 0, 16);
  }

  byte[] encrypt(String name, byte[] plain) {
    byte[] tag = derive("tag " + VERSION, name, plain);
    int end = HEADER_BYTES + plain.length;
    ByteBuffer out = ByteBuffer.allocate(end + Integer.BYTES);
    out.putInt(MAGIC).put((byte) VERSION).putLong(id).put(tag);
    crypt(tag, plain, 0, out.array(), HEADER_BYTES, plain.length);
    return out.putInt(end, ChecksummedFile.checksum(out.array(), 0, end)).array();
  }

  /**
   * How an object is damaged, or null. The checksum needs no key, which tells damage from a wrong
   * key, a wrong name and a newer format.
   */
  static @Nullable String damageOf(byte[] stored) {
    ByteBuffer in = ByteBuffer.wrap(stored);
    int end = stored.length - Integer.BYTES;
    if (end < HEADER_BYTES || in.getInt() != MAGIC) {
      return "is damaged, or was not written by Semel";
    }
    return in.getInt(end) == ChecksummedFile.checksum(stored, 0, end)
        ? null
        : "is damaged: it fails its checksum";
  }

  byte[] decrypt(String name, byte[] stored) throws IOException {
    String damage = damageOf(stored);
    if (damage != null) {
      throw BadArchive.object(name, damage);
    }
    ByteBuffer in = ByteBuffer.wrap(stored).position(Integer.BYTES);
    int end = stored.length - Integer.BYTES;
    int version = Byte.toUnsignedInt(in.get());
    if (version > VERSION) {
      throw BadArchive.object(
          name, "has format version " + version + "; use a newer release of Semel");
    } else if (in.getLong() != id) {
      throw BadArchive.object(
          name,
          "was written with another key; set backup.key to the key that the archive was made with");
    }
    byte[] tag = Arrays.copyOfRange(stored, in.position(), HEADER_BYTES);
    byte[] plain = new byte[end - HEADER_BYTES];
    crypt(tag, stored, HEADER_BYTES, plain, 0, plain.length);
    if (!MessageDigest.isEqual(tag, derive("tag " + version, name, plain))) {
      throw BadArchive.object(name, "is foreign: it was altered, or written under another name");
    }
    return plain;
  }

  private void crypt(byte[] tag, byte[] in, int inOffset, byte[] out, int outOffset, int length) {
    try {
      Cipher cipher = Cipher.getInstance("AES/CTR/NoPadding");
      cipher.init(
          Cipher.ENCRYPT_MODE,
          new SecretKeySpec(derive("key", "", tag), "AES"),
          new IvParameterSpec(new byte[16]));
      int written = outOffset;
      for (int done = 0; done < length; done += STEP_BYTES) {
        written +=
            cipher.update(in, inOffset + done, Math.min(STEP_BYTES, length - done), out, written);
      }
      cipher.doFinal(out, written);
    } catch (GeneralSecurityException e) {
      throw unsupported(e);
    }
  }

  private byte[] derive(String purpose, String name, byte[] input) {
    try {
      Mac mac = Mac.getInstance(HMAC);
      mac.init(secret);
      mac.update(new ByteWriter().text(purpose).text(name).toArray());
      return mac.doFinal(input);
    } catch (GeneralSecurityException e) {
      throw unsupported(e);
    }
  }

  private static IllegalStateException unsupported(GeneralSecurityException cause) {
    return new IllegalStateException("every Java platform has AES and HMAC-SHA-256", cause);
  }
}
