package dev.semel.outbox;

import dev.semel.format.effect.EffectRow;
import dev.semel.outbox.effect.ChosenKeys;
import dev.semel.primary.report.EffectReport;
import dev.semel.primary.request.GroupRequest.ClaimKey;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * An effect's report, before the group of its chosen key has been asked.
 *
 * @param question null if no answer could change the report
 * @param refusal its row, if it is a kept refusal
 */
public record ListedEffect(
    EffectReport report,
    @Nullable EffectRow refusal,
    @Nullable List<ClaimKey> question,
    ChosenKeys keys) {
  public ListedEffect masked(UnaryOperator<byte[]> mask) {
    return new ListedEffect(report.masked(mask), refusal, question, keys);
  }

  /** Passes on the reports, in order, once every question has its answer. It blanks orphans. */
  public static void complete(
      List<ListedEffect> listed, Predicate<EffectRow> isOrphan, Consumer<List<EffectReport>> then) {
    List<EffectReport> reports =
        new ArrayList<>(listed.stream().map(ListedEffect::report).toList());
    AtomicInteger left = new AtomicInteger(1);
    Runnable onAnswer =
        () -> {
          if (left.decrementAndGet() == 0) {
            then.accept(reports);
          }
        };
    for (int i = 0; i < listed.size(); i++) {
      int index = i;
      ListedEffect each = listed.get(i);
      if (each.refusal != null && isOrphan.test(each.refusal)) {
        reports.set(index, each.report.blanked());
      } else if (each.question != null) {
        left.incrementAndGet();
        each.keys.mayBeShared(
            each.question,
            shared -> {
              reports.set(index, shared ? each.report.inDoubt() : each.report);
              onAnswer.run();
            });
      }
    }
    onAnswer.run();
  }
}
