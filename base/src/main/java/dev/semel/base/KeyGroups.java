package dev.semel.base;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.zip.CRC32C;

/** Places keys in groups. Clients and nodes share it. */
public final class KeyGroups {
  private KeyGroups() {}

  /**
   * The group of a key, whatever its application. Stored data depends on this, so it can never
   * change.
   */
  public static int groupOf(String key, int groups) {
    CRC32C crc = new CRC32C();
    crc.update(key.getBytes(UTF_8));
    // A CRC is linear, so numbered keys would fall into patterns; the multiplication breaks them.
    long mixed = (crc.getValue() * 0x9E3779B97F4A7C15L) >>> 32;
    return (int) ((mixed * groups) >>> 32);
  }
}
