package dev.semel.storage.blocks;

import dev.semel.storage.FileCheck;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.StreamSupport;

/**
 * Checks every file of the store: some at boot, the rest slowly, and then all of them again and
 * again. A backup reads no rows, so its copy could otherwise rot unseen until the day that it is
 * needed. For one thread at a time.
 */
final class Scrubber {
  /** About 32 MB a second. */
  private static final long NANOS_A_BYTE = 32;

  private final Supplier<List<FileCheck>> files;
  private final long betweenPassesNanos;
  private final ArrayDeque<FileCheck> unchecked;

  /** The length of the pause after the last step, which began at {@link #steppedNanos}. */
  private long pauseNanos;

  private long steppedNanos;
  private boolean stepped;

  Scrubber(Supplier<List<FileCheck>> files, long betweenPassesNanos) {
    this.files = files;
    this.betweenPassesNanos = betweenPassesNanos;
    unchecked = new ArrayDeque<>(files.get());
  }

  /** Checks files until this many bytes are read or the pass is over, and returns the bytes. */
  long check(long mostBytes, boolean inParallel) {
    List<Runnable> checks = new ArrayList<>();
    long bytes = 0;
    while (bytes < mostBytes && !unchecked.isEmpty()) {
      FileCheck next = unchecked.remove();
      checks.add(next.verify());
      bytes += next.bytes();
    }
    StreamSupport.stream(checks.spliterator(), inParallel).forEach(Runnable::run);
    return bytes;
  }

  /** Checks about this many bytes, unless that would be too soon. */
  void step(long nowNanos, long mostBytes) {
    if (stepped && nowNanos - steppedNanos < pauseNanos) {
      return;
    }
    if (stepped && unchecked.isEmpty()) {
      unchecked.addAll(files.get());
    }
    long bytes = check(mostBytes, /* inParallel= */ false);
    pauseNanos = unchecked.isEmpty() ? betweenPassesNanos : bytes * NANOS_A_BYTE;
    steppedNanos = nowNanos;
    stepped = true;
  }
}
