package dev.semel.lab.faults;

import dev.semel.storage.Disk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/**
 * The log's disk: slow, full, or about to lose its power. The kernel would keep a killed process's
 * writes, so once a power cut is due they stay in this object until a sync has run its time.
 */
final class FaultyDisk implements Disk {
  private static final int SECTOR_BYTES = 512;

  private record Write(String name, long offset, byte[] bytes) {}

  private final Disk real;
  private final FaultInjector injector;
  private final Lock power = new ReentrantLock();
  private final List<Write> unsynced = new ArrayList<>();

  FaultyDisk(Disk real, FaultInjector injector) {
    this.real = real;
    this.injector = injector;
  }

  @Override
  public void write(String name, long offset, byte[] bytes, int length) throws IOException {
    injector.checkSpace();
    if (injector.faults().powerCutAtMillis == 0) {
      real.write(name, offset, bytes, length);
      return;
    }
    power.lock();
    try {
      unsynced.add(new Write(name, offset, Arrays.copyOf(bytes, length)));
    } finally {
      power.unlock();
    }
  }

  @Override
  public void sync(String name, Runnable whenDurable) throws IOException {
    long beganNanos = System.nanoTime();
    if (injector.faults().powerCutAtMillis != 0) {
      injector.awaitSync(beganNanos);
      writeBack(name);
    }
    real.sync(name, () -> injector.awaitLogSync(beganNanos));
    whenDurable.run();
  }

  @Override
  public void dropCached(String name) {
    real.dropCached(name);
  }

  @Override
  public void syncFolder(Runnable whenDurable) throws IOException {
    long beganNanos = System.nanoTime();
    real.syncFolder(() -> injector.awaitLogSync(beganNanos));
    whenDurable.run();
  }

  /** Lets half of the unsynced sectors land, blocks every later write, and gives the bytes lost. */
  @SuppressWarnings("LockNotBeforeTry") // The power stays off.
  long cutPower() throws IOException {
    power.lock();
    Random random = new Random(injector.faults().powerCutAtMillis);
    long discarded = 0;
    for (Write write : unsynced) {
      for (int at = 0; at < write.bytes.length; at += SECTOR_BYTES) {
        byte[] sector =
            Arrays.copyOfRange(write.bytes, at, Math.min(at + SECTOR_BYTES, write.bytes.length));
        if (random.nextBoolean()) {
          real.write(write.name, write.offset + at, sector, sector.length);
        } else {
          discarded += sector.length;
        }
      }
    }
    return discarded;
  }

  private void writeBack(String name) throws IOException {
    power.lock();
    try {
      for (Write write : unsynced) {
        if (write.name.equals(name)) {
          real.write(name, write.offset, write.bytes, write.bytes.length);
        }
      }
      unsynced.removeIf(write -> write.name.equals(name));
    } finally {
      power.unlock();
    }
  }

  @Override
  public void create(String name, long size) throws IOException {
    injector.checkSpace();
    real.create(name, size);
  }

  @Override
  public long freeBytes() throws IOException {
    return Math.min(real.freeBytes(), injector.faults().freeBytes);
  }

  @Override
  public List<String> list() throws IOException {
    return real.list();
  }

  @Override
  public long size(String name) throws IOException {
    return real.size(name);
  }

  @Override
  public byte[] read(String name, long offset, int length) throws IOException {
    return real.read(name, offset, length);
  }

  @Override
  public void rename(String from, String to) throws IOException {
    real.rename(from, to);
  }

  @Override
  public void delete(String name) throws IOException {
    real.delete(name);
  }
}
