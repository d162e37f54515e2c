package dev.semel.format.entry;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.base.Digests;
import dev.semel.format.Fields;
import dev.semel.format.GroupField;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What drew and kept the idempotency keys of the histories that restores left behind. A run that is
 * made again may trust its keys only on the same basis.
 *
 * @param code the {@link #codeOf code} that those histories ran
 * @param lifetimesMillis for each name, the shortest time for which they knew it to keep a key. It
 *     is 0 if they may have called the name with no key.
 * @param otherUntilMillis until this wall time, some such history may have had another basis
 */
public record KeyBasis(long code, Map<String, Long> lifetimesMillis, long otherUntilMillis) {
  /** In place of a wall time, if nothing bounds it. */
  public static final long ALWAYS = Long.MAX_VALUE;

  /** That of a restore by a release which stored none. */
  private static final KeyBasis UNKNOWN = new KeyBasis(0, Map.of(), ALWAYS);

  /**
   * A hash of a group's jars and their settings. It covers the deployment's number, so a rollback
   * does not hide what ran in between.
   */
  public static long codeOf(Fields<GroupField> group) {
    ByteWriter jars = new ByteWriter().bytes(group.bytes(GroupField.DEPLOYMENT));
    return Digests.sha256(jars, group.bytes(GroupField.DEPLOYED_SETTINGS)).getLong();
  }

  public static KeyBasis of(Fields<GroupField> group) {
    ByteReader in = group.reader(GroupField.KEY_BASIS);
    if (!in.hasMore()) {
      return UNKNOWN;
    }
    long code = in.int64();
    Map<String, Long> lifetimes = new TreeMap<>();
    for (int left = in.varint32(); left > 0; left--) {
      lifetimes.put(in.text(), in.varint());
    }
    return new KeyBasis(code, lifetimes, in.varint());
  }

  public byte[] encode() {
    return new ByteWriter()
        .int64(code)
        .list(
            List.copyOf(new TreeMap<>(lifetimesMillis).entrySet()),
            (each, item) -> item.text(each.getKey()).varint(each.getValue()))
        .varint(otherUntilMillis)
        .toArray();
  }

  /** This basis of a new restore, for the histories that earlier ones left behind as well. */
  public KeyBasis after(GroupMetadata restored) {
    if (RestoreDoubts.of(restored).all().isEmpty()) {
      return this;
    }
    KeyBasis earlier = of(restored.fields());
    long twinsEnd = restored.fields().number(GroupField.TWINS_END);
    long until = twinsEnd == 0 ? ALWAYS : twinsEnd;
    if (earlier.code == code && earlier.lifetimesMillis.equals(lifetimesMillis)) {
      until = Math.min(until, earlier.otherUntilMillis);
    }
    return new KeyBasis(code, lifetimesMillis, Math.max(until, otherUntilMillis));
  }

  /** Whether every twin of a run, none of which is earlier than this, ran the group's code. */
  public boolean isSharedBy(Fields<GroupField> group, long earliestMillis) {
    return earliestMillis > otherUntilMillis && code == codeOf(group);
  }
}
