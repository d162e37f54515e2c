package dev.semel.engine;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.format.FeatureLevel;
import dev.semel.format.SystemTable;
import dev.semel.primary.port.Destination;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupReply.Claimed.Standing;
import dev.semel.primary.request.GroupRequest.ClaimKey;
import dev.semel.primary.request.GroupRequest.ClaimKey.Purpose;
import dev.semel.primary.state.ArchiveGate;
import dev.semel.primary.state.DecisionLog;
import dev.semel.primary.state.GroupClock;
import dev.semel.primary.state.PendingState;
import dev.semel.primary.state.RowRef;
import dev.semel.primary.state.Waiter;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * This group's part of the cluster's chosen idempotency keys. A provider's keys are common to all
 * groups, so each key has one row, in the group that its hash picks.
 *
 * <p>A key's claims bind every effect that was emitted before they ended, however long it waits. So
 * the row is kept beyond that end, and an effect that has outwaited even the row is told that its
 * key may have been used.
 */
record KeyRegistry(DecisionLog log, ArchiveGate gate, GroupClock clock, PendingState pending) {
  /**
   * A key's row. Its times are in this group's seconds.
   *
   * @param formerEnd when the claims of an earlier action under this key ended, or 0
   * @param released the last effects that gave the key back, whose claims may still be on their way
   * @param markMillis the wall time of the newest attempt that has claimed the key, or 0
   */
  private record KeyRow(
      KeyClaims claims, long end, long formerEnd, List<String> released, long markMillis) {
    static final KeyRow NONE = new KeyRow(KeyClaims.NONE, 0, 0, List.of(), 0);

    /** An earlier release ignores the times, and writes a row that ends with its bucket. */
    static KeyRow decode(byte[] value, long bucket) {
      ByteReader in = new ByteReader(value);
      KeyClaims claims = KeyClaims.readFrom(in);
      return in.hasMore()
          ? new KeyRow(
              claims,
              in.varint(),
              in.varint(),
              in.hasMore() ? in.list(ByteReader::text) : List.of(),
              in.hasMore() ? in.varint() : 0)
          : new KeyRow(claims, bucket, 0, List.of(), 0);
    }

    byte[] encode() {
      return claims
          .writeTo(new ByteWriter())
          .varint(end)
          .varint(formerEnd)
          .list(released, (each, item) -> item.text(each))
          .varint(markMillis)
          .toArray();
    }

    /** The row for an effect that was emitted then. */
    KeyRow asOf(long seconds) {
      return seconds < end
          ? this
          : new KeyRow(KeyClaims.NONE, 0, claims.isFree() ? formerEnd : end, List.of(), 0);
    }

    /** The row after a claim, which lasts until {@code until} if it is used. */
    KeyRow after(ClaimKey claim, long nowMillis, long until) {
      ClaimKey.Use use = claim.use();
      if (use != null
          && use.purpose() == Purpose.ALONE
          && use.sinceMillis() <= markMillis
          && claims.isHeldBeside(claim.effect())) {
        return this; // The effect may have claimed the key again since, and acted.
      }
      KeyClaims next = claims.after(claim, nowMillis);
      long newest = Math.max(markMillis, use == null ? nowMillis : use.sinceMillis());
      return next == null
          ? this
          : new KeyRow(next, Math.max(end, until), formerEnd, released, newest);
    }

    KeyRow releasedBy(String effect, long until) {
      List<String> last =
          Stream.concat(Stream.of(effect), released.stream())
              .limit(KeyClaims.MOST_HOLDERS)
              .toList();
      return released.contains(effect)
          ? this
          : new KeyRow(claims, end == 0 ? until : end, formerEnd, last, markMillis);
    }
  }

  private static final GroupReply NO_ROOM =
      new GroupReply.Failure(GroupReply.Problem.OVERLOADED, "the group is short of memory or disk");

  private static final GroupReply NO_AGE =
      new GroupReply.Failure(
          GroupReply.Problem.OVERLOADED, "a key that was used before needs a claim with an age");

  /** A restore must not forget a claim whose call has left, so the answer waits for the archive. */
  void serve(ClaimKey claim, PrimaryPorts ports, Consumer<GroupReply> then) {
    long nowMillis = claim.use() == null ? ports.agreedTime().reachedMillis() : 0;
    int heardLevel = ports.peersLevel();
    boolean hearsOldNode = heardLevel > 0 && heardLevel < FeatureLevel.ASKED_HOLDERS;
    decide(claim, nowMillis, hearsOldNode, gate.onceArchived(then));
  }

  private void decide(
      ClaimKey claim, long nowMillis, boolean hearsOldNode, Consumer<GroupReply> then) {
    ByteWriter key = SystemTable.CHOSEN_KEYS.key().int64(claim.key().getMostSignificantBits());
    RowRef row = pending.find(key.int64(claim.key().getLeastSignificantBits()).toArray());
    if (!row.isLoaded()) {
      pending.whenLoaded(
          row, List.of(row), () -> decide(claim, nowMillis, hearsOldNode, then), then);
      return;
    }
    byte[] stored = pending.read(row);
    Duration memory =
        claim.use() == null
            ? Duration.ofSeconds(claim.seconds())
            : Destination.keyMemory(Duration.ofMillis(claim.use().lifetimeMillis()));
    long age = claim.seconds() - memory.toSeconds();
    long emitted = Math.max(0, clock.seconds() - age);
    KeyRow before =
        stored == null ? KeyRow.NONE : KeyRow.decode(stored, row.bucket()).asOf(emitted);
    // A question in nobody's name asks who holds the key now, so the key's past does not matter.
    if ((emitted < before.formerEnd || age > ClaimKey.LONGEST_WAIT.toSeconds())
        && !claim.effect().isEmpty()
        && !before.claims.vouchFor(claim)) {
      log.await(Waiter.ofRead(KeyClaims.FORGOTTEN, then));
      return;
    }
    Purpose purpose = claim.use() == null ? Purpose.CALL : claim.use().purpose();
    if (claim.use() == null
        && before.formerEnd != 0
        && log.featureLevel() >= FeatureLevel.ASKED_HOLDERS) {
      then.accept(NO_AGE);
      return;
    } else if ((purpose == Purpose.CALL || purpose == Purpose.ALONE)
        && before.released.contains(claim.effect())
        && !before.claims.vouchFor(claim)) {
      // It may still fetch another effect's answer, but is never the one to act.
      GroupReply.Claimed read = before.claims.answer(claim);
      log.await(Waiter.ofRead(read.standing() == Standing.SOLE ? KeyClaims.FORGOTTEN : read, then));
      return;
    }
    KeyRow after = before.after(claim, nowMillis, clock.bucketFor(memory));
    if (purpose == Purpose.RELEASE
        && log.hasRoom()
        && log.featureLevel() >= FeatureLevel.ASKED_HOLDERS) {
      after = after.releasedBy(claim.effect(), clock.bucketFor(memory));
    }
    GroupReply reply = after.claims.answer(claim);
    if (after.equals(before)) {
      log.await(Waiter.ofRead(reply, then));
    } else if (log.hasRoom()) {
      pending.write(row, after.encode(), bucketOf(after, hearsOldNode));
      log.await(Waiter.ofWrite(reply, then));
      log.sealIfFull();
    } else {
      then.accept(NO_ROOM);
    }
  }

  /**
   * An earlier release would take the claims to last for as long as the row. A low level alone does
   * not show one, since a new group has that until it has heard all of its members.
   */
  private long bucketOf(KeyRow row, boolean hearsOldNode) {
    return hearsOldNode && log.featureLevel() < FeatureLevel.ASKED_HOLDERS
        ? row.end
        : GroupClock.bucketFor(row.end, ClaimKey.LONGEST_WAIT);
  }
}
