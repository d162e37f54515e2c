package dev.semel.format.entry;

import static java.util.stream.Collectors.joining;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.format.GroupField;
import dev.semel.format.destination.RestoreRecord;
import dev.semel.format.effect.EffectField;
import dev.semel.format.effect.EffectRow;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The restores of a group after which another history may have gone on to act: those to an earlier
 * time, and those from an incomplete archive. That history may have run the outcome handlers of the
 * commands that both share, and sent what they emit under other IDs.
 *
 * @param all oldest first
 */
public record RestoreDoubts(List<Doubt> all) {
  /**
   * One such restore.
   *
   * @param throughCommandId the last command that both histories may share
   * @param sinceMillis the wall time at which they parted, or 0 if the log did not show it
   * @param addresses where the other history called each third party, as far as is known
   * @param overlapMillis for how long the restored log had gone on after they parted. A run in that
   *     time may have repeated one that the other history had made so much earlier.
   */
  public record Doubt(
      long throughCommandId, long sinceMillis, Map<String, String> addresses, long overlapMillis) {
    private void writeTo(ByteWriter out) {
      out.varint(throughCommandId).varint(sinceMillis);
      out.list(
          List.copyOf(new TreeMap<>(addresses).entrySet()),
          (address, item) -> item.text(address.getKey()).text(address.getValue()));
    }

    private static Doubt readFrom(ByteReader in) {
      Doubt doubt = new Doubt(in.varint(), in.varint(), new TreeMap<>(), 0);
      for (int left = in.varint32(); left > 0; left--) {
        doubt.addresses.put(in.text(), in.text());
      }
      return doubt;
    }
  }

  /** A restore below feature level 5 left only a command ID, and counts as the first doubt. */
  public static RestoreDoubts of(GroupMetadata metadata) {
    byte[] stored = metadata.fields.bytes(GroupField.RESTORE_DOUBTS);
    if (stored.length > 0) {
      ByteReader in = new ByteReader(stored);
      List<Doubt> all = new ArrayList<>(in.list(Doubt::readFrom));
      if (in.hasMore()) { // Restores below feature level 8 stored no overlaps.
        all.replaceAll(
            it -> new Doubt(it.throughCommandId, it.sinceMillis, it.addresses, in.varint()));
      }
      return new RestoreDoubts(all);
    }
    return new RestoreDoubts(
        metadata.wasRestoredInPlace()
            ? List.of(new Doubt(metadata.restoredCommandId, 0, Map.of(), 0))
            : List.of());
  }

  /** The value of {@link GroupField#RESTORE_DOUBTS} after one more restore. */
  public byte[] encodeWith(Doubt next) {
    List<Doubt> longer = new ArrayList<>(all);
    longer.add(next);
    ByteWriter out = new ByteWriter().list(longer, Doubt::writeTo);
    longer.forEach(doubt -> out.varint(doubt.overlapMillis));
    return out.toArray();
  }

  /**
   * By how much a timer's twin may have been due before it, if so many doubts came before the
   * timer.
   */
  public long overlapMillis(long earlierDoubts) {
    return all.stream().skip(earlierDoubts).mapToLong(Doubt::overlapMillis).max().orElse(0);
  }

  /** Whether another history may have gone on with this effect's chain. */
  public boolean covers(EffectRow row) {
    return !all.isEmpty()
        && (row.commandId() <= all.getLast().throughCommandId || twinMillis(row) != 0)
        && !isNew(row);
  }

  /** Whether its chain began with an effect that was stored after all of these, with no twin. */
  public boolean isNew(EffectRow row) {
    return !all.isEmpty() && row.fields().number(EffectField.AFTER_RESTORES) == all.size();
  }

  /** Whether more than one of these restores has left such a history behind. */
  public boolean coversRepeatedly(EffectRow row) {
    return covering(row).count() > 1;
  }

  /**
   * Notes that an operator has found that no other history made this call. None can then have made
   * the calls that follow from its outcome either.
   */
  public EffectRow cleared(EffectRow row) {
    return covers(row)
        ? row.withFields(row.fields().with(EffectField.DOUBTS_CLEARED, all.size()))
        : row;
  }

  /** Whether the effect has been {@link #cleared} since the latest of these restores. */
  public boolean isCleared(EffectRow row) {
    return row.fields().number(EffectField.DOUBTS_CLEARED) == all.size();
  }

  /**
   * No other history made a call of its own in this covered effect's chain before this wall time.
   */
  public long sinceMillis(EffectRow row) {
    return twinMillis(row) != 0
        ? twinMillis(row)
        : covering(row).mapToLong(Doubt::sinceMillis).min().orElseThrow();
  }

  /** No lost history ran anything of its own in this group before this wall time. */
  public long partingMillis() {
    return Math.max(1, all.stream().mapToLong(Doubt::sinceMillis).min().orElse(0));
  }

  /** Where other histories may have made such a call. Several addresses match no single one. */
  public String origin(EffectRow row, String destination) {
    return covering(row)
        .map(doubt -> doubt.addresses.getOrDefault(destination, RestoreRecord.UNNAMED_ADDRESS))
        .distinct()
        .collect(joining(" or "));
  }

  private Stream<Doubt> covering(EffectRow row) {
    return all.stream()
        .filter(doubt -> row.commandId() <= doubt.throughCommandId || twinMillis(row) != 0);
  }

  /** See {@link EffectField#TWIN_MILLIS}. */
  public static long twinMillis(EffectRow row) {
    return row.fields().number(EffectField.TWIN_MILLIS);
  }
}
