package dev.semel.lab.cost;

import com.sun.management.ThreadMXBean;
import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.engine.Engine;
import dev.semel.storage.DamagedDisk;
import dev.semel.storage.StateStore;
import dev.semel.storage.blocks.BlockStore;
import dev.semel.storage.rocks.StoreFolder;
import dev.semel.vsr.log.Checkpoint;
import dev.semel.vsr.log.Entry;
import dev.semel.vsr.log.Member;
import dev.semel.vsr.log.Members;
import dev.semel.vsr.message.Message;
import dev.semel.vsr.message.MessageCodec;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What one backup makes of some groups' entries: it reads each from a prepare of its own, and
 * checkpoints them into a real store. Its replica and its log are left out. Linux only.
 *
 * @param sentBytes those of the prepares
 * @param storedBytes all that the store wrote, so a row that it writes again counts again
 */
record BackupCounts(long sentBytes, long allocatedBytes, long storedBytes) {
  private static final Members MEMBERS = new Members(0, List.of(new Member(1, 1)));

  /** {@code logs} has each group's entries, in the parts that its checkpoints take. */
  static BackupCounts of(List<List<List<Entry>>> logs, Path folder)
      throws IOException, DamagedDisk, InterruptedException {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long sentBytes = 0;
    long allocatedBytes = 0;
    try (StoreFolder opened = StoreFolder.open(folder, BlockStore.Settings.DEFAULT)) {
      StateStore store = opened.store();
      long writtenBefore = writtenBytes();
      for (int part = 0; part < logs.getFirst().size(); part++) {
        for (int group = 0; group < logs.size(); group++) {
          List<byte[]> frames =
              logs.get(group).get(part).stream().map(BackupCounts::frame).toList();
          sentBytes += frames.stream().mapToLong(frame -> frame.length).sum();
          allocatedBytes -= threads.getCurrentThreadAllocatedBytes();
          checkpoint(store, group, frames);
          allocatedBytes += threads.getCurrentThreadAllocatedBytes();
        }
        store.flush();
        awaitKeyMaps(store, logs.size());
      }
      return new BackupCounts(sentBytes, allocatedBytes, writtenBytes() - writtenBefore);
    }
  }

  /** Another thread builds them by the clock, and a write allocates more until they are there. */
  private static void awaitKeyMaps(StateStore store, int groups) throws InterruptedException {
    while (!IntStream.range(0, groups).allMatch(store::prepareToLead)) {
      Thread.sleep(10);
    }
  }

  private static byte[] frame(Entry entry) {
    ByteWriter out = new ByteWriter();
    long before = entry.op() - 1;
    MessageCodec.write(new Message.Prepare(1, before, 1, 0, List.of(entry), before, before), out);
    return out.toArray();
  }

  private static void checkpoint(StateStore store, int group, List<byte[]> frames) {
    List<Entry> entries = new ArrayList<>();
    for (byte[] frame : frames) {
      entries.addAll(
          ((Message.Prepare) MessageCodec.readInPlace(new ByteReader(frame), frame)).entries());
    }
    apply(store, group, entries);
  }

  /** Checkpoints a group's next entries. */
  static void apply(StateStore store, int group, List<Entry> entries) {
    if (!entries.isEmpty()) {
      Checkpoint reached = new Checkpoint(entries.getLast().op(), 1, MEMBERS);
      store.write(group, reached, Engine.apply(store.rows(group), entries).changes());
    }
  }

  private static long writtenBytes() throws IOException {
    String name = "wchar: ";
    return Files.readAllLines(Path.of("/proc/self/io")).stream()
        .filter(line -> line.startsWith(name))
        .mapToLong(line -> Long.parseLong(line.substring(name.length())))
        .sum();
  }
}
