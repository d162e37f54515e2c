package dev.semel.backup.layout;

import dev.semel.backup.store.BadArchive;
import dev.semel.backup.store.Vault;
import dev.semel.base.ByteReader;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Objects that are numbered from 1 without gaps. A writer claims the next number by storing it.
 * They lie a thousand to a folder, so that two short listings come near the last. Since a listing
 * may lag, only a request for an object shows that it is absent.
 */
public final class Series<T> {
  private static final int FOLDER_SIZE = 1000;

  /** A search for a sound object ends after so many bad ones, whatever the store says it has. */
  private static final int MOST_BAD_IN_A_ROW = 1000;

  private static final Predicate<String> IS_NUMBER =
      Pattern.compile("0|[1-9][0-9]{0,17}").asMatchPredicate();

  private final Vault vault;
  private final String folder;
  private final Function<ByteReader, T> decoder;
  private final @Nullable StandIn<T> standIn;
  private final Start start;

  /** Gives what is read in place of an object that is missing or damaged. */
  interface StandIn<T> {
    T of(long number) throws IOException;
  }

  /** Gives the first number that pruning has kept, for a search that no listing helps. */
  interface Start {
    long number() throws IOException;
  }

  Series(Vault vault, String folder, Function<ByteReader, T> decoder) {
    this(vault, folder, decoder, null);
  }

  Series(
      Vault vault, String folder, Function<ByteReader, T> decoder, @Nullable StandIn<T> standIn) {
    this(vault, folder, decoder, standIn, () -> 0);
  }

  Series(
      Vault vault,
      String folder,
      Function<ByteReader, T> decoder,
      @Nullable StandIn<T> standIn,
      Start start) {
    this.start = start;
    this.standIn = standIn;
    this.vault = vault;
    this.folder = folder;
    this.decoder = decoder;
  }

  public String nameOf(long number) {
    return folder + "/" + number / FOLDER_SIZE + "/" + number;
  }

  public T get(long number) throws IOException {
    try {
      return vault.read(nameOf(number), decoder);
    } catch (BadArchive fault) {
      if (standIn == null) {
        throw fault;
      }
      return standIn.of(number);
    }
  }

  /** The nearest object before this number that can be read, if there is one. */
  @Nullable T soundBefore(long number) throws IOException {
    long before = number;
    for (int bad = 0; bad < MOST_BAD_IN_A_ROW; bad++) {
      before = lastBefore(before);
      try {
        return before == 0 ? null : vault.read(nameOf(before), decoder);
      } catch (BadArchive passedOver) {
        // The one before it may be sound.
      }
    }
    throw BadArchive.object(
        nameOf(number), "follows " + MOST_BAD_IN_A_ROW + " that cannot be read");
  }

  public boolean has(long number) throws IOException {
    return vault.has(nameOf(number));
  }

  /** The first number in the same folder as this one. */
  public static long firstBeside(long number) {
    return Math.max(1, number / FOLDER_SIZE * FOLDER_SIZE);
  }

  /** The numbers up to this one, and in its folder, that a listing lacks. */
  LongStream unlistedBeside(long number) throws IOException {
    Set<Long> present = Set.copyOf(numbersIn(vault, folder + "/" + number / FOLDER_SIZE));
    return LongStream.rangeClosed(firstBeside(number), number).filter(it -> !present.contains(it));
  }

  /** The highest number, or 0 if there is no object. */
  public long last() throws IOException {
    return lastBefore(Long.MAX_VALUE);
  }

  /** The highest number below this one, or 0 if there is no such object. */
  long lastBefore(long number) throws IOException {
    long present = lastListedBefore(number);
    long first = start.number();
    if (present < first && first < number && has(first)) {
      present = first;
    }
    long absent = number;
    // Steps double until one passes the end, and then halve what is left.
    for (long step = 1; present + 1 < absent; step = Math.min(2 * step, (absent - present) / 2)) {
      if (has(present + step)) {
        present += step;
      } else {
        absent = present + step;
      }
    }
    return present;
  }

  private long lastListedBefore(long number) throws IOException {
    for (long thousand : numbersIn(vault, folder).reversed()) {
      if (thousand * FOLDER_SIZE < number) {
        for (long each : numbersIn(vault, folder + "/" + thousand).reversed()) {
          if (each < number) {
            return each;
          }
        }
      }
    }
    return 0;
  }

  /** The lowest number that a listing shows, or 0. */
  long firstListed() throws IOException {
    for (long thousand : numbersIn(vault, folder)) {
      List<Long> numbers = numbersIn(vault, folder + "/" + thousand);
      if (!numbers.isEmpty()) {
        return numbers.getFirst();
      }
    }
    return 0;
  }

  /** The object with the highest number, if there is one. */
  public @Nullable T latest() throws IOException {
    long last = last();
    return last == 0 ? null : get(last);
  }

  /**
   * The first number in a range whose object passes a test, or {@code last + 1}. Every object after
   * one that passes must pass too.
   */
  public long search(long first, long last, Predicate<T> test) throws IOException {
    long low = first;
    for (long high = last + 1; low < high; ) {
      long middle = (low + high) >>> 1;
      if (test.test(get(middle))) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  /**
   * The same, though single objects may fail the test after one that passes. A search that has met
   * such a {@linkplain StreamEnd#pastAnyStray stray} ends just after it.
   */
  public long searchPastStrays(long first, long last, Predicate<T> test) throws IOException {
    long found = search(first, last, test);
    while (found - 2 >= first && passes(found - 2, test)) {
      found = search(first, found - 3, test);
    }
    return found;
  }

  private boolean passes(long number, Predicate<T> test) throws IOException {
    try {
      return test.test(get(number));
    } catch (BadArchive prunedOrDamaged) {
      return false; // Whoever needs its entries finds a gap.
    }
  }

  /**
   * * What a listing lacks is left for the next call. So is the last listed object, from which
   * readers find the end, unless the whole series is to go.
   */
  public void deleteBefore(long kept) throws IOException {
    long first = kept == Long.MAX_VALUE ? kept : Math.min(kept, lastListedBefore(Long.MAX_VALUE));
    for (long thousand : numbersIn(vault, folder)) {
      if (thousand * FOLDER_SIZE < first) {
        vault.deleteAll(
            folder + "/" + thousand,
            numbersIn(vault, folder + "/" + thousand).stream()
                .filter(number -> number < first)
                .map(this::nameOf)
                .toList());
      }
    }
  }

  /** See {@link Vault#put}. */
  boolean put(long number, byte[] encoded) throws IOException {
    return vault.put(nameOf(number), encoded);
  }

  /** The names in a folder that are numbers, in order. */
  static List<Long> numbersIn(Vault vault, String folder) throws IOException {
    return numbersAmong(vault.list(folder));
  }

  static List<Long> numbersAmong(List<String> names) {
    return names.stream().filter(IS_NUMBER).map(Long::valueOf).sorted().toList();
  }
}
