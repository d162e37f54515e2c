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
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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

    /**
     * Has them refuse commands and upload the rest, and returns once they have, or have failed to.
     * It is called once a take-over is known to work.
     */
    default Draining drain(String history, Map<Integer, String> addresses) throws IOException {
      return Draining.NONE;
    }
  }

  /** A drain, which stands until it is closed. */
  public interface Draining extends AutoCloseable {
    Draining NONE = () -> null;

    /** Why nodes that are known to run may have acknowledged more than is archived; or null. */
    default @Nullable String doubt() {
      return null;
    }

    /**
     * Tells the nodes of the seal, which they may be unable to read. Returns why any, running or
     * not, may have acknowledged more than is archived; or null.
     */
    @Nullable String shutOut();

    @Override
    default void close() {}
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
      Drafts drafts = new Drafts(line, wallMillis, random);
      RestorePlan plan = request.takeOver() ? drafts.takeOver(trial) : drafts.first();
      if (plans.put(next, StatusJson.write(plan))) {
        return plan;
      }
      afresh = false; // Another node has just made the new plan.
    }
  }

  /** The drafts of one new plan, and what the old nodes have said meanwhile. */
  private final class Drafts {
    private final List<Step> line;
    private final LongSupplier wallMillis;
    private final RandomGenerator random;
    private final ArchivedHistory parent;
    private final Map<Integer, String> addresses;
    private final Set<Shortfall> heard = new LinkedHashSet<>();
    private @Nullable HistoryManifest manifest;

    Drafts(List<Step> line, LongSupplier wallMillis, RandomGenerator random) throws IOException {
      this.line = line;
      this.wallMillis = wallMillis;
      this.random = random;
      parent = archive.history(line.getLast().history());
      manifest = parent.manifests().latest();
      addresses =
          manifest == null
              ? Map.of()
              : survivors.withAdded(parent.name(), manifest.description().nodes());
    }

    /** Survivors are asked before the archive is read, so a sound one has all that they name. */
    RestorePlan first() throws IOException {
      heard.addAll(survivors.ask(parent.name(), addresses));
      return planBy(new PlanDraft(archive, url, request));
    }

    private RestorePlan planBy(PlanDraft draft) throws IOException {
      return draft.plan(line, List.copyOf(heard), wallMillis.getAsLong(), random);
    }

    /**
     * A trial takes time, in which a witness may learn more or die, and the archive may gain a gap
     * or prune a checkpoint. So the plan is drafted again while the drain stands.
     */
    RestorePlan takeOver(Trial trial) throws IOException {
      RestorePlan plan = first();
      // Nodes that write to another archive can add nothing to this one, and would forget its seal.
      boolean isTheirs =
          manifest == null
              || request.trust() == RestoreRequest.Trust.MOVED
              || archive.isAt(manifest.description().place(), url);
      for (int trials = 0; trials < MOST_TRIALS; trials++) {
        trial.run(plan);
        try (Draining drain =
            isTheirs ? survivors.drain(parent.name(), addresses) : Draining.NONE) {
          heard.addAll(survivors.ask(parent.name(), addresses));
          PlanDraft draft = new PlanDraft(archive, url, request);
          RestorePlan tried = plan;
          HistoryManifest before = manifest;
          manifest = parent.manifests().latest();
          plan = planBy(draft);
          if (!plan.hasLedger() || draft.hasNoNewGap(tried, before, plan)) {
            return seal(drain);
          }
        }
      }
      throw new IllegalArgumentException(
          "the old cluster left a gap in the archive, or pruned it, during each trial, so it has not been shut out. Stop the old nodes, or wait until `semel backup status` succeeds, and run this again");
    }

    private RestorePlan seal(Draining drain) throws IOException {
      String doubt = drain.doubt();
      // Once another command has sealed the history, a refusal would save nothing.
      if (doubt != null
          && request.trust() != RestoreRequest.Trust.INCOMPLETE
          && !parent.isSealed()) {
        throw new IllegalArgumentException(
            "the old cluster still runs, but %s, so it has not been shut out. See its `semel status`, let it reach the archive and this machine, and run this again. If its last acknowledged commands may be lost, stop every old node first"
                .formatted(doubt));
      }
      // A node that has seen the seal tells less, so an interruption must not lose these.
      for (Shortfall each : heard) {
        parent.note(HexFormat.of().toHexDigits(random.nextLong()), each);
      }
      parent.seal();
      String unconfirmed = drain.shutOut();
      return planBy(new PlanDraft(archive, url, request)).withUnconfirmed(unconfirmed);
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

  /**
   * Refuses the folder of a standby that has missed its site's take-over. It would shut out the
   * cluster that its node has joined since.
   */
  void checkNotLeftBehind(String followed, int node) throws IOException {
    Step last = HistoryLines.lineFrom(archive, followed).getLast();
    RestorePlan plan = last.plan();
    if (plan != null
        && request.nodes().stream()
            .anyMatch(it -> it.id() == node && plan.request().nodes().contains(it))
        && !hasPlaceFor(plan, node, archive, plans)) {
      throw new IllegalArgumentException(
          "node %d has joined cluster %s from another folder, so this standby's folder is no longer needed. A take-over from it would shut that cluster out"
              .formatted(node, last.history()));
    }
  }

  /** A node that began empty and copied from the others has a stream, but has made no claim. */
  static boolean hasPlaceFor(RestorePlan plan, int node, Archive archive, Vault plans)
      throws IOException {
    return plan.map().node(node).isPresent()
        && plans.find(plan.claimOf(node)) == null
        && archive.history(plan.map().cluster()).stream(node).last() == 0;
  }

  private boolean awaits(RestorePlan plan, int node) throws IOException {
    if (!hasPlaceFor(plan, node, archive, plans)) {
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
