package dev.semel.server.restore;

import dev.semel.backup.layout.Archive;
import dev.semel.backup.layout.ArchivedCheckpoint;
import dev.semel.backup.layout.HistoryManifest;
import dev.semel.backup.layout.Shortfall;
import dev.semel.backup.layout.StandbyNote;
import dev.semel.backup.read.GroupEnd;
import dev.semel.backup.read.HistoryReader;
import dev.semel.backup.read.LogPoint;
import dev.semel.backup.store.BadArchive;
import dev.semel.format.FeatureLevel;
import dev.semel.server.map.ClusterMap;
import dev.semel.server.restore.HistoryLines.Step;
import dev.semel.server.restore.RestorePlan.Group;
import dev.semel.server.restore.RestorePlan.Log;
import dev.semel.server.restore.RestoreRequest.Trust;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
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
 * Decides where each group comes from, and whether the line of histories is complete. It reads the
 * archive once, so make another to read it again.
 */
public final class PlanDraft {
  private final Archive archive;
  private final String url;
  private final String place;
  private final RestoreRequest request;
  private final Map<String, HistoryReader> readers = new HashMap<>();

  /** The evidence against each history of the line. */
  private final Map<String, List<Shortfall>> shortfalls = new HashMap<>();

  /** Groups are planned side by side, and any of their reasons will do. */
  private volatile @Nullable String whyIncomplete;

  PlanDraft(Archive archive, String url, RestoreRequest request) throws IOException {
    this.archive = archive;
    this.request = request;
    this.url = url;
    place = archive.placeAt(url);
  }

  /**
   * Why a restore to a history's end would count as incomplete, with no old node to ask; or null.
   * It throws {@link BadArchive} if none could be planned.
   */
  public static @Nullable String verdictOn(
      String history, Archive archive, String url, @Nullable String detached) throws IOException {
    PlanDraft draft =
        new PlanDraft(
            archive,
            url,
            new RestoreRequest(List.of(), false, history, null, Trust.AS_FOUND, true, 0, detached));
    var _ = draft.groups(HistoryLines.lineOf(archive, url, history), List.of());
    return draft.whyIncomplete;
  }

  RestorePlan plan(List<Step> line, List<Shortfall> heard, long nowMillis, RandomGenerator random)
      throws IOException {
    Long atMillis = request.atMillis();
    if (atMillis != null && atMillis > nowMillis) {
      throw new IllegalArgumentException(
          Instant.ofEpochMilli(atMillis)
              + " has not come yet; leave --at out for the archive's end");
    }
    List<Group> groups = groups(line, heard);
    Map<Integer, String> disks = new TreeMap<>();
    request
        .nodes()
        .forEach(it -> disks.put(it.id(), HexFormat.of().toHexDigits(random.nextLong())));
    ClusterMap map = ClusterMap.found(request.nodes(), groups.size(), disks);
    return new RestorePlan(
        FeatureLevel.HIGHEST,
        request,
        request.takeOver()
            ? map.withOrigin(ClusterMap.Origin.TAKE_OVER, line.stream().map(Step::history).toList())
            : map.withOrigin(ClusterMap.Origin.DRILL, List.of()),
        line.getLast().history(),
        place,
        nowMillis,
        whyIncomplete,
        groups,
        null);
  }

  /**
   * Whether a plan's ledger has no gap that an earlier plan's lacked. The parent may have gone on
   * beyond one, pruned its first entries, which a plan reads if its source is older, or let that
   * source expire.
   *
   * @param before the parent's manifest from before the earlier plan was made
   */
  boolean hasNoNewGap(RestorePlan earlier, @Nullable HistoryManifest before, RestorePlan plan)
      throws IOException {
    if (!archive
        .histories()
        .containsAll(plan.groups().stream().map(it -> it.source().history()).toList())) {
      return false;
    }
    HistoryManifest manifest = archive.history(plan.parent()).manifests().latest();
    if (manifest != null
        && manifest.streams().keySet().stream()
            .anyMatch(
                it ->
                    manifest.stream(it).first() > (before == null ? 1 : before.stream(it).first()))
        && plan.groups().stream()
            .anyMatch(it -> it.complete() && !it.source().history().equals(plan.parent()))) {
      return false;
    }
    long[] after = earlier.parentsEndOps();
    long[] through = plan.parentsEndOps();
    return Arrays.equals(after, through)
        || Arrays.equals(reader(plan.parent()).replayAvailable(after, through, _ -> {}), through);
  }

  private List<Group> groups(List<Step> line, List<Shortfall> heard) throws IOException {
    gatherShortfalls(line, heard);
    Map<String, List<StandbyNote.Position>> noted = notedByFollowers(line);
    int source = line.size() - 1;
    while (source > 0 && !isWanted(line.get(source))) {
      source--;
    }
    RestorePlan known = line.getLast().plan();
    int count =
        known != null
            ? known.map().groups()
            : reader(line.getFirst().history()).manifest().description().groups();
    String parting = partingOf(line, source);
    List<Step> fromSource = line.subList(source, line.size());
    List<Group> groups =
        archive.vault().forEachGroup(count, group -> planOf(group, line, fromSource, parting));
    for (Map.Entry<String, List<StandbyNote.Position>> history : noted.entrySet()) {
      for (StandbyNote.Position read : history.getValue()) {
        groups.get(read.group()).checkRead(read.group(), history.getKey(), read.op());
      }
    }
    return groups;
  }

  private Group planOf(int group, List<Step> line, List<Step> fromSource, @Nullable String parting)
      throws IOException {
    Group planned = sourceOf(group, fromSource.getFirst());
    for (Step later : fromSource.subList(1, fromSource.size())) {
      planned = withLater(planned, group, later);
    }
    planned = parting == null ? planned : planned.with(planned.later(), false, parting);
    return planned.withBegun(begunBeside(planned, group, line));
  }

  /** The notes are read before the streams, so a sound archive has all that they name. */
  private Map<String, List<StandbyNote.Position>> notedByFollowers(List<Step> line)
      throws IOException {
    Map<String, List<StandbyNote.Position>> noted = new TreeMap<>();
    for (Step step : line) {
      noted.put(
          step.history(),
          archive.standby(step.history()).all().values().stream()
              .flatMap(note -> note.groups().stream())
              .toList());
    }
    return noted;
  }

  private void gatherShortfalls(List<Step> line, List<Shortfall> heard) throws IOException {
    List<String> detachments =
        requestsOf(line).map(RestoreRequest::detached).filter(Objects::nonNull).toList();
    for (Step step : line) {
      List<Shortfall> all =
          new ArrayList<>(archive.history(step.history()).shortfalls(detachments));
      all.addAll(step.equals(line.getLast()) ? heard : List.of());
      shortfalls.put(step.history(), all);
    }
  }

  /** A history whose nodes never started holds nothing of its own, so it is chosen only by name. */
  private boolean isWanted(Step step) throws IOException {
    Long atMillis = request.atMillis();
    if (request.history() != null) {
      return step.history().equals(request.history());
    }
    return hasStreams(step)
        && (atMillis == null || step.plan() == null || step.plan().wallMillis() <= atMillis);
  }

  private Group sourceOf(int group, Step step) throws IOException {
    if (step.plan() != null && !hasCheckpoint(step, group)) {
      Group again = step.plan().groups().get(group);
      // This group may hold messages that another one lost in that restore.
      var _ = trusts(step.plan().whyIncomplete() == null, "its source was");
      boolean complete =
          isComplete(step, group, null) && trusts(again.complete(), "its source was");
      return again.with(again.later(), complete, again.parting());
    }
    GroupEnd end;
    try {
      end = reader(step.history()).end(group);
    } catch (BadArchive fault) {
      return byMarksAlone(group, step, fault);
    }
    Long atMillis = request.atMillis();
    ArchivedCheckpoint start = atMillis == null ? end.latest() : before(atMillis, step, group);
    boolean keepsAll = atMillis == null && end.committedOp() == end.op();
    return new Group(
        new Log(step.history(), end.op()),
        keepsAll ? reader(step.history()).hashAt(group, end) : 0,
        start.number(),
        end.committedOp(),
        atMillis,
        List.of(),
        List.of(),
        isComplete(step, group, end),
        null);
  }

  /**
   * The end of a group with no sound checkpoint, for a standby that needs none. It is incomplete,
   * since a checkpoint may have bridged a gap, and so have gone beyond the marks.
   */
  private Group byMarksAlone(int group, Step step, BadArchive fault) throws IOException {
    LogPoint end = reader(step.history()).markedEnd(group);
    if (request.trust() != Trust.INCOMPLETE || request.atMillis() != null || end.hash() == 0) {
      throw fault;
    }
    return new Group(
        new Log(step.history(), end.op()),
        end.hash(),
        0,
        end.op(),
        null,
        List.of(),
        List.of(),
        trusts(false, "--incomplete says so"),
        null);
  }

  private ArchivedCheckpoint before(long atMillis, Step step, int group) throws IOException {
    ArchivedCheckpoint found = reader(step.history()).checkpointAt(group, atMillis);
    if (found.wallMillis() > atMillis) {
      throw new IllegalArgumentException(
          "history %s holds group %d only from %s on; `semel backup status` shows the times that can be restored"
              .formatted(step.history(), group, Instant.ofEpochMilli(found.wallMillis())));
    }
    return found;
  }

  private Group withLater(Group planned, int group, Step step) throws IOException {
    GroupEnd end = hasCheckpoint(step, group) ? reader(step.history()).end(group) : null;
    boolean complete =
        planned.complete()
            && trusts(
                Objects.requireNonNull(step.plan()).request().trust() != Trust.INCOMPLETE,
                "an earlier restore was given --incomplete")
            && isComplete(step, group, end);
    // A history can have acted through its other groups, or in a part that the archive has lost.
    // If it began by dropping anything, that can be a repeat, which receivers show only after
    // handlers have run.
    boolean isDoubted = !complete || !Objects.requireNonNull(step.plan()).allExact();
    boolean mayHaveActed = end != null || hasStreams(step) || (isDoubted && hasStart(step, group));
    List<Log> later = new ArrayList<>(planned.later());
    if (mayHaveActed) {
      later.add(new Log(step.history(), end == null ? 0 : end.op()));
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
      RestorePlan plan = Objects.requireNonNull(line.get(at).plan());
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
            && unexpired.contains(read.history())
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
            group -> hasNoShortfall(read, group, plan.groups().get(group).endOpOf(read.history())));
  }

  private boolean hasNoShortfall(Step step, int group, long endOp) {
    return shortfalls.getOrDefault(step.history(), List.of()).stream()
        .allMatch(each -> trusts(!each.standsAt(group, endOp), each.why()));
  }

  private List<String> begunBeside(Group planned, int group, List<Step> line) throws IOException {
    String source =
        line.stream()
            .filter(it -> it.history().equals(planned.parting()))
            .map(it -> Objects.requireNonNull(it.plan()).groups().get(group))
            .findAny()
            .orElse(planned)
            .source()
            .history();
    List<String> begun = new ArrayList<>();
    for (Step step : line.stream().dropWhile(it -> !it.history().equals(source)).skip(1).toList()) {
      if (hasStart(step, group)) {
        begun.add(step.history());
      }
    }
    return begun;
  }

  private boolean hasStart(Step step, int group) throws IOException {
    return archive.vault().has(RestorePlan.startOf(step.history(), group));
  }

  private boolean hasStreams(Step step) throws IOException {
    return !archive.history(step.history()).streamEnds().isEmpty();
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
            ? Objects.requireNonNull(step.plan()).place()
            : reader(step.history()).manifest().description().place();
    boolean waited =
        end != null ? end.complete() : step.plan() != null && step.plan().request().effectsWait();
    return trusts(request.trust() != Trust.INCOMPLETE, "--incomplete says so")
        && trusts(
            waited,
            "it was imported or detached, effects did not wait for it, or a new primary could not yet vouch for its end")
        && trusts(
            request.trust() == Trust.MOVED || isHere(written),
            "unless it was only moved, it is a copy of " + written + ", and may be a stale copy");
  }

  private boolean isHere(String written) throws IOException {
    return written.equals(place) || archive.isAt(written, url);
  }

  private boolean trusts(boolean condition, String otherwise) {
    if (!condition) {
      whyIncomplete = otherwise;
    }
    return condition;
  }

  private boolean hasCheckpoint(Step step, int group) throws IOException {
    return archive.history(step.history()).hasHadCheckpoint(group);
  }

  private synchronized HistoryReader reader(String history) throws IOException {
    HistoryReader reader = readers.get(history);
    if (reader == null) {
      reader = new HistoryReader(archive.history(history));
      readers.put(history, reader);
    }
    return reader;
  }
}
