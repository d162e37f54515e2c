package dev.semel.engine;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.primary.request.GroupReply.Claimed;
import dev.semel.primary.request.GroupReply.Claimed.Standing;
import dev.semel.primary.request.GroupRequest.ClaimKey;
import dev.semel.primary.request.GroupRequest.ClaimKey.Purpose;
import dev.semel.primary.request.GroupRequest.ClaimKey.Use;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The row of a chosen key: the one action that it stands for, and the effects that may have done
 * it.
 *
 * @param first the effect that claimed it first
 * @param pinned whether an effect that is not among the holders may have done it
 * @param account 0 if the row or the claim came from below level 8, and then it fits any
 * @param sinceMillis from when the provider may have had the key; 0 likewise
 */
record KeyClaims(
    long call,
    String first,
    List<String> holders,
    boolean pinned,
    int account,
    long sinceMillis,
    long lifetimeMillis) {
  static final KeyClaims NONE = new KeyClaims(0, "", List.of(), false, 0, 0, 0);

  private static final int MOST_HOLDERS = 8;

  /** The time of a key whose replies say nothing of its own action. */
  private static final long LONG_AGO = 1;

  private static final Use OLD_FORM = new Use(Purpose.CALL, 0, 0, 0);

  static KeyClaims decode(byte[] value) {
    ByteReader in = new ByteReader(value);
    long call = in.int64();
    String first = in.text();
    boolean shared = in.bool();
    return in.hasMore()
        ? new KeyClaims(
            call, first, in.list(ByteReader::text), in.bool(), in.int32(), in.varint(), in.varint())
        : new KeyClaims(call, first, List.of(first), shared, 0, 0, 0);
  }

  /** A node below level 8 reads the first three fields, and ignores the rest. */
  byte[] encode() {
    ByteWriter out = new ByteWriter().int64(call).text(first).bool(isHeldBeside(first));
    out.list(holders, (each, item) -> item.text(each)).bool(pinned);
    return out.int32(account).varint(sinceMillis).varint(lifetimeMillis).toArray();
  }

  Claimed answer(ClaimKey claim) {
    Use use = claim.use();
    long expiresMillis =
        use == null
            ? 0
            : sinceMillis == 0
                ? Long.MAX_VALUE
                : sinceMillis + Math.min(lifetimeMillis, use.lifetimeMillis());
    return new Claimed(standing(claim), first, expiresMillis);
  }

  /** The row after a claim, or null if the claim neither changes it nor makes it last longer. */
  @Nullable KeyClaims after(ClaimKey claim) {
    Standing standing = standing(claim);
    Use use = useOf(claim);
    List<String> others = holders.stream().filter(it -> !it.equals(claim.effect())).toList();
    if (standing == Standing.TAKEN) {
      return null;
    } else if (standing == Standing.SOLE) {
      // A sole holder's mark is new whenever none of its attempts has acted, and its address may
      // be.
      return switch (use.purpose()) {
        case CALL, REPEAT ->
            claim.use() == null && call == claim.call() && !holders.isEmpty()
                ? this
                : soleOf(claim, use.sinceMillis());
        case CLASH -> soleOf(claim, LONG_AGO);
        case RELEASE -> holders.isEmpty() ? null : with(others, false);
        case READ, JOIN -> null;
      };
    }
    KeyClaims known =
        new KeyClaims(
            call,
            first,
            holders,
            pinned,
            account == 0 ? use.account() : account,
            least(sinceMillis, use.sinceMillis()),
            least(lifetimeMillis, use.lifetimeMillis()));
    return switch (use.purpose()) {
      case CALL -> known.adding(claim.effect());
      // The effect's release may arrive once more, and must not undo this.
      case JOIN -> known.with(holders, true);
      case REPEAT -> soleOf(claim, use.sinceMillis()).with(holders, true);
      case RELEASE -> with(others, pinned);
      case READ, CLASH -> null;
    };
  }

  private Standing standing(ClaimKey claim) {
    Use use = useOf(claim);
    boolean sameAccount =
        account == 0
            || use.account() == 0
            || account == use.account()
            || use.purpose() == Purpose.REPEAT;
    return !isHeldBeside(claim.effect())
        ? Standing.SOLE
        : call == claim.call() && sameAccount ? Standing.SHARED : Standing.TAKEN;
  }

  private boolean isHeldBeside(String effect) {
    return pinned || holders.stream().anyMatch(it -> !it.equals(effect));
  }

  private KeyClaims adding(String effect) {
    List<String> all = Stream.concat(holders.stream(), Stream.of(effect)).distinct().toList();
    return all.size() > MOST_HOLDERS ? with(holders, true) : with(all, pinned);
  }

  private KeyClaims with(List<String> effects, boolean pin) {
    return new KeyClaims(call, first, effects, pin, account, sinceMillis, lifetimeMillis);
  }

  private static KeyClaims soleOf(ClaimKey claim, long sinceMillis) {
    Use use = useOf(claim);
    return new KeyClaims(
        claim.call(),
        claim.effect(),
        List.of(claim.effect()),
        false,
        use.account(),
        sinceMillis,
        use.lifetimeMillis());
  }

  private static Use useOf(ClaimKey claim) {
    return Objects.requireNonNullElse(claim.use(), OLD_FORM);
  }

  /** Of those that are known. */
  private static long least(long one, long other) {
    return one == 0 || other == 0 ? one + other : Math.min(one, other);
  }
}
