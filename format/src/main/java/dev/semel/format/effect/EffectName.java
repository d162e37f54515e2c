package dev.semel.format.effect;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.format.AppKey;
import dev.semel.format.SystemTable;
import org.jspecify.annotations.Nullable;

/**
 * The name under which one key's handlers emit and cancel effects. Several effects may share it.
 */
public record EffectName(String app, String key, String name) {
  /** Null if the effect has no name. */
  public static @Nullable EffectName of(EffectRow row) {
    Terms terms = row.intent().terms();
    return terms == null || terms.name().isEmpty() ? null : of(row.appKey(), terms.name());
  }

  public static EffectName of(AppKey appKey, String name) {
    return new EffectName(appKey.app(), appKey.key(), name);
  }

  /** Stands for all of a key's calls, even those with no name. */
  public static EffectName ofWholeKey(AppKey appKey) {
    return of(appKey, "");
  }

  public boolean isWholeKey() {
    return name.isEmpty();
  }

  public static EffectName ofCancellation(byte[] rowKey) {
    ByteReader in = new ByteReader(rowKey);
    in.skip(SystemTable.CANCELLATIONS.key().size());
    return new EffectName(in.text(), in.text(), in.text());
  }

  public byte[] cancellationKey() {
    return in(SystemTable.CANCELLATIONS).toArray();
  }

  /** What the {@link #keyOf} each of its effects starts with. */
  public byte[] prefix() {
    return in(SystemTable.EFFECT_NAMES).toArray();
  }

  public byte[] keyOf(int destination, long sequence) {
    return in(SystemTable.EFFECT_NAMES).varint(destination).varint(sequence).toArray();
  }

  private ByteWriter in(SystemTable table) {
    return table.key().text(app).text(key).text(name);
  }
}
