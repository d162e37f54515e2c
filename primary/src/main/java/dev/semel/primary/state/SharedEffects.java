package dev.semel.primary.state;

import dev.semel.app.ChainNames;
import dev.semel.format.AppKey;
import dev.semel.format.effect.EffectField;
import dev.semel.format.effect.EffectRow;
import java.util.zip.CRC32C;

/**
 * The effects of sequences and sagas, and their follow-ons. Each has the ID of one command, but
 * others of its key may have led to it, or wait behind it. So it also counts under an ID that its
 * key shares. See journal/decisions/applications/storing-is-emitting.md.
 */
public final class SharedEffects {
  private SharedEffects() {}

  public static boolean include(EffectRow effect) {
    return ChainNames.mayHoldUpOthers(effect) || effect.fields().number(EffectField.SHARED) != 0;
  }

  /** It is no command's ID. Keys that have the same one only wait for each other's effects. */
  public static long idOf(AppKey appKey) {
    CRC32C hash = new CRC32C();
    hash.update(appKey.prefix());
    return Long.MIN_VALUE | hash.getValue();
  }

  public static boolean isShared(long id) {
    return id < 0;
  }
}
