package dev.semel.simulator.service;

import dev.semel.primary.port.ReplyRules;
import dev.semel.primary.port.ReplyRules.Match;
import dev.semel.primary.port.ReplyRules.Meaning;
import dev.semel.primary.port.ReplyRules.Rule;
import dev.semel.simulator.world.Prng;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * The habits of one third party in one run.
 *
 * @param declineStatus 200 means that only a field of the body tells a decline from a success
 * @param marksReplays whether a header says that a verdict is repeated from memory
 * @param conflictsOnDuplicate whether the repeat of a call that succeeded gets 409
 * @param busyStatus what a repeat gets while the first call runs
 * @param rejectChance how often a check of the request fails; it comes before the key is looked up
 * @param slowestMillis the longest that it takes to act
 */
record Dialect(
    int declineStatus,
    boolean marksReplays,
    boolean conflictsOnDuplicate,
    int busyStatus,
    double rejectChance,
    int slowestMillis) {

  static Dialect draw(Prng prng) {
    boolean conflictsOnDuplicate = prng.chance(0.3);
    return new Dialect(
        prng.oneOf(200, 402, 402, 422),
        prng.nextBoolean(),
        conflictsOnDuplicate,
        conflictsOnDuplicate ? 422 : prng.oneOf(409, 422),
        prng.oneOf(0.0, 0.02, 0.2),
        prng.oneOf(2, 50, 1_000));
  }

  /** Whether its destination says {@code http-status}, so that no gateway may imitate it. */
  boolean isJudgedByStatus() {
    return declineStatus == 402;
  }

  /** What someone who has read this service's manual would configure. */
  ReplyRules rules() {
    List<Rule> rules = new ArrayList<>();
    rules.add(new Rule(result(400, "invalid"), Meaning.REFUSED));
    if (!isJudgedByStatus()) {
      rules.add(new Rule(result(declineStatus == 200 ? 200 : 201, "done"), Meaning.DONE));
      rules.add(new Rule(result(declineStatus, "declined"), Meaning.REFUSED));
      rules.add(new Rule(result(422, "invalid"), Meaning.REFUSED));
      rules.add(new Rule(result(429, "slow down"), Meaning.RETRY));
    }
    if (conflictsOnDuplicate) {
      rules.add(new Rule(Match.status(409), Meaning.DUPLICATE));
    }
    return (isJudgedByStatus() ? ReplyRules.HTTP_STATUS : ReplyRules.NONE).withRules(rules);
  }

  private static Match result(int status, String value) {
    return new Match(Set.of(status), null, "/result", Set.of(value));
  }
}
