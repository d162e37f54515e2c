package dev.semel.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.storage.DamagedDisk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;

/** A log on a fake disk, run one task at a time in a seeded order, beside what it should hold. */
final class LogRig implements SharedLog.Listener {
  static final SharedLog.Sizes TINY = new SharedLog.Sizes(64, 512, 4096, 400);

  final Random random;
  final List<Runnable> tasks = new ArrayList<>();
  final FakeDisk disk = new FakeDisk(tasks::add);
  final List<IOException> failures = new ArrayList<>();

  /** By the position after each. */
  final TreeMap<Long, byte[]> chunks = new TreeMap<>();

  SharedLog log;
  long nowNanos;
  long promised;
  long released;

  LogRig(long seed) throws DamagedDisk, IOException {
    random = new Random(seed);
    boot();
  }

  @Override
  public void onDurable(long position) {
    promised = Math.max(promised, position);
  }

  @Override
  public void onFailure(IOException cause) {
    failures.add(cause);
  }

  /** Starts a new process, and checks that it finds all that was promised and nothing invented. */
  void boot() throws DamagedDisk, IOException {
    tasks.clear();
    TreeMap<Long, byte[]> found = new TreeMap<>();
    SharedLog.Ports ports =
        new SharedLog.Ports(disk, tasks::add, tasks::add, () -> nowNanos, random);
    log = SharedLog.open(ports, TINY, this, (chunk, end) -> found.put(end, chunk));
    assertThat(log.appended()).isGreaterThanOrEqualTo(promised);
    chunks.tailMap(log.appended(), false).clear();
    assertThat(log.appended()).isEqualTo(chunks.isEmpty() ? 0 : chunks.lastKey());
    long from = found.isEmpty() ? released : Math.min(released, found.firstKey() - 1);
    assertThat(found.keySet()).isEqualTo(chunks.tailMap(from, false).keySet());
    found.forEach((end, chunk) -> assertThat(chunk).isEqualTo(chunks.get(end)));
    promised = Math.max(promised, log.durable());
  }

  long append(int length) {
    byte[] chunk = new byte[length];
    random.nextBytes(chunk);
    return append(chunk);
  }

  long append(byte[] chunk) {
    long end = log.append(chunk, chunk.length);
    chunks.put(end, chunk);
    return end;
  }

  void appendAndSync(int count, int length) {
    for (int i = 0; i < count; i++) {
      append(length);
      settle();
    }
  }

  void release(long position) {
    released = Math.max(released, position);
    log.release(position);
  }

  /** One append, release or task. Some chunks are larger than a batch or a segment. */
  void step() {
    int choice = random.nextInt(40);
    if (choice == 0) {
      release(log.durable());
    } else if (choice < 8 || tasks.isEmpty()) {
      append(random.nextInt(random.nextInt(30) == 0 ? 1500 : 120));
    } else {
      runOne();
    }
  }

  void runOne() {
    tasks.remove(random.nextInt(tasks.size())).run();
  }

  void settle() {
    while (!tasks.isEmpty()) {
      runOne();
    }
  }
}
