package dev.semel.server.restore;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.semel.backup.layout.Archive;
import dev.semel.backup.layout.ArchivedHistory;
import dev.semel.backup.layout.HistoryManifest;
import dev.semel.backup.layout.Loans;
import dev.semel.backup.layout.Shortfall;
import dev.semel.backup.store.Vault;
import dev.semel.format.FeatureLevel;
import dev.semel.server.map.StatusJson;
import dev.semel.server.restore.HistoryLines.Step;
import java.io.IOException;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Finds the plan that another node of the same restore has stored, or makes it.
 *
 * <p>A take-over's plan is stored as its parent's one successor, so a cluster's histories form a
 * line, even if one goes back to an earlier time. A drill's plan is no part of that line.
 */
public final class Planner {
  /** Asks those nodes of a history that still run what they have acted on. */
  public interface Survivors {
    List<Shortfall> ask(String history, Map<Integer, String> addresses) throws IOException;

    /** These nodes, and those that they know to have been added. */
    default Map<Integer, String> withAdded(String history, Map<Integer, String> addresses)
        throws IOException {
      return addresses;
    }

    /** Called once a take-over is known to work, just before it seals their history. */
    default void drain(String history, Map<Integer, String> addresses) throws IOException {}

    /** Tells them of the seal, which they may be unable to read. */
    default void shutOut(String history, Map<Integer, String> addresses) throws IOException {}
  }

  /** Throws whatever restoring every node by a plan would, and leaves the archive as it is. */
  public interface Trial {
    void run(RestorePlan plan) throws IOException;
  }

  /** A cluster with a slow link may leave another gap during every trial. */
  private static final int MOST_TRIALS = 3;

  private final Archive archive;
  private final String url;
  private final Vault plans;
  private final RestoreRequest request;
  private final Survivors survivors;

  /**
   * Touches nothing yet.
   *
   * @param url where the archive was found
   * @param plans where this restore's plan is kept. For a take-over that is the archive itself.
   */
  public Planner(
      Archive archive, String url, Vault plans, RestoreRequest request, Survivors survivors) {
    this.archive = archive;
    this.url = url;
    this.plans = plans;
    this.request = request;
    this.survivors = survivors;
  }

  /**
   * Returns the latest plan if this node has yet to be restored by it, and otherwise a new one. A
   * take-over has sealed the old history by then.
   *
   * @param afresh to make a new plan in any case
   */
  public RestorePlan planFor(int node, boolean afresh, long nowMillis, RandomGenerator random)
      throws IOException {
    return planFor(node, afresh, () -> nowMillis, random, _ -> {});
  }

  /** The same, but a take-over seals nothing until its plan has passed a trial. */
  public RestorePlan planFor(
      int node, boolean afresh, LongSupplier wallMillis, RandomGenerator random, Trial trial)
      throws IOException {
    while (true) {
      List<Step> line = HistoryLines.lineOf(archive, url, request.history());
      String parent = line.getLast().history();
      RestorePlan latest = line.getLast().plan();
      String next = RestorePlan.successorOf(parent);
      if (!request.takeOver()) {
        String machines = plans.digest(request.nodes().toString().getBytes(UTF_8));
        String drills = RestorePlan.folderOf(parent) + "/drills/" + machines;
        int count = 0;
        latest = null;
        for (RestorePlan each;
            (each = RestorePlan.find(plans, drills + "/" + count)) != null;
            count++) {
          latest = each;
        }
        next = drills + "/" + count;
      }
      if (!afresh && latest != null && awaits(latest, node)) {
        return latest;
      }
      // Survivors are asked before the archive is read, so a sound one has all that they name.
      ArchivedHistory last = archive.history(parent);
      HistoryManifest manifest = last.manifests().latest();
      Map<Integer, String> addresses =
          manifest == null ? Map.of() : survivors.withAdded(parent, manifest.description().nodes());
      List<Shortfall> heard = survivors.ask(parent, addresses);
      RestorePlan plan =
          new PlanDraft(archive, url, request).plan(line, heard, wallMillis.getAsLong(), random);
      if (request.takeOver()) {
        // Nodes that write to another archive can add nothing to this one, and would forget its
        // seal.
        boolean isTheirs =
            manifest == null
                || request.trust() == RestoreRequest.Trust.MOVED
                || archive.isAt(manifest.description().place(), url);
        // A trial takes time, in which a witness may learn more or die, and the archive may gain a
        // gap or prune a checkpoint.
        boolean isTried = false;
        for (int trials = 0; !isTried; trials++) {
          if (trials == MOST_TRIALS) {
            throw new IllegalArgumentException(
                "the old cluster left a gap in the archive, or pruned it, during each trial, so it has not been shut out. Stop the old nodes, or wait until `semel backup status` succeeds, and run this again");
          }
          trial.run(plan);
          if (isTheirs) {
            survivors.drain(parent, addresses);
          }
          heard =
              Stream.concat(heard.stream(), survivors.ask(parent, addresses).stream())
                  .distinct()
                  .toList();
          PlanDraft draft = new PlanDraft(archive, url, request);
          RestorePlan tried = plan;
          HistoryManifest before = manifest;
          manifest = last.manifests().latest();
          plan = draft.plan(line, heard, wallMillis.getAsLong(), random);
          isTried = !plan.hasLedger() || draft.hasNoNewGap(tried, before, plan);
        }
        // A node that has seen the seal tells less, so an interruption must not lose these.
        for (Shortfall each : heard) {
          last.note(HexFormat.of().toHexDigits(random.nextLong()), each);
        }
        last.seal();
        if (isTheirs) {
          survivors.shutOut(parent, addresses);
        }
        plan =
            new PlanDraft(archive, url, request).plan(line, heard, wallMillis.getAsLong(), random);
      }
      if (plans.put(next, StatusJson.write(plan))) {
        return plan;
      }
      afresh = false; // Another node has just made the new plan.
    }
  }

  /**
   * Takes the node's place in the plan for a folder that is complete, or throws if another folder
   * has. Two folders with one disk identity could each vote as if the other had not.
   */
  public void claim(RestorePlan plan, int node, byte[] folder) throws IOException {
    if (!plans.put(plan.claimOf(node), folder)) {
      throw new IOException(
          "another folder has just been restored as node " + node + "; check each machine's --id");
    }
  }

  /** The histories that take-overs have led from to this one, oldest first. */
  public static List<String> ancestorsOf(String history, Archive archive) throws IOException {
    Map<String, String> parents = HistoryLines.parents(archive);
    return Stream.iterate(parents.get(history), Objects::nonNull, parents::get).toList().reversed();
  }

  /** The parts that the history's restore has read, and its first checkpoint may borrow. */
  public static Loans loansOf(String history, Archive archive) {
    return new Loans(archive.vault(), RestorePlan.loansOf(history));
  }

  boolean takesOver() {
    return request.takeOver();
  }

  /** Whether a plan was made for the same request. */
  boolean isFor(RestorePlan plan) {
    return plan.request().equals(request);
  }

  private boolean awaits(RestorePlan plan, int node) throws IOException {
    // A node that began empty and copied from the others has a stream, but has made no claim.
    if (plan.map().node(node).isEmpty()
        || plans.find(plan.claimOf(node)) != null
        || archive.history(plan.map().cluster()).stream(node).last() > 0) {
      return false;
    } else if (plan.level() != FeatureLevel.HIGHEST) {
      throw new IllegalArgumentException(
          ("the restore that began at %s still awaits node %d, but another release of Semel began it."
                  + " Finish it with that release. Or give it up, and restore every node again with this"
                  + " one, the first with --afresh")
              .formatted(Instant.ofEpochMilli(plan.wallMillis()), node));
    } else if (isFor(plan)) {
      return true;
    }
    throw new IllegalArgumentException(
        ("the restore that began at %s has other options or nodes, and still awaits node %d. Run the"
                + " same command with the same cluster file on every machine, or give that restore up"
                + " by adding --afresh on one of them")
            .formatted(Instant.ofEpochMilli(plan.wallMillis()), node));
  }
}
