package dev.semel.storage.rocks;

import dev.semel.storage.DamagedDisk;
import dev.semel.storage.Envelope;
import dev.semel.storage.Folders;
import dev.semel.vsr.ByteReader;
import dev.semel.vsr.ByteWriter;
import dev.semel.vsr.Checkpoint;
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
record Catalog(long flush, int nextGeneration, Map<Integer, GroupState> groups) {
  static final String NAME = "catalog";
  static final int VERSION = 2;

  /** Generation 0 holds the store's own row. */
  static final Catalog BLANK = new Catalog(0, 1, Map.of());

  static Catalog read(Path folder) throws DamagedDisk, IOException {
    return decode(Files.readAllBytes(folder.resolve(NAME)));
  }

  /** Replaces the file, atomically and durably. */
  void write(Path folder) throws IOException {
    Folders.replace(folder.resolve(NAME), encode());
  }

  byte[] encode() {
    return Envelope.wrap(
        VERSION,
        out ->
            out.varint(flush)
                .varint(nextGeneration)
                .list(new TreeMap<>(groups).entrySet(), Catalog::writeGroup));
  }

  static Catalog decode(byte[] file) throws DamagedDisk, IOException {
    return Envelope.unwrap("the state store's " + NAME, file, VERSION, Catalog::readFrom);
  }

  private static Catalog readFrom(ByteReader in) {
    Catalog catalog = new Catalog(in.varint(), in.varint32(), new TreeMap<>());
    in.list(Catalog::readGroup).forEach(each -> catalog.groups.put(each.getKey(), each.getValue()));
    return catalog;
  }

  private static void writeGroup(Map.Entry<Integer, GroupState> group, ByteWriter out) {
    GroupState state = group.getValue();
    out.varint(group.getKey()).varint(state.generation());
    Objects.requireNonNull(state.checkpoint()).writeTo(out);
    out.varint(state.horizonSeconds()).list(state.tables(), (each, to) -> to.varint(each.bucket()));
  }

  private static Map.Entry<Integer, GroupState> readGroup(ByteReader in) {
    int group = in.varint32();
    int generation = in.varint32();
    Checkpoint checkpoint = Checkpoint.readFrom(in);
    long horizonSeconds = in.varint();
    List<Table> tables = in.list(item -> Table.found(generation, item.varint()));
    return Map.entry(
        group, new GroupState(generation, checkpoint, horizonSeconds, tables, List.of()));
  }
}
