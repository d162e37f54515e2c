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

  public boolean isWholeKey() {
    return encoded.length == 0;
  }

  /** The keys of the named records' rows. There are none if it keeps the whole key. */
  public List<byte[]> rowKeys(AppKey appKey) {
    if (encoded.length <= NONE.encoded.length) {
      return List.of();
    }
    byte[] prefix = appKey.prefix();
    return new ByteReader(encoded).list(in -> joined(prefix, in.bytes()));
  }

  /** These names and those of some distinct rows of the same app key. */
  public KeptNames with(AppKey appKey, List<byte[]> rowKeys) {
    if (isWholeKey()) {
      return this;
    }
    List<byte[]> all = new ArrayList<>(rowKeys(appKey));
    for (byte[] key : rowKeys) {
      all.removeIf(earlier -> Arrays.equals(key, earlier));
    }
    all.addAll(rowKeys);
    int start = appKey.prefix().length;
    ByteWriter out = new ByteWriter(128).varint(all.size());
    for (byte[] key : all) {
      out.varint(key.length - start).raw(key, start, key.length - start);
    }
    return out.size() > MOST_BYTES ? WHOLE_KEY : new KeptNames(out.toArray());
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
