package dev.semel.app;

import dev.semel.api.Outcome;
import dev.semel.api.Transaction;
import dev.semel.format.effect.JoinPlace;
import dev.semel.format.effect.ServiceAnswer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The start of one run for a join's outcomes. It keeps them in records of their key until the
 * handler is due, so they last through whatever records do. See journal/decisions/effects/joins.md.
 */
public final class Gathering {
  /**
   * It exists while some of a join's effects have closed, and others have not.
   *
   * @param kept the indexes of the outcomes that are in records
   */
  record Progress(int open, List<Integer> kept, boolean isBroken) {}

  record Kept(
      boolean succeeded,
      int status,
      byte[] body,
      boolean truncated,
      Map<String, String> headers,
      String context,
      boolean isReply) {}

  private static final Comparator<Outcome> BY_INDEX = Comparator.comparingInt(Outcome::index);

  private final long commandId;
  private final JoinPlace join;
  private final List<GivenOutcome> inHand;
  private List<Outcome> given = List.of();

  /**
   * @param inHand the outcomes whose effects close with this run. The last has caused it.
   */
  public Gathering(long commandId, JoinPlace join, List<GivenOutcome> inHand) {
    this.commandId = commandId;
    this.join = join;
    this.inHand = inHand;
  }

  /** Returns what the handler must be given now, or null if it must wait for more. */
  @Nullable Outcome gather(Transaction tx) {
    List<Outcome> due = new ArrayList<>(inHand);
    if (due.size() < join.size() && !exchangeWithRecords(tx, due)) {
      return null;
    }
    due.sort(BY_INDEX);
    boolean isWhole = due.size() == join.size();
    given = due;
    GivenOutcome last = inHand.getLast();
    if (!isWhole) {
      tx.turnTo(last.index()); // All of a join's runs have one name.
    }
    return new GivenOutcome(
        last.answer(),
        last.context(),
        last.isReply(),
        last.index(),
        new Outcome.Joined(List.copyOf(due), isWhole));
  }

  /** Whether the join has broken, and its handler was to get a success after another outcome. */
  public boolean gaveSuccessAfterAnother() {
    long successes = given.stream().filter(Outcome::succeeded).count();
    return !join.waitsForAll() && given.size() > 1 && successes > 0 && successes < join.size();
  }

  /** Either keeps the outcomes in hand, or adds the kept ones to those and returns true. */
  private boolean exchangeWithRecords(Transaction tx, List<Outcome> due) {
    String name = "~join/" + Long.toHexString(commandId) + "-" + Long.toHexString(join.id());
    Progress before =
        tx.get(name, Progress.class).orElse(new Progress(join.size(), List.of(), false));
    int open = before.open - inHand.size();
    boolean isBroken =
        before.isBroken || (!join.waitsForAll() && !due.stream().allMatch(Outcome::succeeded));
    if (open > 0 && !isBroken) {
      List<Integer> kept = new ArrayList<>(before.kept);
      for (GivenOutcome each : inHand) {
        kept.add(each.index());
        tx.put(name + "/" + each.index(), keep(each));
      }
      tx.put(name, new Progress(open, kept, false));
      return false;
    }
    for (int index : before.kept) {
      Kept it = tx.get(name + "/" + index, Kept.class).orElseThrow();
      tx.delete(name + "/" + index);
      ServiceAnswer answer =
          new ServiceAnswer(it.succeeded, it.status, it.body, it.truncated, it.headers);
      due.add(new GivenOutcome(answer, it.context, it.isReply, index));
    }
    if (open > 0) {
      tx.put(name, new Progress(open, List.of(), true));
    } else {
      tx.delete(name);
    }
    return true;
  }

  private static Kept keep(GivenOutcome outcome) {
    ServiceAnswer it = outcome.answer();
    return new Kept(
        it.succeeded(),
        it.status(),
        it.body(),
        it.truncated(),
        it.headers(),
        outcome.context(),
        outcome.isReply());
  }
}
