package dev.semel.primary.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.format.Attachment;
import dev.semel.format.Attachment.Mode;
import dev.semel.format.Attachment.Phase;
import dev.semel.format.Attachment.Sighting;
import dev.semel.primary.port.ArchiveProgress;
import dev.semel.primary.port.ArchiveProgress.Use;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Explores every order of the archive's news, an operator's orders, commits and new views, until no
 * new state turns up. Two states count as one if their ops lie alike to the view's start and the
 * commit number.
 */
class GateStateTest {
  private static final long ARCHIVE = 7;
  private static final long ORIGIN = 70;

  private record Log(long viewStartOp, long lastOp, long commit, boolean hasRoom)
      implements GateState.Facts {
    @Override
    public long cluster() {
      return 1;
    }

    @Override
    public long view() {
      return viewStartOp;
    }

    @Override
    public long nextOp() {
      return lastOp + 1;
    }

    @Override
    public boolean isCommitted(long op) {
      return op <= commit;
    }

    @Override
    public boolean hasRoomForFreeing() {
      return hasRoom;
    }

    Log with(long last, long committed, boolean room) {
      return new Log(viewStartOp, last, committed, room);
    }
  }

  /** {@code stored} is the last attachment that was logged. */
  private record Node(GateState gate, Attachment stored, Log log) {}

  private final Set<List<Object>> seen = new HashSet<>();
  private final ArrayDeque<Node> unexplored = new ArrayDeque<>();
  private final Map<Phase, Set<Phase>> moves = new EnumMap<>(Phase.class);

  @Test
  void nothingLeavesUnarchivedInAnyOrderOfEvents() {
    Attachment guessed =
        Attachment.NONE.changed(Mode.FORKED, 1, ARCHIVE, 1).with(new Sighting(0, false, true, 0));
    Log log = new Log(2, 2, 2, true);
    add(GateState.atViewStart(Attachment.NONE, true, log), Attachment.NONE, log);
    for (Attachment first :
        List.of(Attachment.NONE, Attachment.ofRestore(1, ARCHIVE, ORIGIN), guessed)) {
      add(GateState.atViewStart(first, false, log), first, log);
    }
    while (!unexplored.isEmpty()) {
      explore(unexplored.remove());
    }

    assertThat(moves.keySet()).containsExactly(Phase.values());
    assertThat(moves.get(Phase.FORKED)).as("news end no fork").containsExactly(Phase.FORKED);
    assertThat(moves.get(Phase.FORK_GUESSED)).containsExactly(Phase.FORKED, Phase.FORK_GUESSED);
    assertThat(moves.get(Phase.DETACHED)).containsExactly(Phase.DETACHED, Phase.FORKED);
    for (Phase waiting : List.of(Phase.AWAITING_CHECKPOINT, Phase.OPEN, Phase.SHUT)) {
      assertThat(moves.get(waiting)).doesNotContain(Phase.UNATTACHED, Phase.DETACHED);
    }
  }

  private void explore(Node node) {
    GateState gate = node.gate;
    Log now = node.log;
    for (Log log : List.of(now, now.with(now.lastOp, now.commit, false))) {
      for (ArchiveProgress progress : newsFor(node)) {
        GateState next = gate.after(progress, log);
        checkLeaving(next, progress, log);
        if (gate.attachment().holdsEffects()
            && gate.attachment().names(progress.archive(), progress.origins())
            && progress.forked()) {
          check(next.attachment().phase() == Phase.FORKED, "another log is a fork", next, progress);
        }
        moves
            .computeIfAbsent(gate.attachment().phase(), _ -> EnumSet.noneOf(Phase.class))
            .add(next.attachment().phase());
        add(next, node.stored, now);
      }
    }
    GateState asked = gate.detached(false, now);
    check(
        asked.attachment().holdsEffects()
            || !gate.attachment().holdsEffects()
            || gate.attachment().phase() == Phase.AGREEING,
        "effects wait until the archive knows of a detachment",
        asked,
        gate);
    add(asked, node.stored, now);
    add(gate.detached(true, now), node.stored, now);
    add(gate.attached("", now), node.stored, now);
    add(gate, node.stored, now.with(now.lastOp, now.lastOp, true));
    add(gate, node.stored, now.with(now.lastOp + 1, now.lastOp + 1, true));
    long start = now.lastOp + 1;
    Log nextView = new Log(start, start, start, true);
    add(GateState.atViewStart(node.stored, false, nextView), node.stored, nextView);
  }

  private static void checkLeaving(GateState gate, ArchiveProgress progress, Log log) {
    long op = gate.leavingOp(progress, log);
    Attachment attachment = gate.attachment();
    if (op == GateState.ALL_LEAVES) {
      check(!attachment.holdsEffects(), "effects go on only if the log says so", gate, progress);
      check(log.isCommitted(gate.freedOp()), "and only once that has committed", gate, progress);
    } else if (op != GateState.NOTHING_LEAVES) {
      check(op == progress.archivedOp(), "only what is archived leaves", gate, progress);
      check(op >= log.viewStartOp, "the archive has the view's start", gate, progress);
      check(op >= attachment.op(), "the archive has the mode", gate, progress);
      check(!progress.forked() && !progress.stalled(), "the archive is sound", gate, progress);
      check(
          attachment.origin() == 0 || progress.origins().contains(attachment.origin()),
          "the archive is no copy",
          gate,
          progress);
      check(attachment.sighting().archivedOp() >= op, "the bound covers it", gate, progress);
      check(
          EnumSet.of(Phase.OPEN, Phase.LEAVING, Phase.DETACHING).contains(attachment.phase()),
          "the phase lets calls leave",
          gate,
          progress);
    }
  }

  private static void check(boolean holds, String rule, GateState gate, Object cause) {
    if (!holds) {
      throw new AssertionError(rule + ": " + gate + " after " + cause);
    }
  }

  private static List<ArchiveProgress> newsFor(Node node) {
    List<ArchiveProgress> all = new ArrayList<>(List.of(ArchiveProgress.NONE));
    long commit = node.log.commit;
    long startOp = node.log.viewStartOp;
    for (Use use : List.of(Use.EFFECTS_GO_ON, Use.EFFECTS_WAIT)) {
      all.add(new ArchiveProgress(use, 0, false, -1, false, true));
      for (long origin : List.of(ORIGIN, ORIGIN + 1)) {
        List<Long> origins = List.of(origin);
        for (boolean agreed : List.of(false, true)) {
          all.add(new ArchiveProgress(use, ARCHIVE, origins, agreed, -1, false, -1, false));
          all.add(new ArchiveProgress(use, ARCHIVE, origins, agreed, -1, true, 0, false));
          all.add(new ArchiveProgress(use, ARCHIVE, origins, agreed, -1, false, commit, false));
          all.add(new ArchiveProgress(use, ARCHIVE, origins, agreed, commit, false, 0, true));
          for (long op : new TreeSet<>(List.of(startOp - 1, startOp, commit))) {
            all.add(new ArchiveProgress(use, ARCHIVE, origins, agreed, op, false, 0, false));
          }
        }
      }
    }
    return all;
  }

  private void add(GateState gate, Attachment stored, Log log) {
    Attachment unlogged = gate.unlogged();
    Node node =
        unlogged == null
            ? new Node(gate, stored, log)
            : new Node(gate.logged(), unlogged, log.with(log.nextOp(), log.commit, true));
    if (seen.add(shapeOf(node))) {
      unexplored.add(node);
    }
  }

  /** A state with each op replaced by how it lies to the view's start and the commit number. */
  private static List<Object> shapeOf(Node node) {
    GateState gate = node.gate;
    Attachment attachment = gate.attachment();
    Sighting sighting = attachment.sighting();
    Log log = node.log;
    List<Integer> ops =
        LongStream.of(
                attachment.op(),
                sighting.archivedOp(),
                attachment.comparisons().firstUnsentOp(ARCHIVE),
                gate.resumedOp(),
                gate.freedOp(),
                log.lastOp)
            .mapToObj(
                op ->
                    op < 0 ? -9 : 3 * Long.compare(op, log.commit) + (op > log.viewStartOp ? 1 : 0))
            .toList();
    return List.of(
        attachment.phase(),
        attachment.archive(),
        attachment.origin(),
        sighting.held(),
        sighting.uncompared(),
        attachment.comparisons().standings().stream().map(it -> it.state()).toList(),
        attachment.comparisons().isKept(),
        gate.owesEntry(),
        ops);
  }
}
