package dev.semel.outbox;

import dev.semel.format.effect.EffectRow;
import dev.semel.primary.report.EffectReport;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * An effect's report, before the primary has checked whether its key was purged.
 *
 * @param refusal its row, if it is a kept refusal
 */
public record ListedEffect(EffectReport report, @Nullable EffectRow refusal) {
  static ListedEffect of(EffectReport report, EffectRow row) {
    return new ListedEffect(report, row.isKeptRefusal() ? row : null);
  }

  public ListedEffect masked(UnaryOperator<byte[]> mask) {
    return new ListedEffect(report.masked(mask), refusal);
  }

  /** The report, which is blank for an orphan's refusal. */
  public EffectReport shown(Predicate<EffectRow> isOrphan) {
    return refusal != null && isOrphan.test(refusal) ? report.blanked() : report;
  }
}
