package dev.semel.server.restore;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.semel.backup.layout.Archive;
import dev.semel.backup.layout.ArchivedCheckpoint;
import dev.semel.backup.layout.ArchivedHistory;
import dev.semel.backup.layout.HistoryManifest;
import dev.semel.backup.layout.Shortfall;
import dev.semel.backup.read.GroupEnd;
import dev.semel.backup.read.HistoryReader;
import dev.semel.backup.store.BadArchive;
import dev.semel.backup.store.Vault;
import dev.semel.format.FeatureLevel;
import dev.semel.server.map.ClusterMap;
import dev.semel.server.map.StatusJson;
import dev.semel.server.restore.RestorePlan.Group;
import dev.semel.server.restore.RestorePlan.Log;
import dev.semel.server.restore.RestoreRequest.Trust;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the plan that another node of the same restore has stored, or makes it.
 *
 * <p>A take-over's plan is stored as its parent's one successor, so a cluster's histories form a
 * line, even if one goes back to an earlier time. A drill's plan is no part of that line.
 */
public final class Planner {
  /** One history of a line. The first has no plan. */
  private record Step(String history, @Nullable RestorePlan plan) {}

  /** Asks those nodes of a history that still run what they have acted on. */
  public interface Survivors {
    List<Shortfall> ask(String history, Map<Integer, String> addresses) throws IOException;
  }

  private final Archive archive;
  private final String url;
  private final Vault plans;
  private final RestoreRequest request;
  private final Map<String, HistoryReader> readers = new HashMap<>();
  private final Survivors survivors;

  /** The evidence against each history of the line. */
  private final Map<String, List<Shortfall>> shortfalls = new HashMap<>();

  private String place = "";
  private @Nullable String whyIncomplete;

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
    while (true) {
      List<Step> line = line();
      String parent = line.getLast().history;
      RestorePlan latest = line.getLast().plan;
      String next = successorOf(parent);
      if (!request.takeOver()) {
        String machines = plans.digest(request.nodes().toString().getBytes(UTF_8));
        String drills = RestorePlan.folderOf(parent) + "/drills/" + machines;
        int count = 0;
        latest = null;
        for (RestorePlan each; (each = find(plans, drills + "/" + count)) != null; count++) {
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
      List<Shortfall> heard =
          survivors.ask(parent, manifest == null ? Map.of() : manifest.description().nodes());
      // The first draft finds most faults while the old cluster is still unharmed.
      RestorePlan plan = draft(line, heard, nowMillis, random);
      if (request.takeOver()) {
        last.seal();
        for (Shortfall each : heard) {
          last.note(HexFormat.of().toHexDigits(random.nextLong()), each);
        }
        plan = draft(line, heard, nowMillis, random);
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
    Map<String, String> parents = new HashMap<>();
    for (String parent : archive.vault().list("restores")) {
      RestorePlan plan = find(archive.vault(), successorOf(parent));
      if (plan != null) {
        parents.put(plan.map().cluster(), parent);
      }
    }
    return Stream.iterate(parents.get(history), Objects::nonNull, parents::get).toList().reversed();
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

  /** The histories of the cluster that is asked for, oldest first. */
  private List<Step> line() throws IOException {
    List<String> histories = archive.id() == 0 ? List.of() : archive.histories();
    List<List<Step>> lines = new ArrayList<>();
    List<String> successors = new ArrayList<>();
    for (String first : histories) {
      List<Step> line = new ArrayList<>(List.of(new Step(first, null)));
      for (RestorePlan plan;
          (plan = find(archive.vault(), successorOf(line.getLast().history))) != null; ) {
        line.add(new Step(plan.map().cluster(), plan));
        successors.add(plan.map().cluster());
      }
      lines.add(line);
    }
    String wanted = request.history();
    lines.removeIf(
        line ->
            successors.contains(line.getFirst().history)
                || (wanted != null && line.stream().noneMatch(it -> it.history.equals(wanted))));
    if (histories.isEmpty()) {
      throw new BadArchive("there is no archive at " + url + "; check [backup] url");
    } else if (lines.size() != 1) {
      throw new IllegalArgumentException(
          (lines.isEmpty()
                  ? "the archive has no history " + wanted
                  : "the archive holds several clusters")
              + "; name one of "
              + histories
              + " with --history");
    }
    return lines.getFirst();
  }

  private RestorePlan draft(
      List<Step> line, List<Shortfall> heard, long nowMillis, RandomGenerator random)
      throws IOException {
    Long atMillis = request.atMillis();
    if (atMillis != null && atMillis > nowMillis) {
      throw new IllegalArgumentException(
          Instant.ofEpochMilli(atMillis)
              + " has not come yet; leave --at out for the archive's end");
    }
    readers.clear();
    whyIncomplete = null;
    place = archive.placeAt(url);
    gatherShortfalls(line, heard);
    int source = line.size() - 1;
    while (source > 0 && !isWanted(line.get(source))) {
      source--;
    }
    RestorePlan known = line.getLast().plan;
    int count =
        known != null
            ? known.map().groups()
            : reader(line.getFirst().history).manifest().description().groups();
    String parting = partingOf(line, source);
    List<Group> groups = new ArrayList<>();
    for (int group = 0; group < count; group++) {
      Group planned = sourceOf(group, line.get(source));
      for (Step later : line.subList(source + 1, line.size())) {
        planned = withLater(planned, group, later);
      }
      planned = parting == null ? planned : planned.with(planned.later(), false, parting);
      groups.add(planned.withBegun(begunBeside(planned, group, line)));
    }
    Map<Integer, String> disks = new TreeMap<>();
    request
        .nodes()
        .forEach(it -> disks.put(it.id(), HexFormat.of().toHexDigits(random.nextLong())));
    ClusterMap map = ClusterMap.found(request.nodes(), count, disks);
    return new RestorePlan(
        FeatureLevel.HIGHEST,
        request,
        map.withOrigin(request.takeOver() ? ClusterMap.Origin.TAKE_OVER : ClusterMap.Origin.DRILL),
        line.getLast().history,
        place,
        nowMillis,
        whyIncomplete,
        groups);
  }

  private void gatherShortfalls(List<Step> line, List<Shortfall> heard) throws IOException {
    List<String> detachments =
        requestsOf(line).map(RestoreRequest::detached).filter(Objects::nonNull).toList();
    for (Step step : line) {
      List<Shortfall> all = new ArrayList<>(archive.history(step.history).shortfalls(detachments));
      all.addAll(step.equals(line.getLast()) ? heard : List.of());
      shortfalls.put(step.history, all);
    }
  }

  /** A history whose nodes never started holds nothing of its own, so it is chosen only by name. */
  private boolean isWanted(Step step) throws IOException {
    Long atMillis = request.atMillis();
    if (request.history() != null) {
      return step.history.equals(request.history());
    }
    return hasStreams(step)
        && (atMillis == null || step.plan == null || step.plan.wallMillis() <= atMillis);
  }

  private Group sourceOf(int group, Step step) throws IOException {
    if (step.plan != null && !hasCheckpoint(step, group)) {
      Group again = step.plan.groups().get(group);
      // This group may hold messages that another one lost in that restore.
      var _ = trusts(step.plan.whyIncomplete() == null, "its source was");
      boolean complete =
          isComplete(step, group, null) && trusts(again.complete(), "its source was");
      return again.with(again.later(), complete, again.parting());
    }
    GroupEnd end = reader(step.history).end(group);
    Long atMillis = request.atMillis();
    ArchivedCheckpoint start = atMillis == null ? end.latest() : before(atMillis, step, group);
    return new Group(
        new Log(step.history, end.op()),
        start.number(),
        end.committedOp(),
        atMillis,
        List.of(),
        List.of(),
        isComplete(step, group, end),
        null);
  }

  private ArchivedCheckpoint before(long atMillis, Step step, int group) throws IOException {
    ArchivedCheckpoint found = reader(step.history).checkpointAt(group, atMillis);
    if (found.wallMillis() > atMillis) {
      throw new IllegalArgumentException(
          "history %s holds group %d only from %s on; `semel backup status` shows the times that can be restored"
              .formatted(step.history, group, Instant.ofEpochMilli(found.wallMillis())));
    }
    return found;
  }

  private Group withLater(Group planned, int group, Step step) throws IOException {
    GroupEnd end = hasCheckpoint(step, group) ? reader(step.history).end(group) : null;
    boolean complete =
        planned.complete()
            && trusts(
                Objects.requireNonNull(step.plan).request().trust() != Trust.INCOMPLETE,
                "an earlier restore was given --incomplete")
            && isComplete(step, group, end);
    // A history can have acted through its other groups, or in a part that the archive has lost.
    boolean mayHaveActed = end != null || hasStreams(step) || (!complete && hasStart(step, group));
    List<Log> later = new ArrayList<>(planned.later());
    if (mayHaveActed) {
      later.add(new Log(step.history, end == null ? 0 : end.op()));
    }
    return planned.with(later, complete, planned.parting());
  }

  /**
   * Goes back through the restores that led to the source. Returns the history of the earliest that
   * took the archive for complete, against evidence that no restore since has acted on; or null.
   */
  private @Nullable String partingOf(List<Step> line, int source) throws IOException {
    boolean isDistrusted =
        requestsOf(line.subList(source + 1, line.size()))
            .anyMatch(it -> it.trust() == Trust.INCOMPLETE);
    List<String> names = line.stream().map(Step::history).toList();
    List<String> unexpired = archive.histories();
    String parting = null;
    int handledFrom = line.size();
    for (int at = source; at > 0; ) {
      RestorePlan plan = Objects.requireNonNull(line.get(at).plan);
      int from = 0;
      int parted = at;
      for (Group group : plan.groups()) {
        from = Math.max(from, names.indexOf(group.source().history()));
        parted =
            group.parting() == null ? parted : Math.min(parted, names.indexOf(group.parting()));
      }
      for (Step read : line.subList(from, at)) {
        if (at < handledFrom
            && plan.whyIncomplete() == null
            && unexpired.contains(read.history)
            && !(trusts(!isDistrusted, "--incomplete says so") && wasWhole(read, plan))) {
          parting = names.get(at);
        }
      }
      handledFrom = Math.min(handledFrom, parted);
      at = from;
    }
    return parting;
  }

  /** Whether nothing shows that a history had acted on more than a plan read of it. */
  private boolean wasWhole(Step read, RestorePlan plan) {
    return IntStream.range(0, plan.groups().size())
        .allMatch(
            group -> hasNoShortfall(read, group, plan.groups().get(group).endOpOf(read.history)));
  }

  private boolean hasNoShortfall(Step step, int group, long endOp) {
    return shortfalls.getOrDefault(step.history, List.of()).stream()
        .allMatch(each -> trusts(!each.standsAt(group, endOp), each.why()));
  }

  private List<String> begunBeside(Group planned, int group, List<Step> line) throws IOException {
    String source =
        line.stream()
            .filter(it -> it.history.equals(planned.parting()))
            .map(it -> Objects.requireNonNull(it.plan).groups().get(group))
            .findAny()
            .orElse(planned)
            .source()
            .history();
    List<String> begun = new ArrayList<>();
    for (Step step : line.stream().dropWhile(it -> !it.history.equals(source)).skip(1).toList()) {
      if (hasStart(step, group)) {
        begun.add(step.history);
      }
    }
    return begun;
  }

  private boolean hasStart(Step step, int group) throws IOException {
    return archive.vault().has(RestorePlan.startOf(step.history, group));
  }

  private boolean hasStreams(Step step) throws IOException {
    return !archive.history(step.history).streamEnds().isEmpty();
  }

  /** This request, and those that began these histories. */
  private Stream<RestoreRequest> requestsOf(List<Step> steps) {
    return Stream.concat(
        Stream.of(request),
        steps.stream().map(Step::plan).filter(Objects::nonNull).map(RestorePlan::request));
  }

  /** {@code end} is null for a group of which the history has archived no checkpoint. */
  private boolean isComplete(Step step, int group, @Nullable GroupEnd end) throws IOException {
    if (!hasNoShortfall(step, group, end == null ? -1 : end.op())) {
      return false;
    }
    String written =
        end == null
            ? Objects.requireNonNull(step.plan).place()
            : reader(step.history).manifest().description().place();
    boolean waited =
        end != null ? end.complete() : step.plan != null && step.plan.request().effectsWait();
    return trusts(request.trust() != Trust.INCOMPLETE, "--incomplete says so")
        && trusts(waited, "it was imported or detached, or effects did not wait for it")
        && trusts(
            written.equals(place) || request.trust() == Trust.MOVED,
            "it was written to " + written + ", so this may be a stale copy");
  }

  private boolean trusts(boolean condition, String otherwise) {
    if (!condition) {
      whyIncomplete = otherwise;
    }
    return condition;
  }

  private boolean hasCheckpoint(Step step, int group) throws IOException {
    ArchivedHistory history = archive.history(step.history);
    if (history.checkpoints(group).series().last() > 0) {
      return true;
    }
    // One that a manifest lists has been lost, which the reader then reports.
    HistoryManifest manifest = history.manifests().latest();
    return manifest != null && manifest.checkpoints().get(group).last() > 0;
  }

  private HistoryReader reader(String history) throws IOException {
    HistoryReader reader = readers.get(history);
    if (reader == null) {
      reader = new HistoryReader(archive.history(history));
      readers.put(history, reader);
    }
    return reader;
  }

  private static String successorOf(String history) {
    return RestorePlan.folderOf(history) + "/successor";
  }

  private static @Nullable RestorePlan find(Vault vault, String name) throws IOException {
    byte[] json = vault.find(name);
    return json == null ? null : StatusJson.read(json, RestorePlan.class);
  }
}
