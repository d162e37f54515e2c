package dev.semel.format.effect;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.format.FeatureLevel;
import dev.semel.format.SystemTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A call that a command led to in the part of the log that a restore to an earlier time dropped. A
 * row of {@link SystemTable#LEDGER} lists those of one command, until its handlers have emitted
 * them again.
 *
 * @param head see {@link #headOf}
 * @param fate its answer, or why that is unknown
 */
public record LedgerCall(String destination, String head, byte[] body, EffectProgress fate) {
  // Releases have stored and compared the next three texts. They are codes, so never reword them.

  /** The fate of a call that was withdrawn for a reason which the restore has dropped. */
  public static final EffectProgress WITHDRAWAL_DROPPED =
      new EffectProgress.Unknown(
          "it never acted, but a restore has dropped what withdrew it; repeat it if it is still wanted, and otherwise resolve it as refused");

  /** Its fate if another history may have made it all the same. */
  public static final EffectProgress WITHDRAWAL_IN_DOUBT =
      new EffectProgress.Unknown(
          "a restore has dropped what withdrew it, and another history may have sent it under another ID");

  /** The last progress of such a call, once an operator has had it repeated under a new ID. */
  public static final EffectProgress MOVED =
      new EffectProgress.Unknown("it has been repeated under a new ID");

  public static boolean isDroppedWithdrawal(EffectProgress progress) {
    return progress.equals(WITHDRAWAL_DROPPED) || progress.equals(WITHDRAWAL_IN_DOUBT);
  }

  /** The key of the row for this effect's command. */
  public static byte[] rowKey(EffectRow effect) {
    return SystemTable.LEDGER.key().varint(effect.commandId()).toArray();
  }

  /**
   * {@link Intent#head}, and from level 13 the call's once name. A chain emits the stored calls of
   * other commands too, and only their names tell equal ones apart.
   */
  public static String headOf(EffectRow call, int featureLevel) {
    OnceName name = call.onceName();
    return name == null || featureLevel < FeatureLevel.STORED_EFFECTS
        ? call.intent().head()
        : call.intent().head() + "\n\n%016x%016x".formatted(name.high(), name.low());
  }

  public boolean isSameCall(String otherDestination, EffectRow call) {
    return destination.equals(otherDestination)
        && Arrays.equals(body, call.intent().body())
        && (head.equals(call.intent().head())
            || head.equals(headOf(call, FeatureLevel.STORED_EFFECTS)));
  }

  /** A row is its calls, one after another. */
  public void writeTo(ByteWriter out) {
    EffectProgress.write(fate, out.text(destination).text(head).bytes(body));
  }

  public static List<LedgerCall> decodeRow(byte[] value) {
    List<LedgerCall> calls = new ArrayList<>();
    for (ByteReader in = new ByteReader(value); in.hasMore(); ) {
      calls.add(new LedgerCall(in.text(), in.text(), in.bytes(), EffectProgress.readFrom(in)));
    }
    return calls;
  }
}
