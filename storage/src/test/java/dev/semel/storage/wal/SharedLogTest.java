package dev.semel.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.storage.FileDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class SharedLogTest {
  @Test
  void chunksAppendedDuringASyncShareTheNextOne() throws Exception {
    LogRig rig = new LogRig(1);
    rig.settle();
    long first = rig.append(10);
    rig.runOne();
    IntStream.range(0, 10).forEach(_ -> rig.append(10));
    int changes = rig.disk.changes();

    rig.runOne();
    rig.runOne();
    assertThat(rig.log.durable()).isEqualTo(first);
    assertThat(rig.disk.changes() - changes).as("one write and one sync").isEqualTo(2);
    rig.runOne();
    rig.runOne();
    assertThat(rig.log.durable()).isEqualTo(rig.log.appended());
  }

  @Test
  void reportsHowLongTheOldestUnsyncedChunkHasWaited() throws Exception {
    LogRig rig = new LogRig(1);
    rig.settle();
    rig.append(10);
    rig.runOne();
    rig.nowNanos += 500;
    rig.append(10);
    rig.nowNanos += 20;
    assertThat(rig.log.oldestUnsyncedNanos()).isEqualTo(520);
    rig.settle();
    assertThat(rig.log.oldestUnsyncedNanos()).isZero();
  }

  @Test
  void aSteadyLogMakesNoNewFiles() throws Exception {
    LogRig rig = new LogRig(1);
    rounds(rig, 10, 100);
    int created = rig.disk.segmentsCreated();
    rounds(rig, 100, 100);
    assertThat(rig.disk.segmentsCreated()).isEqualTo(created);
    rig.boot();
  }

  @Test
  void aLogThatEachRoundShortensKeepsItsFilesThroughTheMinutes() throws Exception {
    LogRig rig = new LogRig(1);
    rounds(rig, 10, 300);
    int created = rig.disk.segmentsCreated();
    for (int round = 0; round < 10; round++) {
      rig.appendAndSync(300, 100);
      rig.release(rig.log.durable());
      rig.settle();
      rig.nowNanos += 13_000_000_000L;
    }
    assertThat(rig.disk.segmentsCreated()).isEqualTo(created);
  }

  @Test
  void addsUpWhatSyncsTakeBeyondTheUsual() throws Exception {
    LogRig rig = new LogRig(1);
    rig.settle();
    for (long millis : new long[] {10, 20, 24, 125, 10}) {
      rig.append(10);
      rig.runOne();
      rig.nowNanos += millis * 1_000_000;
      rig.settle();
    }
    assertThat(Math.round(rig.log.lateNanos() / 1e6)).isEqualTo(100);
  }

  @Test
  void givesItsDiskBackWhenTheLoadHasGone() throws Exception {
    LogRig rig = new LogRig(1);
    rounds(rig, 3, 500);
    assertThat(rig.log.bytesOnDisk()).isGreaterThan(500 * 100);
    rounds(rig, 100, 1);
    assertThat(rig.log.bytesOnDisk()).isLessThanOrEqualTo(4 * 2048);
    long onDisk = 0;
    for (String name : rig.disk.list()) {
      onDisk += SegmentIndex.Slot.isSegment(name) ? rig.disk.size(name) : 0;
    }
    assertThat(rig.log.bytesOnDisk()).isEqualTo(onDisk);
  }

  @Test
  @Timeout(120)
  void keepsEachThreadsOrderOnRealFiles(@TempDir Path folder) throws Exception {
    int threads = 4;
    int each = 5_000;
    SharedLog.Sizes sizes = new SharedLog.Sizes(4096, 1 << 16, 1 << 18, 1 << 15);
    Progress progress = new Progress(new LinkedBlockingQueue<>());
    try (FileDisk disk = new FileDisk(folder.resolve("a/log"));
        ExecutorService pool = Executors.newCachedThreadPool()) {
      SharedLog.Ports ports = new SharedLog.Ports(disk, pool, pool, System::nanoTime, new Random());
      try (SharedLog log = SharedLog.open(ports, sizes, progress, (_, _) -> {})) {
        IntStream.range(0, threads).parallel().forEach(thread -> count(log, thread, each));
        progress.await(log.appended());
      }
      int[] next = new int[threads];
      SharedLog.open(
              ports,
              sizes,
              progress,
              (chunk, _) ->
                  assertThat(ByteBuffer.wrap(chunk).getInt(1)).isEqualTo(next[chunk[0]]++))
          .close();
      assertThat(next).containsOnly(each);
    }
  }

  private static void count(SharedLog log, int thread, int until) {
    for (int i = 0; i < until; i++) {
      log.append(ByteBuffer.allocate(300).put((byte) thread).putInt(i).array(), 5 + i % 295);
    }
  }

  private static void rounds(LogRig rig, int rounds, int chunks) {
    for (int round = 0; round < rounds; round++) {
      rig.appendAndSync(chunks, 100);
      rig.release(rig.log.durable());
      rig.settle();
      rig.nowNanos += TimeUnit.SECONDS.toNanos(3);
    }
  }

  private record Progress(BlockingQueue<Object> events) implements SharedLog.Listener {
    @Override
    public void onDurable(long position) {
      events.add(position);
    }

    @Override
    public void onFailure(IOException cause) {
      events.add(cause);
    }

    void await(long position) throws InterruptedException {
      Object event;
      do {
        event = events.take();
        assertThat(event).isInstanceOf(Long.class);
      } while (!event.equals(position));
    }
  }
}
