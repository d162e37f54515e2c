package dev.semel.backup.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.semel.base.ByteWriter;
import dev.semel.storage.ChecksummedFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.HexFormat;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.Mac;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * Encrypts objects with AES-256-GCM. Each object has a key of its own, derived from its name and
 * from a keyed digest of its contents. No key therefore meets two texts, whatever the machine's
 * randomness, and a repeated upload has the same bytes.
 */
public final class ArchiveKey {
  private static final int SHORTEST_SECRET = 32;
  private static final int MAGIC = 0x53454d41;
  private static final int VERSION = 1;
  private static final int SALT_BYTES = 24;
  private static final int HEADER_BYTES = Integer.BYTES + 1 + Long.BYTES + SALT_BYTES;
  private static final int TAG_BYTES = 16;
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
    byte[] salt = Arrays.copyOf(derive("salt", name, plain), SALT_BYTES);
    int end = HEADER_BYTES + plain.length + TAG_BYTES;
    ByteBuffer out = ByteBuffer.allocate(end + Integer.BYTES);
    out.putInt(MAGIC).put((byte) VERSION).putLong(id).put(salt);
    try {
      cipher(Cipher.ENCRYPT_MODE, name, salt)
          .doFinal(plain, 0, plain.length, out.array(), HEADER_BYTES);
    } catch (GeneralSecurityException e) {
      throw unsupported(e);
    }
    return out.putInt(end, ChecksummedFile.checksum(out.array(), 0, end)).array();
  }

  /** The checksum needs no key, which tells damage from a wrong key and from a wrong name. */
  byte[] decrypt(String name, byte[] stored) throws IOException {
    ByteBuffer in = ByteBuffer.wrap(stored);
    int end = stored.length - Integer.BYTES;
    if (end < HEADER_BYTES + TAG_BYTES || in.getInt() != MAGIC) {
      throw BadArchive.object(name, "is damaged, or was not written by Semel");
    } else if (in.getInt(end) != ChecksummedFile.checksum(stored, 0, end)) {
      throw BadArchive.object(name, "is damaged: it fails its checksum");
    }
    int version = Byte.toUnsignedInt(in.get());
    if (version > VERSION) {
      throw BadArchive.object(
          name, "has format version " + version + "; use a newer release of Semel");
    } else if (in.getLong() != id) {
      throw BadArchive.object(
          name,
          "was written with another key; set backup.key to the key that the archive was made with");
    }
    byte[] salt = Arrays.copyOfRange(stored, in.position(), HEADER_BYTES);
    try {
      return cipher(Cipher.DECRYPT_MODE, name, salt)
          .doFinal(stored, HEADER_BYTES, end - HEADER_BYTES);
    } catch (AEADBadTagException e) {
      throw BadArchive.object(name, "is foreign: it was altered, or written under another name");
    } catch (GeneralSecurityException e) {
      throw unsupported(e);
    }
  }

  private Cipher cipher(int mode, String name, byte[] salt) throws GeneralSecurityException {
    Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
    cipher.init(
        mode,
        new SecretKeySpec(derive("object " + VERSION, name, salt), "AES"),
        new GCMParameterSpec(TAG_BYTES * Byte.SIZE, new byte[12]));
    return cipher;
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
    return new IllegalStateException("every Java platform has AES-GCM and HMAC-SHA-256", cause);
  }
}
