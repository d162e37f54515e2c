package dev.semel.storage.wal;

import dev.semel.storage.CorruptStore;
import dev.semel.storage.Disk;
import dev.semel.storage.SyncedReads;
import dev.semel.storage.wal.SegmentIndex.Slot;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * The log's segment files. The writer fills them in order. A maintenance thread creates spare ones
 * and recycles released ones, so that a sync only overwrites blocks and has no metadata to commit.
 * The writer never waits for that thread: with no spare, it lets its segment grow.
 */
final class Segments {
  private static final int MIN_SPARES = 2;

  /** Spare segments are kept up to the log's largest size in the last one to two such times. */
  private static final long PEAK_MEMORY_NANOS = TimeUnit.SECONDS.toNanos(30);

  /**
   * The size of a block, the bounds on the size of a new segment, and the greatest age of a file.
   */
  record Geometry(int blockBytes, int minSegmentBytes, int maxSegmentBytes, long fileNanos) {}

  private static final class Segment {
    final Slot slot;
    final String name;

    /** The file's size, which is above the slot's if it has had to grow. */
    long size;

    /** The position of its first batch, once it is in use. */
    long start;

    /** When its file was made, or else when the log was opened. */
    final long madeNanos;

    Segment(Slot slot, long size, long madeNanos) {
      this.madeNanos = madeNanos;
      this.slot = slot;
      this.name = slot.name();
      this.size = size;
    }
  }

  private final Executor maintenance;
  private final LongSupplier nanoTime;
  private final RandomGenerator random;
  private final Disk disk;
  private final Geometry sizes;
  private final DiskWorker worker;
  private final boolean blank;

  // Guarded by this. The durable index lists at least the used segments and then the spares.
  private final List<Segment> used = new ArrayList<>();
  private final ArrayDeque<Segment> spares = new ArrayDeque<>();
  private long released;
  private long nextNumber;
  private long peakBytes;

  /** The largest size since {@link #peakNanos}. */
  private long latestPeakBytes;

  private long peakNanos;
  private boolean maintaining = true;

  /** The time by which files' ages are judged. It advances at each release. */
  private long reviewedNanos;

  // Only the writer uses these.
  private final LogBatch seal = new LogBatch();
  private long offset;

  Segments(
      Disk disk,
      Executor maintenance,
      LongSupplier nanoTime,
      RandomGenerator random,
      Geometry sizes,
      DiskWorker worker,
      LogRecovery.Result found) {
    this.maintenance = maintenance;
    this.nanoTime = nanoTime;
    this.random = random;
    this.disk = disk;
    this.sizes = sizes;
    this.worker = worker;
    this.blank = found.index() == null;
    this.offset = found.offset();
    List<Slot> slots = found.index() == null ? List.of() : found.index().slots();
    for (int i = 0; i < slots.size(); i++) {
      Segment segment = new Segment(slots.get(i), found.fileSizes().get(i), nanoTime.getAsLong());
      nextNumber = Math.max(nextNumber, segment.slot.number() + 1);
      if (i < found.starts().size()) {
        segment.start = found.starts().get(i);
        used.add(segment);
      } else {
        spares.add(segment);
      }
    }
    peakBytes = bytesOnDisk();
    peakNanos = nanoTime.getAsLong();
    reviewedNanos = peakNanos;
  }

  /** Calls back once the index that recovery read is durable and there is a segment to write to. */
  void start(Runnable whenReady) {
    DiskWorker.Step tidy =
        () -> {
          deleteStrays();
          maintain(whenReady);
        };
    // An empty index goes first, so that segments without an index always mean damage.
    DiskWorker.Step found =
        () -> writeIndex(new SegmentIndex(sizes.blockBytes(), 0, List.of()), tidy);
    worker.run(maintenance, () -> disk.syncFolder(worker.then(maintenance, blank ? found : tidy)));
  }

  /** Writes a batch after the last one, and returns the name of the file to sync. */
  String write(LogBatch batch) throws IOException {
    int footprint = Math.toIntExact(LogBatch.footprint(batch.size(), sizes.blockBytes()));
    Segment segment = makeRoom(batch.start(), footprint);
    disk.write(
        segment.name, offset, batch.finish(segment.slot.salt(), sizes.blockBytes()), footprint);
    offset += footprint;
    return segment.name;
  }

  /** Notes that the log is synced to its end, in an empty batch that the next one overwrites. */
  void seal(long end) throws IOException {
    Segment segment = current();
    seal.begin(end, 0);
    int blockBytes = sizes.blockBytes();
    disk.write(segment.name, offset, seal.finish(segment.slot.salt(), blockBytes), blockBytes);
  }

  /**
   * Writes the end of the log over itself, and returns the name of the file to sync. If the last
   * process halted on a failed sync, Linux still serves those bytes but no longer means to write
   * them.
   */
  String rewriteFrom(long from) throws IOException {
    String name = current().name;
    if (from < offset) {
      int length = Math.toIntExact(offset - from);
      try {
        byte[] bytes = SyncedReads.read("the log's ", name, _ -> disk.read(name, from, length));
        disk.write(name, from, bytes, length);
      } catch (CorruptStore unreadable) {
        throw new IOException(unreadable.getMessage(), unreadable); // The next start finds it.
      }
    }
    return name;
  }

  void release(long position) {
    synchronized (this) {
      released = Math.max(released, position);
      reviewedNanos = nanoTime.getAsLong();
    }
    maintainIfDue();
  }

  synchronized long bytesOnDisk() {
    return bytesOf(used) + bytesOf(spares);
  }

  private synchronized Segment current() {
    return used.getLast();
  }

  private Segment makeRoom(long position, int footprint) {
    int withSeal = footprint + sizes.blockBytes();
    Segment segment;
    synchronized (this) {
      segment = used.getLast();
      if (offset + withSeal <= segment.size && !isOverage(segment)) {
        return segment;
      }
      if (offset > 0 && !spares.isEmpty()) {
        segment = spares.remove();
        segment.start = position;
        used.add(segment);
        offset = 0;
      }
      segment.size = Math.max(segment.size, offset + withSeal);
    }
    maintainIfDue();
    return segment;
  }

  private void maintainIfDue() {
    synchronized (this) {
      if (maintaining || !needsMaintenance()) {
        return;
      }
      maintaining = true;
    }
    worker.run(maintenance, () -> maintain(() -> {}));
  }

  private synchronized boolean needsMaintenance() {
    long nowNanos = nanoTime.getAsLong();
    // Each round of checkpoints halves a steady log, so no one moment shows what it needs.
    if (nowNanos - peakNanos > PEAK_MEMORY_NANOS) {
      peakBytes = latestPeakBytes;
      latestPeakBytes = 0;
      peakNanos = nowNanos;
    }
    latestPeakBytes = Math.max(latestPeakBytes, bytesOf(used));
    peakBytes = Math.max(peakBytes, latestPeakBytes);
    return isOldestReleased() || spares.size() < MIN_SPARES || hasUnwantedSpare();
  }

  private boolean isOldestReleased() {
    return used.size() > 1 && used.get(1).start <= released;
  }

  /** Spares go only from the end, since recovery expects no unused segment before a used one. */
  private boolean hasUnwantedSpare() {
    return hasSurplus() || spares.stream().anyMatch(this::isOverage);
  }

  private boolean isOverage(Segment segment) {
    return reviewedNanos - segment.madeNanos > sizes.fileNanos();
  }

  private boolean hasSurplus() {
    return spares.size() > MIN_SPARES && bytesOnDisk() > peakBytes + peakBytes / 2;
  }

  /**
   * A sixteenth of the log, so that spares and half-released segments waste little of it. New
   * spares take little of a disk that is nearly full.
   */
  private long wantedSegmentBytes(long freeBytes) {
    long wanted = Long.highestOneBit(Math.min(peakBytes, freeBytes) / 16);
    return Math.clamp(wanted, sizes.minSegmentBytes(), sizes.maxSegmentBytes());
  }

  /** One round of maintenance, which ends by writing a new index. */
  private void maintain(Runnable whenListed) throws IOException {
    List<Segment> added = new ArrayList<>();
    List<Segment> made = new ArrayList<>();
    List<Segment> retired = new ArrayList<>();
    SegmentIndex index = plan(disk.freeBytes(), added, made, retired);
    DiskWorker.Step finish =
        () -> {
          adopt(added);
          whenListed.run();
          for (Segment segment : retired) {
            disk.delete(segment.name);
          }
          synchronized (this) {
            maintaining = false;
          }
          maintainIfDue();
        };
    create(made, () -> writeIndex(index, finish));
  }

  /** Decides which segments will join the spares, which of those are new, and which files go. */
  private synchronized SegmentIndex plan(
      long freeBytes, List<Segment> added, List<Segment> made, List<Segment> retired) {
    while (hasUnwantedSpare()) {
      retired.add(spares.removeLast());
    }
    long wantedBytes = wantedSegmentBytes(freeBytes);
    while (isOldestReleased()) {
      Segment free = used.removeFirst();
      // A busy log thus replaces its files one by one, and never loses all of its spares at once.
      boolean isYoung = reviewedNanos - free.madeNanos < sizes.fileNanos() / 2;
      if (isYoung && free.size >= wantedBytes / 2 && free.size <= wantedBytes * 4) {
        added.add(withNewSalt(free.slot.number(), free.slot.size(), free.size, free.madeNanos));
      } else {
        retired.add(free);
      }
    }
    while (spares.size() + added.size() < MIN_SPARES) {
      made.add(withNewSalt(nextNumber++, wantedBytes, wantedBytes, nanoTime.getAsLong()));
      added.add(made.getLast());
    }
    List<Slot> slots =
        Stream.of(used, spares, added).flatMap(Collection::stream).map(each -> each.slot).toList();
    return new SegmentIndex(sizes.blockBytes(), used.isEmpty() ? 0 : used.getFirst().start, slots);
  }

  private Segment withNewSalt(long number, long madeSize, long size, long madeNanos) {
    return new Segment(new Slot(number, madeSize, random.nextLong()), size, madeNanos);
  }

  private synchronized void adopt(List<Segment> added) {
    spares.addAll(added);
    if (used.isEmpty()) {
      used.add(spares.remove());
    }
  }

  /** Makes files that are durable, names too, before any index can list them. */
  private void create(List<Segment> made, DiskWorker.Step then) throws IOException {
    if (made.isEmpty()) {
      then.run();
      return;
    }
    Segment first = made.getFirst();
    DiskWorker.Step rest = () -> create(made.subList(1, made.size()), then);
    disk.create(first.name, first.size);
    disk.sync(
        first.name,
        worker.then(maintenance, () -> disk.syncFolder(worker.then(maintenance, rest))));
  }

  private void writeIndex(SegmentIndex index, DiskWorker.Step whenDurable) throws IOException {
    byte[] bytes = index.encode();
    if (disk.list().contains(SegmentIndex.NEXT_NAME)) {
      disk.delete(SegmentIndex.NEXT_NAME);
    }
    disk.create(SegmentIndex.NEXT_NAME, 0);
    disk.write(SegmentIndex.NEXT_NAME, 0, bytes, bytes.length);
    DiskWorker.Step publish =
        () -> {
          disk.rename(SegmentIndex.NEXT_NAME, SegmentIndex.NAME);
          disk.syncFolder(worker.then(maintenance, whenDurable));
        };
    disk.sync(SegmentIndex.NEXT_NAME, worker.then(maintenance, publish));
  }

  /**
   * Deletes segments that a crash left made but not yet listed, or unlisted but not yet deleted.
   */
  private void deleteStrays() throws IOException {
    List<String> listed;
    synchronized (this) {
      listed = Stream.concat(used.stream(), spares.stream()).map(each -> each.name).toList();
    }
    for (String name : disk.list()) {
      if (Slot.isSegment(name) && !listed.contains(name)) {
        disk.delete(name);
      }
    }
  }

  private static long bytesOf(Collection<Segment> segments) {
    return segments.stream().mapToLong(segment -> segment.size).sum();
  }
}
