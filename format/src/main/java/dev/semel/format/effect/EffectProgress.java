package dev.semel.format.effect;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import org.jspecify.annotations.Nullable;

/** What the log knows of an effect beyond its intent. Most effects go from plain to closed. */
public sealed interface EffectProgress {
  EffectProgress PLAIN = new Plain(0);

  /** The code of a call that is unknown because it {@link EffectRow#wouldSendChosenKey}. */
  EffectProgress CHOSEN_KEY = new Unknown("chosen-key");

  /** The code of a call whose {@link OnceName} was emitted by a history that a restore dropped. */
  EffectProgress NAME_DROPPED = new Unknown("name-dropped");

  /** The due time of an effect that keeps failing, and whose service has asked for no wait. */
  long DUE_AT_ONCE = 1;

  /**
   * No attempt is logged. A third party has certainly not acted, and a fenced receiver can be
   * asked.
   */
  record Plain(long dueMillis) implements EffectProgress {}

  /**
   * A third party may have seen it, from this wall time and this group time on.
   *
   * @param address where its key is valid; empty if format 1 stored it, which did not say
   * @param keyLifetimeMillis for how long the service keeps its key, or 0 for the time in the
   *     destination's record
   * @param rejected whether every attempt was turned away, and none is under way
   * @param firstRefusalMillis the group time of the first refusal that followed an attempt in
   *     doubt, or 0
   * @param heldRefusal null unless that is the only reason for the mark, so that no attempt is in
   *     doubt or under way
   */
  record Marked(
      long wallMillis,
      long clockMillis,
      String address,
      long keyLifetimeMillis,
      boolean rejected,
      long firstRefusalMillis,
      long dueMillis,
      @Nullable HeldRefusal heldRefusal)
      implements EffectProgress {
    public Marked(
        long wallMillis,
        long clockMillis,
        String address,
        long keyLifetimeMillis,
        boolean rejected,
        long firstRefusalMillis,
        long dueMillis) {
      this(
          wallMillis,
          clockMillis,
          address,
          keyLifetimeMillis,
          rejected,
          firstRefusalMillis,
          dueMillis,
          null);
    }

    public Marked(long wallMillis, long clockMillis, String address) {
      this(wallMillis, clockMillis, address, 0, false, 0, 0);
    }

    public Marked since(long firstWallMillis) {
      return new Marked(
          firstWallMillis,
          clockMillis,
          address,
          keyLifetimeMillis,
          rejected,
          firstRefusalMillis,
          dueMillis,
          heldRefusal);
    }

    public Marked withKey(String validAt, long lifetimeMillis) {
      return new Marked(
          wallMillis,
          clockMillis,
          validAt,
          lifetimeMillis,
          rejected,
          firstRefusalMillis,
          dueMillis,
          heldRefusal);
    }

    public Marked dueAt(long nextMillis) {
      return heldRefusal == null
          ? withAttempts(rejected, firstRefusalMillis, nextMillis)
          : holding(heldRefusal, nextMillis);
    }

    /** This mark after attempts that may have acted. */
    public Marked withAttempts(boolean allRejected, long refusalMillis, long nextMillis) {
      return new Marked(
          wallMillis,
          clockMillis,
          address,
          keyLifetimeMillis,
          allRejected,
          refusalMillis,
          nextMillis);
    }

    /** This mark after attempts that did nothing but get this refusal. */
    public Marked holding(HeldRefusal refusal, long nextMillis) {
      return new Marked(
          wallMillis, clockMillis, address, keyLifetimeMillis, false, 0, nextMillis, refusal);
    }

    /** This mark once another attempt may have begun. */
    public Marked reopened() {
      return withAttempts(false, firstRefusalMillis, dueMillis);
    }
  }

  /**
   * A refusal that came after a restart of every member. A call of a lost history may have caused
   * it, so it becomes the outcome only when an operator releases the destination.
   *
   * @param mayAskAgain whether one more call may be made, which a provider may answer with a replay
   */
  record HeldRefusal(ServiceAnswer answer, boolean mayAskAgain) {
    public HeldRefusal withNoMoreCalls() {
      return new HeldRefusal(answer, false);
    }
  }

  /** Parked for an operator. */
  record Unknown(String why) implements EffectProgress {}

  /** Acknowledged, with an outcome that its handler has yet to take. */
  record Answered(ServiceAnswer answer) implements EffectProgress {}

  /**
   * The group time before which the service has asked not to be called again, {@link #DUE_AT_ONCE}
   * or 0. Any but 0 shows that a call has failed.
   */
  static long dueMillisOf(EffectProgress progress) {
    return switch (progress) {
      case Plain plain -> plain.dueMillis();
      case Marked mark -> mark.dueMillis();
      case Unknown _, Answered _ -> 0;
    };
  }

  /** The answer that it stores, whether that is final or held. */
  static @Nullable ServiceAnswer answerOf(EffectProgress progress) {
    return switch (progress) {
      case Answered(ServiceAnswer answer) -> answer;
      case Marked mark when mark.heldRefusal() != null -> mark.heldRefusal().answer();
      case Plain _, Marked _, Unknown _ -> null;
    };
  }

  /** Whether it needs the longer of its two layouts. */
  private static boolean isExtended(EffectProgress progress) {
    return dueMillisOf(progress) != 0
        || (progress instanceof Marked mark
            && (mark.rejected()
                || mark.keyLifetimeMillis() != 0
                || mark.firstRefusalMillis() != 0));
  }

  static void write(EffectProgress progress, ByteWriter out) {
    switch (progress) {
      case Plain plain when isExtended(plain) -> out.int8(6).varint(plain.dueMillis());
      case Plain _ -> out.int8(0);
      case Marked mark when mark.heldRefusal() != null -> {
        ServiceAnswer refusal = mark.heldRefusal().answer();
        out.int8(95).varint(mark.wallMillis()).varint(mark.clockMillis()).text(mark.address());
        out.varint(mark.keyLifetimeMillis()).varint(mark.dueMillis());
        out.varint(refusal.storedStatus()).bytes(refusal.body()).bool(refusal.truncated());
        refusal.writeHeaders(out);
        out.bool(mark.heldRefusal().mayAskAgain());
      }
      case Marked mark -> {
        out.int8(isExtended(mark) ? 7 : 4);
        out.varint(mark.wallMillis()).varint(mark.clockMillis()).text(mark.address());
        if (isExtended(mark)) {
          out.varint(mark.keyLifetimeMillis()).bool(mark.rejected());
          out.varint(mark.firstRefusalMillis()).varint(mark.dueMillis());
        }
      }
      case Unknown unknown -> out.int8(2).text(unknown.why());
      case Answered(ServiceAnswer answer) -> {
        out.int8(answer.truncated() ? 5 : 3).bool(answer.succeeded());
        answer.writeHeaders(out.varint(answer.storedStatus()).bytes(answer.body()));
      }
    }
  }

  static EffectProgress readFrom(ByteReader in) {
    int tag = in.int8();
    return switch (tag) {
      case 0 -> PLAIN;
      case 1 -> new Marked(in.varint(), in.varint(), "");
      case 2 -> new Unknown(in.text());
      case 3, 5 ->
          new Answered(
              new ServiceAnswer(in.bool(), in.varint32(), in.bytes(), tag == 5).andHeaders(in));
      case 4 -> new Marked(in.varint(), in.varint(), in.text());
      case 6 -> new Plain(in.varint());
      case 7 ->
          new Marked(
              in.varint(),
              in.varint(),
              in.text(),
              in.varint(),
              in.bool(),
              in.varint(),
              in.varint());
      case 95 ->
          new Marked(
              in.varint(),
              in.varint(),
              in.text(),
              in.varint(),
              false,
              0,
              in.varint(),
              new HeldRefusal(
                  new ServiceAnswer(false, in.varint32(), in.bytes(), in.bool()).andHeaders(in),
                  in.bool()));
      default -> throw new ByteReader.Malformed("unknown progress of an effect: " + tag);
    };
  }
}
