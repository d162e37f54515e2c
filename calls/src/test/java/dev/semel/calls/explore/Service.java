package dev.semel.calls.explore;

import java.util.ArrayList;
import java.util.List;

/**
 * The outside service, as one call meets it. It knows nothing of the rules.
 *
 * @param done what it has really done for the call, under any ID and at any address
 * @param memory what it keeps under the call's ID or key
 * @param address where it keeps that
 * @param untilMillis when it forgets a key
 */
record Service(Done done, Memory memory, int address, long untilMillis) {
  static final Service NEW = new Service(Done.NOTHING, Memory.NONE, 0, 0);
  static final long KEY_LIFETIME_MILLIS = 1_000;

  enum Kind {
    FENCED,
    KEYED,
    AT_MOST_ONCE
  }

  enum Done {
    NOTHING,
    SUCCESS,
    DECLINE
  }

  enum Memory {
    NONE,
    RUNNING,
    VERDICT,
    /** The success of another action that had the same ID or key. */
    FOREIGN,
    CLOSED
  }

  enum Reply {
    SUCCESS,
    DUPLICATE,
    /** A refusal that shows that the call was run. */
    DECLINE,
    REPLAYED_DECLINE,
    BARE_REFUSAL,
    BUSY,
    IN_PROGRESS,
    CLOSED
  }

  /** One way in which it may take a request. */
  record Response(Trouble trouble, Service next, Reply reply) {}

  List<Response> take(Kind kind, int at, long nowMillis) {
    List<Response> ways = new ArrayList<>();
    ways.add(new Response(Trouble.BUSY, this, Reply.BUSY));
    if (kind == Kind.FENCED) {
      takeFenced(ways);
      return ways;
    }
    ways.add(new Response(Trouble.INVALID, this, Reply.BARE_REFUSAL));
    if (memory == Memory.FOREIGN) {
      ways.add(new Response(Trouble.NONE, this, Reply.SUCCESS));
      return ways;
    } else if (memory == Memory.VERDICT && address == at && nowMillis < untilMillis) {
      ways.add(new Response(Trouble.NO_REPLAYS, this, Reply.BARE_REFUSAL));
      if (done == Done.SUCCESS) {
        ways.add(new Response(Trouble.NONE, this, Reply.SUCCESS));
        ways.add(new Response(Trouble.NONE, this, Reply.DUPLICATE));
      } else {
        ways.add(new Response(Trouble.NONE, this, Reply.REPLAYED_DECLINE));
        ways.add(new Response(Trouble.NO_REPLAYS, this, Reply.DECLINE));
      }
      return ways;
    }
    Violation.unless(done == Done.NOTHING, Violation.ACTS_ONCE);
    for (Done verdict : List.of(Done.SUCCESS, Done.DECLINE)) {
      Service next =
          kind == Kind.KEYED
              ? new Service(verdict, Memory.VERDICT, at, nowMillis + KEY_LIFETIME_MILLIS)
              : new Service(verdict, Memory.NONE, 0, 0);
      ways.add(new Response(Trouble.NONE, next, next.verdict()));
      if (verdict == Done.DECLINE) {
        ways.add(new Response(Trouble.NO_REPLAYS, next, Reply.BARE_REFUSAL));
      }
    }
    ways.add(new Response(Trouble.CLASH, this, Reply.DUPLICATE));
    return ways;
  }

  private void takeFenced(List<Response> ways) {
    switch (memory) {
      case NONE -> {
        Violation.unless(done == Done.NOTHING, Violation.ACTS_ONCE);
        ways.add(new Response(Trouble.LOSS, with(Memory.RUNNING), Reply.IN_PROGRESS));
        finished().forEach(next -> ways.add(new Response(Trouble.NONE, next, next.verdict())));
      }
      case RUNNING -> ways.add(new Response(Trouble.LOSS, this, Reply.IN_PROGRESS));
      case VERDICT -> ways.add(new Response(Trouble.NONE, this, verdict()));
      case FOREIGN -> ways.add(new Response(Trouble.NONE, this, Reply.SUCCESS));
      case CLOSED -> ways.add(new Response(Trouble.NONE, this, Reply.CLOSED));
    }
  }

  /** The ways in which a fenced receiver's action can end. */
  List<Service> finished() {
    return List.of(
        new Service(Done.SUCCESS, Memory.VERDICT, 0, 0),
        new Service(Done.DECLINE, Memory.VERDICT, 0, 0));
  }

  Reply verdict() {
    return done == Done.SUCCESS ? Reply.SUCCESS : Reply.DECLINE;
  }

  Service with(Memory next) {
    return new Service(done, next, 0, 0);
  }
}
