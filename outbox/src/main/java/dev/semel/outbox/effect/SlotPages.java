package dev.semel.outbox.effect;

import static java.util.Objects.requireNonNull;

import dev.semel.base.Invariant;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Slots by sequence, which are added in rising order. They are in a ring of pages, so that a search
 * needs no hash. A call that hangs keeps its own page, and 12 bytes for each page after it.
 */
final class SlotPages {
  private static final int PAGE_SIZE = 64;
  private static final int LEAST_PAGES = 4;

  /** A page's place is its number modulo the length, which is a power of two. */
  private @Nullable Slot[] @Nullable [] ring = new Slot[LEAST_PAGES][];

  /** For each page, a bit for each place that holds a slot. */
  private long[] used = new long[LEAST_PAGES];

  // The numbers of the pages in the ring. The first holds a slot, unless it is the last.
  private long first;
  private long last;

  @Nullable Slot get(long sequence) {
    long number = pageOf(sequence);
    if (number < first || number > last) {
      return null;
    }
    @Nullable Slot[] page = ring[indexOf(number)];
    return page == null ? null : page[placeOf(sequence)];
  }

  void add(Slot slot) {
    long number = pageOf(slot.sequence());
    if (number != last) {
      beginPage(number);
    }
    int index = indexOf(number);
    if (ring[index] == null) {
      ring[index] = new Slot[PAGE_SIZE];
    }
    requireNonNull(ring[index])[placeOf(slot.sequence())] = slot;
    used[index] |= 1L << placeOf(slot.sequence());
  }

  private void beginPage(long number) {
    Invariant.check(number > last, "slots are added in order");
    if (used[indexOf(last)] == 0) {
      ring[indexOf(last)] = null;
      if (first == last) {
        first = number;
      }
    }
    long pages = number - first + 1;
    if (pages > ring.length || pages < ring.length / 8) {
      resize(Math.max(LEAST_PAGES, Math.toIntExact(2 * Long.highestOneBit(pages))));
    }
    last = number;
  }

  private void resize(int length) {
    @Nullable Slot[] @Nullable [] nextRing = new Slot[length][];
    long[] nextUsed = new long[length];
    for (long number = first; number <= last; number++) {
      nextRing[(int) (number % length)] = ring[indexOf(number)];
      nextUsed[(int) (number % length)] = used[indexOf(number)];
    }
    ring = nextRing;
    used = nextUsed;
  }

  void remove(long sequence) {
    long number = pageOf(sequence);
    int index = indexOf(number);
    long bit = 1L << placeOf(sequence);
    Invariant.check((used[index] & bit) != 0, "a slot leaves once");
    requireNonNull(ring[index])[placeOf(sequence)] = null;
    used[index] &= ~bit;
    if (used[index] == 0 && number != last) {
      ring[index] = null;
      while (first < last && used[indexOf(first)] == 0) {
        first++;
      }
    }
  }

  /** The slot with the lowest sequence, if there is any. */
  @Nullable Slot first() {
    long bits = used[indexOf(first)];
    return bits == 0 ? null : get(first * PAGE_SIZE + Long.numberOfTrailingZeros(bits));
  }

  /** In rising order. It looks at no slot. */
  void forEachSequence(LongConsumer action) {
    for (long number = first; number <= last; number++) {
      for (long left = used[indexOf(number)]; left != 0; left &= left - 1) {
        action.accept(number * PAGE_SIZE + Long.numberOfTrailingZeros(left));
      }
    }
  }

  /** In order of sequence. The action must not add or remove any. */
  void forEach(Consumer<Slot> action) {
    forEachSequence(sequence -> action.accept(requireNonNull(get(sequence))));
  }

  private int indexOf(long number) {
    return (int) number & (ring.length - 1);
  }

  private static long pageOf(long sequence) {
    return Math.floorDiv(sequence, PAGE_SIZE);
  }

  private static int placeOf(long sequence) {
    return (int) sequence & (PAGE_SIZE - 1);
  }
}
