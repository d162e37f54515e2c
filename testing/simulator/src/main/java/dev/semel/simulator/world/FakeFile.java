package dev.semel.simulator.world;

import java.util.ArrayDeque;
import java.util.Arrays;

/** A file's contents as processes see them, and as a power cut would leave them. */
final class FakeFile {
  /** A power cut keeps or loses each sector of an unsynced write by itself. */
  private static final int SECTOR_BYTES = 32;

  private record Write(long number, int offset, byte[] bytes) {}

  private final ArrayDeque<Write> unsynced = new ArrayDeque<>();
  private byte[] visible;
  private byte[] durable;
  private long writes;

  /** The offset of a byte that cannot be read until it is written again, or -1. */
  private int unreadable = -1;

  FakeFile(byte[] contents) {
    visible = contents.clone();
    durable = contents.clone();
  }

  byte[] contents() {
    return visible;
  }

  byte[] syncedContents() {
    return durable;
  }

  void write(int offset, byte[] bytes) {
    unreadable = hasBadSector(offset, bytes.length) ? -1 : unreadable;
    visible = put(visible, offset, bytes, 0, bytes.length);
    unsynced.add(new Write(++writes, offset, bytes));
  }

  /** The number of the latest write. */
  long writes() {
    return writes;
  }

  void syncThrough(long number) {
    while (!unsynced.isEmpty() && unsynced.element().number() <= number) {
      Write write = unsynced.remove();
      durable = put(durable, write.offset(), write.bytes(), 0, write.bytes().length);
    }
  }

  void losePower(World world) {
    for (Write write : unsynced) {
      switch (world.prng().nextInt(4)) {
        case 0 -> durable = put(durable, write.offset(), write.bytes(), 0, write.bytes().length);
        case 1 -> tear(write, world);
        default -> world.reached(Rare.UNSYNCED_WRITE_LOST);
      }
    }
    unsynced.clear();
    visible = durable.clone();
  }

  /** Flips one bit of a file that is wholly synced. */
  void rot(Prng prng) {
    int offset = prng.nextInt(durable.length);
    durable[offset] ^= (byte) (1 << prng.nextInt(Byte.SIZE));
    visible[offset] = durable[offset];
  }

  void spoilSector(Prng prng) {
    unreadable = prng.nextInt(visible.length);
  }

  boolean hasBadSector(long offset, int length) {
    return offset <= unreadable && unreadable < offset + length;
  }

  private void tear(Write write, World world) {
    world.reached(Rare.UNSYNCED_WRITE_TORN);
    for (int from = 0; from < write.bytes().length; from += SECTOR_BYTES) {
      if (world.prng().chance(0.7)) {
        int length = Math.min(SECTOR_BYTES, write.bytes().length - from);
        durable = put(durable, write.offset() + from, write.bytes(), from, length);
      }
    }
  }

  private static byte[] put(byte[] file, int offset, byte[] source, int from, int length) {
    byte[] result = offset + length > file.length ? Arrays.copyOf(file, offset + length) : file;
    System.arraycopy(source, from, result, offset, length);
    return result;
  }
}
