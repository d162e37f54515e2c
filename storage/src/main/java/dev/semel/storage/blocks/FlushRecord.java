package dev.semel.storage.blocks;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.storage.ChecksummedFile;
import dev.semel.storage.DamagedDisk;
import dev.semel.storage.Disk;
import dev.semel.storage.NewerFormat;
import dev.semel.storage.SyncedReads;
import dev.semel.vsr.log.Checkpoint;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * How far each group had come at the last flush. RocksDB takes a damaged end of its manifest for a
 * crash, and opens in an earlier state without a word, so a boot checks it against this file.
 */
public record FlushRecord(List<Flushed> groups) {
  public static final String NAME = "checkpoints";

  private static final int VERSION = 2;

  /** One group at the last flush. */
  public record Flushed(int group, Checkpoint checkpoint) {}

  static FlushRecord readFrom(Disk disk) throws DamagedDisk, IOException {
    int bytes = Math.toIntExact(disk.size(NAME));
    return decode(SyncedReads.read("the state store's ", NAME, name -> disk.read(name, 0, bytes)));
  }

  public static FlushRecord decode(byte[] file) throws DamagedDisk, NewerFormat {
    return ChecksummedFile.unwrap(
        "the state store's " + NAME,
        file,
        VERSION,
        in -> new FlushRecord(in.list(FlushRecord::read)));
  }

  public byte[] encode() {

    return ChecksummedFile.wrap(VERSION, out -> out.list(groups, FlushRecord::write));
  }

  public Map<Integer, Checkpoint> checkpoints() {
    Map<Integer, Checkpoint> checkpoints = new TreeMap<>();
    groups.forEach(each -> checkpoints.put(each.group, each.checkpoint));
    return checkpoints;
  }

  /** Throws unless every group has come at least as far as this record says. */
  void checkReachedBy(Map<Integer, GroupState> states) throws DamagedDisk {
    for (Flushed flushed : groups) {
      GroupState state = states.get(flushed.group);
      if (state == null || state.checkpoint().op() < flushed.checkpoint.op()) {
        throw new DamagedDisk(
            "the state store has lost group %d's checkpoint at op %d"
                .formatted(flushed.group, flushed.checkpoint.op()));
      }
    }
  }

  private static Flushed read(ByteReader in) {
    return new Flushed(in.varint32(), Checkpoint.readFrom(in));
  }

  private static void write(Flushed flushed, ByteWriter out) {
    flushed.checkpoint.writeTo(out.varint(flushed.group));
  }
}
