package dev.semel.format.effect;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.format.AppKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The records that a chain of runs has used, which stay for as long as the chain waits. It holds
 * the end of each one's row key, after the app key's prefix.
 */
public final class KeptNames {
  /** Every effect of a chain holds the names, so a chain with more keeps its whole key instead. */
  public static final int MOST_BYTES = 1024;

  /** Those of a chain that has not begun. */
  public static final KeptNames NONE = new KeptNames(new byte[] {0});

  /** Also what an effect from below feature level 6 keeps, since it stores no names. */
  public static final KeptNames WHOLE_KEY = new KeptNames(new byte[0]);

  private final byte[] encoded;

  public KeptNames(byte[] encoded) {
    this.encoded = encoded;
  }

  public static KeptNames of(EffectRow effect) {
    return new KeptNames(effect.fields().bytes(EffectField.KEPT));
  }

  /** Whether an effect's chain may have begun below feature level 6, with any number of names. */
  public static boolean areUnknown(EffectRow effect) {
    return of(effect).isWholeKey() && effect.fields().number(EffectField.MANY_NAMES) == 0;
  }

  public boolean isWholeKey() {
    return encoded.length == 0;
  }

  /** The keys of the named records' rows. There are none if it keeps the whole key. */
  public List<byte[]> rowKeys(AppKey appKey) {
    List<byte[]> keys = new ArrayList<>();
    if (!isWholeKey()) {
      for (ByteReader in = names(); in.hasMore(); ) {
        keys.add(joined(appKey.prefix(), in.bytes()));
      }
    }
    return keys;
  }

  /** The names as handlers know them. */
  public List<String> recordNames() {
    List<String> all = new ArrayList<>();
    if (!isWholeKey()) {
      for (ByteReader in = names(); in.hasMore(); ) {
        all.add(in.text().substring(1));
      }
    }
    return all;
  }

  /** These names and those of some distinct rows of the same app key. */
  public KeptNames with(AppKey appKey, List<byte[]> rowKeys) {
    if (isWholeKey()) {
      return this;
    }
    int start = appKey.prefix().length;
    int length = encoded.length;
    for (int i = 0; i < rowKeys.size() && length <= MOST_BYTES; i++) {
      int nameBytes = rowKeys.get(i).length - start;
      length += has(rowKeys.get(i), start) ? 0 : ByteWriter.varintBytes(nameBytes) + nameBytes;
    }
    if (length == encoded.length || length > MOST_BYTES) {
      return length == encoded.length ? this : WHOLE_KEY;
    }
    ByteWriter out = new ByteWriter(length).raw(encoded);
    for (byte[] key : rowKeys) {
      if (!has(key, start)) {
        out.varint(key.length - start).raw(key, start, key.length - start);
      }
    }
    return new KeptNames(out.array());
  }

  private boolean has(byte[] key, int start) {
    for (ByteReader in = names(); in.hasMore(); ) {
      int length = in.varint32();
      int at = in.skip(length);
      if (Arrays.equals(encoded, at, at + length, key, start, key.length)) {
        return true;
      }
    }
    return false;
  }

  /** They follow a zero byte, which tells no names from no field. */
  private ByteReader names() {
    return new ByteReader(encoded, 1, encoded.length - 1);
  }

  /** Never modified. */
  public byte[] encode() {
    return encoded;
  }

  private static byte[] joined(byte[] prefix, byte[] end) {
    byte[] key = Arrays.copyOf(prefix, prefix.length + end.length);
    System.arraycopy(end, 0, key, prefix.length, end.length);
    return key;
  }
}
