package dev.semel.simulator.check;

import static java.util.stream.Collectors.toCollection;

import dev.semel.engine.Engine;
import dev.semel.host.status.GroupStatus;
import dev.semel.rows.GroupChanges;
import dev.semel.simulator.history.Checker;
import dev.semel.simulator.history.Decision;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.history.History;
import dev.semel.simulator.world.GroupImage;
import dev.semel.vsr.log.Entry;
import dev.semel.vsr.log.EntryId;
import dev.semel.vsr.recovery.LogOutline;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Tells the other checkers which decisions a restore has kept beyond those that had committed
 * before the backup, and whether the copies showed each to be committed.
 */
public final class RestoredLogs implements Checker {
  private record Position(int group, long op) {}

  /** A copy that is not sound may be set aside at any time, so it proves nothing. */
  private record Copy(int group, int memberCount, LogOutline log, boolean sound) {}

  private final History history;
  private final CommittedLogs lost;
  private final List<Integer> backupOps;
  private final List<Copy> copies = new ArrayList<>();
  private final Map<Position, Entry> learnt = new HashMap<>();
  private final Set<Integer> restored = new HashSet<>();

  /** To be made when the backup begins, and to observe from the restore on. */
  public RestoredLogs(History history, CommittedLogs lost) {
    this.history = history;
    this.lost = lost;
    backupOps = IntStream.range(0, lost.groups()).mapToObj(it -> lost.of(it).size() - 1).toList();
  }

  /** Notes a replica of a copy, just before the operator acts. */
  public void note(GroupStatus replica, boolean sound) {
    if (replica.log() != null) {
      copies.add(new Copy(replica.group(), replica.members().size(), replica.log(), sound));
    }
  }

  @Override
  public void observe(Event event) {
    if (event instanceof Event.Learnt(int _, int group, Entry entry)) {
      learnt.put(new Position(group, entry.op()), entry);
      if (entry.followsRestore() && !lost.holds(group, entry) && restored.add(group)) {
        announceBefore(group, (int) entry.op());
      }
    }
  }

  private void announceBefore(int group, int restoreOp) {
    List<Copy> own = copies.stream().filter(copy -> copy.group() == group).toList();
    int known = (int) highestCommit(own);
    int from = Math.min(Math.min(backupOps.get(group), known), restoreOp - 1);
    GroupImage image = lost.of(group).get(from).image();
    Set<Decision> earlier =
        image.rows().stream()
            .flatMap(row -> Stream.ofNullable(lost.headIn(row.key(), row.value())))
            .collect(toCollection(HashSet::new));
    for (int op = from + 1; op < restoreOp; op++) {
      Entry entry = learnt.get(new Position(group, op));
      if (entry == null) {
        entry = lost.entriesAfter(group, op - 1).getFirst();
      }
      boolean proved = op <= known || isHeldByMost(own, new EntryId(entry.view(), op));
      GroupChanges changes = Engine.apply(image, List.of(entry)).changes();
      lost.addDecisions(changes, earlier).forEach(it -> history.record(new Event.Kept(it, proved)));
      image = image.with(changes);
    }
  }

  private static long highestCommit(List<Copy> copies) {
    return copies.stream()
        .filter(Copy::sound)
        .mapToLong(copy -> copy.log().commit().op())
        .max()
        .orElse(0);
  }

  /** Whether most members' copies hold the entry, and no copy shows that a view change followed. */
  private static boolean isHeldByMost(List<Copy> copies, EntryId entry) {
    List<LogOutline> logs = copies.stream().map(Copy::log).toList();
    boolean viewChanged =
        logs.stream()
            .anyMatch(
                log ->
                    log.last().view() > entry.view()
                        || (log.last().view() == entry.view() && log.inLaterView()));
    long holders =
        copies.stream()
            .filter(it -> it.sound() && it.log().votes() && it.log().last().compareTo(entry) >= 0)
            .count();
    return !viewChanged && holders > copies.getFirst().memberCount() / 2;
  }
}
