package dev.semel.host.snapshot;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.semel.vsr.log.Member;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Chooses the member that sends a snapshot's sealed files, which are most of a large one. */
final class HelperChoice {
  /** A member is as good as the nearest if its round trip is longer by less than this. */
  private static final long NEAR_NANOS = MILLISECONDS.toNanos(5);

  private HelperChoice() {}

  /**
   * One of the nearest members, at random. That is the source only if all the others are farther,
   * since it is usually a busy primary. Null if there is no other.
   */
  static @Nullable Member among(
      List<Member> others,
      Member source,
      IntToLongFunction roundTripNanos,
      RandomGenerator random) {
    if (others.isEmpty()) {
      return null;
    }
    long least =
        others.stream()
            .mapToLong(member -> roundTripNanos.applyAsLong(member.node()))
            .reduce(roundTripNanos.applyAsLong(source.node()), Math::min);
    List<Member> near =
        others.stream()
            .filter(member -> roundTripNanos.applyAsLong(member.node()) - least < NEAR_NANOS)
            .toList();
    return near.isEmpty() ? source : near.get(random.nextInt(near.size()));
  }
}
