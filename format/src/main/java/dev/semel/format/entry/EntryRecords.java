package dev.semel.format.entry;

import dev.semel.base.ByteReader;
import dev.semel.format.FeatureLevel;
import dev.semel.format.RowKey;
import dev.semel.format.destination.SequenceSet;
import dev.semel.format.entry.EntryFormat.Step;
import dev.semel.rows.Block;
import dev.semel.rows.BlockCompressor;
import dev.semel.rows.BlockReader;
import dev.semel.rows.Change;
import dev.semel.rows.Row;
import dev.semel.rows.RowHash;
import dev.semel.vsr.log.Entry;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What one entry does to applications' records. Unlike an {@link Applier}, it needs no earlier
 * entry, so it reads only those that follow a group's first one of level 6, which have no
 * dictionary.
 */
public final class EntryRecords {
  private static final Step[] STEPS = Step.values();
  private static final byte[] NO_DICTIONARY = BlockCompressor.PLAIN.dictionary();

  private final Predicate<byte[]> wanted;

  /**
   * Each row's last change in each bucket, since an entry keeps changes in order only within one.
   */
  private final Map<RowKey, List<Change>> changes = new LinkedHashMap<>();

  private EntryRecords(Predicate<byte[]> wanted) {
    this.wanted = wanted;
  }

  /**
   * The state in which the entry leaves each wanted row that it changes, in an order that it fixes.
   */
  public static List<Change> of(Entry entry, Predicate<byte[]> wanted) {
    EntryRecords records = new EntryRecords(wanted);
    if (entry.kind() == Entry.Kind.DECISIONS) {
      records.read(entry.body());
    }
    return records.changes.values().stream().map(EntryRecords::net).toList();
  }

  /** A row has a value in at most one bucket. */
  private static Change net(List<Change> byBucket) {
    for (Change change : byBucket) {
      if (change.value() != null) {
        return change;
      }
    }
    return byBucket.getFirst();
  }

  private void add(byte[] key, byte @Nullable [] value, long bucket) {
    if (wanted.test(key)) {
      List<Change> byBucket = changes.computeIfAbsent(new RowKey(key), _ -> new ArrayList<>(1));
      byBucket.removeIf(it -> it.bucket() == bucket);
      byBucket.add(new Change(key, value, bucket));
    }
  }

  private void read(byte[] body) {
    ByteReader in = new ByteReader(body);
    EntryFormat.skipHeader(in, FeatureLevel.read(in, "an entry"));
    int stepsLength = in.varint32() - 1;
    if (stepsLength >= 0) {
      readSteps(body, in.skip(stepsLength), stepsLength);
    } else {
      Block empty = Block.readFrom(in, body, 0, RowHash.UNKEYED, NO_DICTIONARY);
      int length = in.varint32();
      byte[] steps = BlockReader.ofThread().tail(empty, in.skip(length), length);
      readSteps(steps, 0, steps.length);
    }
    while (in.hasMore()) {
      Block block = Block.readFrom(in, body, 0, RowHash.UNKEYED, NO_DICTIONARY);
      BlockReader.ofThread().open(block).forEach((key, value) -> add(key, value, block.bucket()));
      int tailLength = in.varint32();
      if (tailLength > 0) {
        in.skip(tailLength);
        in.varint(); // The count of its effects.
      }
    }
  }

  private void readSteps(byte[] steps, int offset, int length) {
    ByteReader in = new ByteReader(steps, offset, length);
    byte[] key = new byte[0];
    while (in.hasMore()) {
      int start = in.varint32();
      int kind = start & EntryFormat.ESCAPE;
      int number = start >> EntryFormat.STEP_BITS;
      if (kind == EntryFormat.ESCAPE) {
        kind += number;
        number = in.varint32();
      }
      Step step = STEPS[kind];
      if (step == Step.PUT || step == Step.INSERT || step == Step.DELETE) {
        key = Applier.nextKey(key, number, in, steps);
        add(key, step == Step.DELETE ? null : in.bytes(), Row.PERMANENT);
      } else {
        var _ = fieldsOf(step, in);
      }
    }
  }

  /**
   * Passes over a step. It is an expression, so that a new kind of step cannot be forgotten here.
   */
  private static Object fieldsOf(Step step, ByteReader in) {
    return switch (step) {
      case PUT, INSERT, DELETE, EMIT, EMIT_WITH_HANDLER, FEATURE_LEVEL -> step;
      case AMEND, CLOSE, UNCERTAIN, SKIP -> in.varint();
      case CLOSE_WITH_ANSWER -> in.varint() + in.varint() + in.skip(in.varint32());
      case ANSWER -> in.varint() + in.varint() + in.varint() + in.skip(in.varint32());
      case DESTINATION -> AppliedDestination.readRecord(in, FeatureLevel.TAGGED_FIELDS);
      case DICTIONARY, GROUP_FIELD -> in.skip(in.varint32());
      case ROW_HASH -> in.skip(2 * Long.BYTES);
      case EXCUSE -> List.of(SequenceSet.readRange(in), in.bool());
    };
  }
}
