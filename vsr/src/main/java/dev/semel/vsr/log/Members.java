package dev.semel.vsr.log;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.base.Invariant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Who votes in one epoch of a group. The epoch is the high half of every view number, so views only
 * rise when members change.
 *
 * @param slots five members, or fewer in a cluster that began small; the order picks the primaries
 */
public record Members(int epoch, List<Member> slots) {
  public Members {
    slots = List.copyOf(slots);
  }

  public static int epochOf(long view) {
    return (int) (view >>> Integer.SIZE);
  }

  /** Whether this is the first entry of the epoch that an earlier release's restore jumped to. */
  public static boolean followsEpochJump(Entry entry) {
    return epochOf(entry.view()) > epochOf(entry.previousView()) + 1;
  }

  /** The lowest view of this epoch. */
  public long firstView() {
    return (long) epoch << Integer.SIZE;
  }

  /**
   * The view that founders start in. A replica never leads the view that it starts in, so this is
   * one of the last slot, and slot 0 becomes the first primary.
   */
  public long foundingView() {
    return nextViewLedBy(slots.getLast(), firstView() - 1);
  }

  public int size() {
    return slots.size();
  }

  public int majority() {
    return slots.size() / 2 + 1;
  }

  public boolean contains(Member member) {
    return slots.contains(member);
  }

  public Member primaryOf(long view) {
    return slots.get((int) (view % slots.size()));
  }

  /** The lowest view above {@code view} that {@code member} would lead. */
  public long nextViewLedBy(Member member, long view) {
    Invariant.check(contains(member), "only a member leads");
    return view + 1 + Math.floorMod(slots.indexOf(member) - (view + 1), slots.size());
  }

  /** The next epoch, in which {@code learner} has the slot of {@code leaver}. */
  public Members replaceMember(Member leaver, Member learner) {
    Invariant.check(contains(leaver) && !contains(learner), "a reconfiguration changes one member");
    List<Member> next = new ArrayList<>(slots);
    next.set(slots.indexOf(leaver), learner);
    return new Members(epoch + 1, next);
  }

  /**
   * The next epoch, with one member more. The slots are turned so that the view of the entry still
   * names its primary, who therefore leads first.
   */
  public Members addMember(Member learner, long view) {
    Invariant.check(!contains(learner), "a reconfiguration changes one member");
    List<Member> next = new ArrayList<>(slots);
    next.add(learner);
    Collections.rotate(next, (int) (view % next.size() - view % size()));
    return new Members(epoch + 1, next);
  }

  /** The members once {@code entry} has committed. */
  public Members after(Entry entry) {
    return entry.kind() == Entry.Kind.RECONFIGURATION
        ? readFrom(new ByteReader(entry.body()))
        : this;
  }

  public void writeTo(ByteWriter out) {
    out.varint(epoch);

    out.varint(slots.size());
    slots.forEach(member -> out.varint(member.node()).int64(member.disk()));
  }

  public static Members readFrom(ByteReader in) {
    int epoch = in.varint32();

    List<Member> slots = readSlots(in);
    if (slots.isEmpty()) {
      // Level 4 wrote an empty list here, and then the time and the epoch of its last restore.
      in.varint();
      in.varint32();
      slots = readSlots(in);
    }
    if (slots.isEmpty()) {
      throw new ByteReader.Malformed("a group has no members");
    }
    return new Members(epoch, slots);
  }

  private static List<Member> readSlots(ByteReader in) {
    return in.list(item -> new Member(item.varint32(), item.int64()));
  }
}
