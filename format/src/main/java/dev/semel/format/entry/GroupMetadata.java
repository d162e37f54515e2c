package dev.semel.format.entry;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.format.CommandId;
import dev.semel.format.EntryTime;
import dev.semel.format.FeatureLevel;
import dev.semel.format.Fields;
import dev.semel.format.GroupField;
import dev.semel.format.RowKey;
import dev.semel.format.destination.SequenceSet;
import dev.semel.rows.Change;
import dev.semel.rows.Row;
import dev.semel.rows.RowHash;
import dev.semel.rows.Rows;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The row that holds a group's clock, expiry watermark, dictionary and destinations. The {@link
 * Applier} derives its counters from the steps, so entries need not carry them.
 */
public final class GroupMetadata {

  long op;
  EntryTime time = EntryTime.NONE;
  Fields<GroupField> fields = Fields.none();
  long clockMillis;
  long watermarkSeconds;
  long lastCommandId;

  /** The last command ID in the copy that a release below feature level 5 last restored. */
  long restoredCommandId;

  byte[] dictionary = new byte[0];
  RowHash rowHash = RowHash.UNKEYED;
  int featureLevel = FeatureLevel.BLOCKS;

  /** Destination number n is at index n - 1. None is ever removed, so no number is used twice. */
  final List<AppliedDestination> destinations = new ArrayList<>();

  private GroupMetadata() {}

  public static GroupMetadata read(Rows rows) {
    Row row = rows.get(RowKey.ofMetadata());
    return decode(row == null ? null : row.value());
  }

  static GroupMetadata decode(byte @Nullable [] value) {
    GroupMetadata metadata = new GroupMetadata();
    if (value != null) {
      ByteReader in = new ByteReader(value);
      int version = FeatureLevel.read(in, "the stored state");
      metadata.op = in.varint();
      metadata.clockMillis = in.varint();
      metadata.watermarkSeconds = in.varint();
      metadata.lastCommandId = in.varint();
      metadata.dictionary = in.bytes();
      metadata.destinations.addAll(in.list(item -> AppliedDestination.readFrom(item, version)));
      if (version > 1) {
        metadata.restoredCommandId = in.varint();
        metadata.rowHash = new RowHash(in.int64(), in.int64());
        metadata.featureLevel = in.varint32();
      }
      if (version >= FeatureLevel.TAGGED_FIELDS) {
        metadata.time = EntryTime.readFrom(in);
        metadata.fields = Fields.readFrom(in);
      }
      if (in.hasMore()) {
        metadata.destinations.forEach(
            it -> it.sequences().uncertain.addAll(in.list(SequenceSet::readRange)));
      }
    }
    return metadata;
  }

  Change toChange() {
    return new Change(RowKey.ofMetadata(), encode(), Row.PERMANENT);
  }

  /** The row's value. */
  public byte[] encode() {
    ByteWriter out = new ByteWriter();
    FeatureLevel.write(featureLevel, out);
    out.varint(op)
        .varint(clockMillis)
        .varint(watermarkSeconds)
        .varint(lastCommandId)
        .bytes(dictionary);
    out.list(destinations, AppliedDestination::writeTo);
    out.varint(restoredCommandId);
    out.int64(rowHash.secret()).int64(rowHash.mask()).varint(featureLevel);
    time.writeTo(out);
    fields.writeTo(out);
    if (destinations.stream().anyMatch(each -> !each.sequences().uncertain.isEmpty())) {
      destinations.forEach(each -> out.list(each.sequences().uncertain, SequenceSet::writeRange));
    }
    return out.toArray();
  }

  /** The last entry that this reflects. */
  public long op() {
    return op;
  }

  /** The time of the last entry that has one. */
  public EntryTime time() {
    return time;
  }

  public Fields<GroupField> fields() {
    return fields;
  }

  /** How long the group has had a primary, in all. */
  public long clockMillis() {
    return clockMillis;
  }

  public long watermarkSeconds() {
    return watermarkSeconds;
  }

  public long lastCommandId() {
    return lastCommandId;
  }

  /** Whether a release below feature level 5 has restored the log under the same cluster's name. */
  public boolean wasRestoredInPlace() {
    return restoredCommandId != CommandId.NONE;
  }

  void onRestore() {
    restoredCommandId = Math.max(lastCommandId, CommandId.NONE + 1);
  }

  /** What the next entry is compressed with; empty if nothing. */
  public byte[] dictionary() {
    return dictionary;
  }

  /** How blocks hash their keys; {@link RowHash#UNKEYED} until a primary has drawn a secret. */
  public RowHash rowHash() {
    return rowHash;
  }

  /** The group's {@link FeatureLevel}, which every member has said that it supports. */
  public int featureLevel() {
    return featureLevel;
  }

  /** In order of number, from 1. */
  public List<AppliedDestination> destinations() {
    return destinations;
  }
}
