package dev.semel.simulator.cluster;

import dev.semel.base.ByteReader;
import dev.semel.host.disk.LogRecord;
import dev.semel.simulator.world.FakeFolder;
import dev.semel.simulator.world.FakeProcess;
import dev.semel.simulator.world.Violation;
import dev.semel.simulator.world.World;
import dev.semel.storage.DamagedDisk;
import dev.semel.storage.wal.SharedLog;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** What a boot would find in a log's folder, and the position at which that ends. */
public record LogImage(List<LogRecord> records, long end) {
  static final int BLOCK_BYTES = 64;

  private static final SharedLog.Sizes SIZES = new SharedLog.Sizes(BLOCK_BYTES, 1024, 1024, 1024);
  private static final SharedLog.Listener IGNORING =
      new SharedLog.Listener() {
        @Override
        public void onDurable(long position) {}

        @Override
        public void onFailure(IOException cause) {}
      };

  /** Changes nothing: the log gets no threads to write with. */
  public static LogImage read(FakeFolder folder, World world) {
    FakeProcess reader = new FakeProcess(world, _ -> {});
    SharedLog.Ports idle =
        new SharedLog.Ports(folder.open(reader), _ -> {}, _ -> {}, reader::nanos, world.prng());
    List<LogRecord> records = new ArrayList<>();
    try (SharedLog log = SharedLog.open(idle, SIZES, IGNORING, (chunk, _) -> add(chunk, records))) {
      return new LogImage(records, log.appended());
    } catch (DamagedDisk | IOException failure) {
      throw Violation.of(failure);
    }
  }

  /** The identity that the next boot would have. */
  public LogRecord.Identity nextIdentity() {
    for (LogRecord record : records.reversed()) {
      if (record instanceof LogRecord.Identity identity) {
        return identity.reboot(0, end);
      }
    }
    throw new Violation(
        "the log of a node that has sent a heartbeat has an identity", "it ends at " + end);
  }

  private static void add(byte[] chunk, List<LogRecord> records) {
    for (ByteReader in = new ByteReader(chunk); in.hasMore(); ) {
      records.add(LogRecord.readFrom(in));
    }
  }
}
