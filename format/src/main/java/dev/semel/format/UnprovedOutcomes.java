package dev.semel.format;

import dev.semel.rows.Rows;
import dev.semel.vsr.log.Entry;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The effects of one destination that a restored log ends after its common entry. The lost history
 * may have dropped those entries and sent the effects again, with another outcome. A fenced
 * receiver always gives the same, so there only the effects that an operator gave up count.
 *
 * @param number the destination's
 */
public record UnprovedOutcomes(int number, String destination, List<Long> sequences) {
  /**
   * Finds none if the rows are past the common entry.
   *
   * @param entries all those after the rows' checkpoint
   */
  public static List<UnprovedOutcomes> after(Rows rows, long commonOp, List<Entry> entries) {
    GroupMetadata metadata = Applier.metadataAt(rows, commonOp, entries);
    if (metadata.op != commonOp) {
      return List.of();
    }
    Map<Integer, UnprovedOutcomes> found = new LinkedHashMap<>();
    for (Entry entry : entries) {
      // A new start for each entry, so that only one is unpacked at a time.
      metadata = metadata.asStored();
      new Applier(rows, metadata).add(List.of(entry), _ -> true);
      for (int number = 1; number <= metadata.destinations.size(); number++) {
        AppliedDestination applied = metadata.destinations.get(number - 1);
        for (long sequence : applied.touchedStored()) {
          if (applied.hasEnded(sequence) && mayEndOtherwise(applied, sequence)) {
            String name = applied.record().name();
            found
                .computeIfAbsent(number, it -> new UnprovedOutcomes(it, name, new ArrayList<>()))
                .sequences()
                .add(sequence);
          }
        }
      }
    }
    return found.values().stream().map(UnprovedOutcomes::sorted).toList();
  }

  private static boolean mayEndOtherwise(AppliedDestination applied, long sequence) {
    return applied.record().kind() != DestinationKind.FENCED
        || !applied.sequences().excused().within(List.of(new Range(sequence, sequence))).isEmpty();
  }

  private UnprovedOutcomes sorted() {
    return new UnprovedOutcomes(
        number, destination, sequences.stream().distinct().sorted().toList());
  }
}
