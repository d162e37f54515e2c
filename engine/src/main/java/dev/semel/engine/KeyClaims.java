package dev.semel.engine;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.primary.request.GroupReply.Claimed;
import dev.semel.primary.request.GroupReply.Claimed.Fate;
import dev.semel.primary.request.GroupReply.Claimed.Standing;
import dev.semel.primary.request.GroupRequest.ClaimKey;
import dev.semel.primary.request.GroupRequest.ClaimKey.Purpose;
import dev.semel.primary.request.GroupRequest.ClaimKey.Use;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The claims to a chosen key: the one action that it stands for, and the effects that may have done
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
    long lifetimeMillis,
    long request,
    Fate fate) {
  static final KeyClaims NONE = new KeyClaims(0, "", List.of(), false, 0, 0, 0, 0, Fate.OPEN);

  static final int MOST_HOLDERS = 8;

  /** The time of a key whose replies say nothing of its own action. */
  private static final long LONG_AGO = 1;

  /** The answer to an effect that is older than what is known of its key. */
  static final Claimed FORGOTTEN = new Claimed(Standing.SHARED, "", LONG_AGO, Fate.UNTOLD);

  private static final Use OLD_FORM = new Use(Purpose.CALL, 0, 0, 0, 0);

  static KeyClaims readFrom(ByteReader in) {
    long call = in.int64();
    String first = in.text();
    boolean shared = in.bool();
    return in.hasMore()
        ? new KeyClaims(
            call,
            first,
            in.list(ByteReader::text),
            in.bool(),
            in.int32(),
            in.varint(),
            in.varint(),
            in.int64(),
            in.oneOf(Fate.values()))
        : new KeyClaims(call, first, List.of(first), shared, 0, 0, 0, 0, Fate.UNTOLD);
  }

  /** A node below level 8 reads the first three fields, and ignores the rest. */
  ByteWriter writeTo(ByteWriter out) {
    out.int64(call).text(first).bool(isHeldBeside(first));
    out.list(holders, (each, item) -> item.text(each)).bool(pinned);
    out.int32(account).varint(sinceMillis).varint(lifetimeMillis);
    return out.int64(request).int8(fate.ordinal());
  }

  /** Whether the provider certainly lacks the key. */
  boolean isFree() {
    return holders.isEmpty() && !pinned && fate != Fate.REFUSED;
  }

  /** Whether the effect got the key while its past was known, or has an operator's word. */
  boolean vouchFor(ClaimKey claim) {
    return holders.contains(claim.effect()) || useOf(claim).purpose() == Purpose.REPEAT;
  }

  Claimed answer(ClaimKey claim) {
    Use use = claim.use();
    long expiresMillis =
        use == null
            ? 0
            : sinceMillis == 0
                ? Long.MAX_VALUE
                : sinceMillis + least(lifetimeMillis, use.lifetimeMillis());
    boolean isElsewhere = fate == Fate.ANSWERED && !isSameCall(claim);
    // An effect that is about to be sent must not hear this. It would trust a duplicate.
    Purpose purpose = useOf(claim).purpose();
    boolean awaitsNobody =
        (purpose == Purpose.RELEASE || purpose == Purpose.ALONE)
            && pinned
            && holders.isEmpty()
            && fate != Fate.ANSWERED;
    String other =
        purpose == Purpose.READ && !holders.isEmpty()
            ? holders.get(Math.min(holders.indexOf(claim.effect()) + 1, holders.size() - 1))
            : holders.stream().filter(it -> !it.equals(claim.effect())).findFirst().orElse(first);
    return new Claimed(
        standing(claim), other, expiresMillis, isElsewhere || awaitsNobody ? Fate.UNTOLD : fate);
  }

  /**
   * The row after a claim, or null if the claim neither changes it nor makes it last longer.
   *
   * @param nowMillis dates a claim of the old form; 0 if it is unknown
   */
  @Nullable KeyClaims after(ClaimKey claim, long nowMillis) {
    boolean holds = holders.contains(claim.effect());
    List<String> others = holders.stream().filter(it -> !it.equals(claim.effect())).toList();
    return switch (useOf(claim).purpose()) {
      case CALL, REPEAT -> afterCall(claim, nowMillis);
      case ALONE ->
          standing(claim) == Standing.SOLE
              ? afterCall(claim, nowMillis)
              : holds ? with(others, pinned, fate) : null;
      case ANSWERED -> holds ? knowing(Fate.ANSWERED) : null;
      // A key of the old form cannot note the refusal, so its holder stays and keeps it spent.
      case REFUSED ->
          holds && (fate == Fate.OPEN || fate == Fate.REFUSED)
              ? with(others, pinned, Fate.REFUSED)
              : null;
      case RELEASE -> holds ? with(others, pinned, fate) : null;
      case LEAVE -> holds && fate != Fate.ANSWERED ? with(others, true, fate) : null;
      case CLASH -> standing(claim) == Standing.SOLE ? soleOf(claim, LONG_AGO) : null;
      case READ -> null;
    };
  }

  private @Nullable KeyClaims afterCall(ClaimKey claim, long nowMillis) {
    Use use = useOf(claim);
    Standing standing = standing(claim);
    KeyClaims fresh = soleOf(claim, claim.use() == null ? nowMillis : use.sinceMillis());
    if (standing == Standing.TAKEN) {
      return null;
    } else if (standing == Standing.SOLE) {
      // A sole holder's mark is new whenever none of its attempts has acted, and its address may
      // be.
      boolean stands =
          fate == Fate.REFUSED
              || (fate == Fate.ANSWERED && use.purpose() != Purpose.REPEAT && isSameCall(claim));
      return claim.use() == null && call == claim.call() && !holders.isEmpty()
          ? knowing(fresh.fate)
          : stands ? fresh.knowing(fate) : fresh;
    } else if (use.purpose() == Purpose.REPEAT) {
      // An answer that the provider must still remember is newer than the operator's word.
      boolean isRemembered =
          fate == Fate.ANSWERED
              && account == use.account()
              && use.sinceMillis() < sinceMillis + lifetimeMillis;
      return (isRemembered ? this : fresh.with(holders, true, Fate.OPEN)).adding(claim.effect());
    }
    boolean isOfUnknownAge =
        sinceMillis == 0 && claim.use() != null && !holders.contains(claim.effect());
    return new KeyClaims(
            call,
            first,
            holders,
            pinned,
            account == 0 ? use.account() : account,
            isOfUnknownAge ? LONG_AGO : least(sinceMillis, use.sinceMillis()),
            least(lifetimeMillis, use.lifetimeMillis()),
            request == 0 ? use.request() : request,
            fate)
        .knowing(fresh.fate)
        .adding(claim.effect());
  }

  private Standing standing(ClaimKey claim) {
    if (!isHeldBeside(claim.effect())) {
      boolean isSpent = fate == Fate.REFUSED && holders.isEmpty() && call != claim.call();
      return isSpent ? Standing.TAKEN : Standing.SOLE;
    }
    // An action that was done at another address or account cannot be fetched here, but is done.
    // One that has no answer there follows an operator's repeat to the new address.
    Use use = useOf(claim);
    boolean ignoresAddress =
        use.purpose() == Purpose.READ
            || use.purpose() == Purpose.RELEASE
            || use.purpose() == Purpose.ALONE
            || (use.purpose() == Purpose.REPEAT && fate != Fate.ANSWERED);
    return isSameCall(claim) || (ignoresAddress && request == use.request())
        ? Standing.SHARED
        : Standing.TAKEN;
  }

  private boolean isSameCall(ClaimKey claim) {
    Use use = useOf(claim);
    return call == claim.call()
        && (account == 0
            || use.account() == 0
            || account == use.account()
            || (use.purpose() == Purpose.REPEAT && fate != Fate.ANSWERED));
  }

  boolean isHeldBeside(String effect) {
    return pinned || holders.stream().anyMatch(it -> !it.equals(effect));
  }

  private KeyClaims adding(String effect) {
    List<String> all = Stream.concat(holders.stream(), Stream.of(effect)).distinct().toList();
    return all.size() > MOST_HOLDERS ? with(holders, true, fate) : with(all, pinned, fate);
  }

  private KeyClaims knowing(Fate reported) {
    return with(holders, pinned, reported);
  }

  private KeyClaims with(List<String> effects, boolean pin, Fate reported) {
    Fate known = reported.compareTo(fate) > 0 ? reported : fate;
    return new KeyClaims(
        call, first, effects, pin, account, sinceMillis, lifetimeMillis, request, known);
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
        use.lifetimeMillis(),
        use.request(),
        claim.use() == null ? Fate.UNTOLD : Fate.OPEN);
  }

  private static Use useOf(ClaimKey claim) {
    return Objects.requireNonNullElse(claim.use(), OLD_FORM);
  }

  /** Of those that are known. */
  private static long least(long one, long other) {
    return one == 0 || other == 0 ? one + other : Math.min(one, other);
  }
}
