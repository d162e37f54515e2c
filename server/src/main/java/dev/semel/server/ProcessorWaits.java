package dev.semel.server;

import java.io.FileInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;

/** Reads how long the calling thread has spent in Linux's run queue. */
final class ProcessorWaits {
  private long waitedNanos;
  private long waits;

  /** As of the last {@link #meanNanos}. */
  long totalNanos() {
    return waitedNanos;
  }

  /** The mean wait since the last call, or 0 if the system does not say. */
  long meanNanos() {
    // An interrupt would close a channel, and an application may have interrupted this thread.
    try (FileInputStream in = new FileInputStream("/proc/thread-self/schedstat")) {
      String[] fields =
          new String(in.readNBytes(80), StandardCharsets.US_ASCII).strip().split(" ", 3);
      long moreNanos = Long.parseLong(fields[1]) - waitedNanos;
      long moreWaits = Long.parseLong(fields[2]) - waits;
      waitedNanos += moreNanos;
      waits += moreWaits;
      // The counts start again when a loop goes on in a new thread.
      return moreWaits > 0 ? moreNanos / moreWaits : 0;
    } catch (IOException noAnswer) {
      return 0;
    }
  }
}
