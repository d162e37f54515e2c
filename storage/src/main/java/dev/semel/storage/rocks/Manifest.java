package dev.semel.storage.rocks;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.storage.ChecksummedFile;
import dev.semel.storage.DamagedDisk;
import dev.semel.storage.Folders;
import dev.semel.vsr.log.Checkpoint;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The file that says which rows of RocksDB count, and at which checkpoints. Replacing it is what
 * commits a flush.
 *
 * @param flush counts the flushes; 0 in a new store
 */
record Manifest(long flush, int nextGeneration, Map<Integer, GroupState> groups) {
  /** The name is part of the stored format. */
  static final String NAME = "catalog";

  static final int VERSION = 2;

  /** Generation 0 holds the store's own row. */
  static final Manifest BLANK = new Manifest(0, 1, Map.of());

  static Manifest read(Path folder) throws DamagedDisk, IOException {
    return decode(Files.readAllBytes(folder.resolve(NAME)));
  }

  /** Replaces the file, atomically and durably. */
  void write(Path folder) throws IOException {
    Folders.replace(folder.resolve(NAME), encode());
  }

  byte[] encode() {
    return ChecksummedFile.wrap(
        VERSION,
        out ->
            out.varint(flush)
                .varint(nextGeneration)
                .list(new TreeMap<>(groups).entrySet(), Manifest::writeGroup));
  }

  static Manifest decode(byte[] file) throws DamagedDisk, IOException {
    return ChecksummedFile.unwrap("the state store's " + NAME, file, VERSION, Manifest::readFrom);
  }

  private static Manifest readFrom(ByteReader in) {
    Manifest manifest = new Manifest(in.varint(), in.varint32(), new TreeMap<>());
    in.list(Manifest::readGroup)
        .forEach(each -> manifest.groups.put(each.getKey(), each.getValue()));
    return manifest;
  }

  private static void writeGroup(Map.Entry<Integer, GroupState> group, ByteWriter out) {
    GroupState state = group.getValue();
    out.varint(group.getKey()).varint(state.generation());
    Objects.requireNonNull(state.checkpoint()).writeTo(out);
    out.varint(state.watermarkSeconds())
        .list(state.tables(), (each, to) -> to.varint(each.bucket()));
  }

  private static Map.Entry<Integer, GroupState> readGroup(ByteReader in) {
    int group = in.varint32();
    int generation = in.varint32();
    Checkpoint checkpoint = Checkpoint.readFrom(in);
    long watermarkSeconds = in.varint();
    List<BucketTable> tables = in.list(item -> BucketTable.found(generation, item.varint()));
    return Map.entry(
        group, new GroupState(generation, checkpoint, watermarkSeconds, tables, List.of()));
  }
}
