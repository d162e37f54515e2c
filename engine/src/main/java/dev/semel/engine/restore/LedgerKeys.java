package dev.semel.engine.restore;

import dev.semel.format.Fields;
import dev.semel.format.GroupField;
import dev.semel.format.destination.DestinationKind;
import dev.semel.format.destination.DestinationRecord;
import dev.semel.format.entry.AppliedDestination;
import dev.semel.format.entry.GroupMetadata;
import dev.semel.format.entry.KeyBasis;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Finds the {@link KeyBasis} of all the states from which a lost history may have made a call. */
final class LedgerKeys {
  private final Map<String, Long> lifetimesMillis = new TreeMap<>();
  private Fields<GroupField> restored = Fields.none();
  private List<Long> issuedInRestored = List.of();
  private boolean isFirst = true;
  private boolean hasCodeVaried;
  private boolean hasPeriodVaried;

  /** Takes the restored state first. Null stands for a state that the archive lacks. */
  void add(@Nullable GroupMetadata state) {
    if (state == null) {
      hasCodeVaried = true;
      hasPeriodVaried = true;
      return;
    } else if (isFirst) {
      isFirst = false;
      restored = state.fields();
      issuedInRestored = state.destinations().stream().map(it -> it.sequences().issued()).toList();
    }
    hasCodeVaried |=
        differs(state, GroupField.DEPLOYMENT) || differs(state, GroupField.DEPLOYED_SETTINGS);
    hasPeriodVaried |= differs(state, GroupField.ROOT_PERIOD);
    Set<String> named = new HashSet<>();
    for (int index = state.destinations().size() - 1; index >= 0; index--) {
      AppliedDestination destination = state.destinations().get(index);
      DestinationRecord record = destination.record();
      if (record.isRetired()) {
        continue;
      }
      boolean isNewestKind = named.add(record.name());
      long issuedAtCut = index < issuedInRestored.size() ? issuedInRestored.get(index) : 0;
      if (record.kind() == DestinationKind.IDEMPOTENCY_KEY) {
        lifetimesMillis.merge(record.name(), record.keyLifetimeMillis(), Math::min);
      } else if (isNewestKind || destination.sequences().issued() != issuedAtCut) {
        lifetimesMillis.put(record.name(), 0L);
      }
    }
  }

  private boolean differs(GroupMetadata state, GroupField field) {
    return !Arrays.equals(state.fields().bytes(field), restored.bytes(field));
  }

  KeyBasis basis() {
    return new KeyBasis(
        KeyBasis.codeOf(restored), lifetimesMillis, hasCodeVaried ? KeyBasis.ALWAYS : 0);
  }

  /** Whether the periods that commands' roots are drawn from have had several lengths. */
  boolean hasPeriodVaried() {
    return hasPeriodVaried;
  }

  /** An open effect may first have been sent after the cut, while keys were kept for less long. */
  DestinationRecord withShortestLifetime(DestinationRecord record) {
    long shortest = lifetimesMillis.getOrDefault(record.name(), 0L);
    return shortest == 0
        ? record
        : record.withKeyLifetime(Math.min(shortest, record.keyLifetimeMillis()));
  }
}
