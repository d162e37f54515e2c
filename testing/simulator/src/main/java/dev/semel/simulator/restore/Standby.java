package dev.semel.simulator.restore;

import dev.semel.backup.layout.Archive;
import dev.semel.backup.layout.ArchivedCheckpoint.Part;
import dev.semel.backup.layout.CheckpointShelf;
import dev.semel.backup.layout.StandbyNote;
import dev.semel.backup.store.BadArchive;
import dev.semel.backup.store.MemoryStore;
import dev.semel.format.page.RecentEffects;
import dev.semel.rows.Erasure;
import dev.semel.server.map.NodeEntry;
import dev.semel.server.map.Placement;
import dev.semel.server.restore.Follower;
import dev.semel.server.restore.Planner;
import dev.semel.server.restore.RestorePlan;
import dev.semel.server.restore.RestoreRequest;
import dev.semel.server.restore.RestoreRequest.Trust;
import dev.semel.server.restore.StoreBuilder;
import dev.semel.server.restore.TakeOverTrial;
import dev.semel.simulator.cluster.Cluster;
import dev.semel.simulator.cluster.ClusterShape;
import dev.semel.simulator.cluster.Machine;
import dev.semel.simulator.history.Checker;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.world.Drive;
import dev.semel.simulator.world.FakeArchive;
import dev.semel.simulator.world.FakeProcess;
import dev.semel.simulator.world.FakeStore;
import dev.semel.simulator.world.GroupImage;
import dev.semel.simulator.world.Prng;
import dev.semel.simulator.world.Rare;
import dev.semel.simulator.world.Violation;
import dev.semel.simulator.world.World;
import dev.semel.storage.DamagedDisk;
import dev.semel.storage.StateStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A folder that follows the archive comes to exactly what a plain restore of the same plan builds,
 * whenever its power was cut and whatever it has followed before. It also catches up, and erases.
 * It lives in a world of its own, and keeps its notes apart, so it changes nothing in the run.
 */
public final class Standby implements Checker, TakeOverTrial.EmptyStores {
  private static final String RULE = "a standby restores what a plain restore does";
  private static final int NODE = 1;

  private final World run;
  private final World world;
  private final Prng prng;
  private final FakeArchive storage;
  private final Archive notes;
  private final ClusterShape shape;
  private final List<NodeEntry> nodes;
  private final Supplier<String> latestHistory;
  private final Folder folder;
  private final Set<String> read = new HashSet<>();
  private String history = Cluster.FIRST_HISTORY;
  private @Nullable Follower follower;
  private @Nullable String unfinished = "the standby has yet to follow";
  private long dueNanos;

  public Standby(World run, FakeArchive storage, Cluster cluster, Supplier<String> latestHistory) {
    this.run = run;
    this.storage = storage;
    this.latestHistory = latestHistory;
    shape = cluster.shape();
    nodes = cluster.nodes();
    world = new World(shape.syncNanos() + 31 * shape.networkNanos(), null);
    world.startErasing();
    prng = world.prng();
    notes = new Archive(storage.forCommands().on(new MemoryStore()));
    folder = new Folder(null);
  }

  @Override
  public void observe(Event event) {
    if (run.now() < dueNanos) {
      return;
    }
    dueNanos = run.now() + prng.millis(50, prng.chance(0.1) ? 5_000 : 600);
    try {
      follow();
      if (prng.chance(0.2)) {
        compareDrill();
      }
    } catch (IOException failure) {
      throw Violation.of(failure);
    }
  }

  @Override
  public @Nullable String unfinished() {
    return unfinished;
  }

  private void follow() throws IOException {
    // The shipped command empties the folder for another history. The hashes must do without that.
    if (!history.equals(latestHistory.get()) && prng.chance(0.3)) {
      history = latestHistory.get();
      follower = null;
    }
    if (follower == null) {
      List<List<Integer>> placement = Placement.first(nodes, shape.groups());
      follower =
          new Follower(
              new Archive(storage.forCommands(read::add)).history(history),
              IntStream.range(0, shape.groups())
                  .filter(group -> placement.get(group).contains(NODE))
                  .boxed()
                  .toList(),
              notes.standby(history).latest(NODE),
              folder.store,
              Runnable::run,
              Runnable::run);
    }
    Follower running = follower;
    if (!folder.survives(0.15, () -> round(running))) {
      follower = null;
    }
  }

  private void round(Follower running) throws IOException {
    try {
      Follower.Round round = running.follow(nowMillis());
      notes.standby(history).put(NODE, round.note());
      checkHasRead(round.note());
      unfinished = round.behind().isEmpty() ? null : "the standby lacks " + round.behind();
    } catch (BadArchive notBegunOrPutBack) {
      unfinished = String.valueOf(notBegunOrPutBack.getMessage());
    }
    // Erasures have no delay here, and each step takes one file or one group.
    for (int steps = 0; steps == 0 || folder.owesErasure(); steps++) {
      if (steps == 1000) {
        throw new Violation("a standby erases what was purged", "it still has the request");
      } else if (steps == 1) {
        run.reached(Rare.STANDBY_ERASED);
      }
      for (long until = world.now() + 200 * World.MILLI; world.now() < until; ) {
        folder.process.checkAlive();
        world.after(10 * World.MILLI, () -> {});
        world.step();
      }
    }
    folder.process.checkAlive();
  }

  private void checkHasRead(StandbyNote note) throws IOException {
    for (StandbyNote.Checked checked : note.checked()) {
      CheckpointShelf shelf = storage.direct().history(history).checkpoints(checked.group());
      for (Part part : checked.partsOn(shelf)) {
        if (!read.contains(shelf.nameOf(part))) {
          throw new Violation("a standby lends only parts that it has read", part.toString());
        }
      }
    }
  }

  private void compareDrill() throws IOException {
    Trust trust = prng.chance(0.1) ? Trust.INCOMPLETE : Trust.AS_FOUND;
    Long atMillis = prng.chance(0.15) ? nowMillis() - prng.between(0, 3_000) : null;
    Archive archive = archiveFor(trust);
    RestorePlan plan;
    try {
      plan =
          new Planner(
                  archive,
                  FakeArchive.URL,
                  archive.vault().on(new MemoryStore()),
                  new RestoreRequest(nodes, false, null, atMillis, trust, true, 3600, null),
                  (_, _) -> List.of())
              .planFor(NODE, true, nowMillis(), prng);
    } catch (BadArchive | IllegalArgumentException refusal) {
      return;
    }
    compare(plan);
  }

  /** Restores a copy of the folder by the plan, perhaps twice because the power is cut. */
  void compare(RestorePlan plan) throws IOException {
    Archive archive = archiveFor(plan.request().trust());
    Folder plain = new Folder(null);
    Folder copy = new Folder(folder);
    try {
      List<String> wanted;
      try {
        wanted = plain.restore(archive, plan);
      } catch (BadArchive | IllegalArgumentException refusal) {
        return;
      }
      List<String> found = new ArrayList<>();
      if (!copy.survives(0.3, () -> found.addAll(copy.restore(archive, plan)))) {
        found.addAll(copy.restore(archive, plan));
      }
      if (!found.equals(wanted)) {
        throw new Violation(
            RULE,
            "it has %s in place of %s"
                .formatted(
                    found.stream().filter(it -> !wanted.contains(it)).limit(2).toList(),
                    wanted.stream().filter(it -> !found.contains(it)).limit(2).toList()));
      }
      if (plan.request().takeOver()) {
        new TakeOverTrial(archive, notes, NODE, this, Runnable::run, Runnable::run).run(plan);
      }
    } catch (BadArchive refusal) {
      throw new Violation(RULE, "only the standby is refused: " + refusal.getMessage());
    } finally {
      plain.process.end();
      copy.process.end();
    }
  }

  @Override
  public <T> T lend(RestorePlan plan, TakeOverTrial.StoreWork<T> work) throws IOException {
    Folder empty = new Folder(null);
    try {
      return work.on(empty.store);
    } finally {
      empty.process.end();
    }
  }

  private Archive archiveFor(Trust trust) {
    return new Archive(storage.forCommands(), trust == Trust.INCOMPLETE);
  }

  private long nowMillis() {
    return Machine.WALL_ORIGIN_MILLIS + run.now() / World.MILLI;
  }

  private interface Work {
    void run() throws IOException;
  }

  /** A store on a drive of its own, and the process that has it open. */
  private final class Folder {
    final Drive drive = new Drive(world, World.MILLI);
    final FakeStore files;
    final Map<Integer, GroupImage> images = new TreeMap<>();
    FakeProcess process;
    StateStore store;

    Folder(@Nullable Folder original) {
      files =
          original == null ? new FakeStore(world, drive, 0) : original.files.copyTo(world, drive);
      process = newProcess();
      store = open();
    }

    /** Returns false if the power was cut meanwhile, and the store has been opened again. */
    boolean survives(double chanceOfACut, Work work) throws IOException {
      drive.setTrap((int) prng.scaled(1, 60), prng.chance(chanceOfACut) ? process::end : null);
      try {
        work.run();
      } catch (FakeProcess.Killed | CompletionException cut) {
        if (process.isAlive()) {
          throw cut;
        }
      } finally {
        drive.setTrap(0, null);
      }
      if (process.isAlive()) {
        return true;
      }
      run.reached(Rare.STANDBY_LOST_POWER);
      files.loseUnflushed();
      files.losePower();
      images.clear();
      process = newProcess();
      store = open();
      return false;
    }

    boolean owesErasure() {
      return store.checkpoints().keySet().stream()
          .anyMatch(group -> !Erasure.oldestIn(store.rows(group), 1).isEmpty());
    }

    /** Describes all that a restore leaves. A store deletes the requests to erase by itself. */
    List<String> restore(Archive archive, RestorePlan plan) throws IOException {
      List<String> findings = new ArrayList<>();
      boolean hadGroups = !store.checkpoints().isEmpty();
      StoreBuilder builder =
          new StoreBuilder(
              archive,
              plan,
              NODE,
              store,
              Runnable::run,
              Runnable::run,
              it -> findings.add(it.kind() + " " + it.id()));
      List<String> all = new ArrayList<>();
      // A group that is kept has read no entry, and its members show the view that it has taken.
      builder
          .build()
          .forEach(
              it ->
                  all.add(List.of(it.wallMillis(), it.openEffects(), it.messageGaps()).toString()));
      if (hadGroups) {
        run.reached(builder.keptGroups() > 0 ? Rare.STANDBY_KEPT : Rare.STANDBY_BUILT_AFRESH);
      }
      all.addAll(findings.stream().sorted().toList());
      new TreeMap<>(store.checkpoints())
          .forEach(
              (group, checkpoint) -> {
                all.add(group + " at " + checkpoint);
                RecentEffects.withPagesSplit(images.getOrDefault(group, GroupImage.EMPTY).rows())
                    .stream()
                    .filter(row -> !Erasure.isRowKey(row.key()))
                    .forEach(row -> all.add(group + ": " + GroupImage.describe(row)));
              });
      return all;
    }

    private FakeProcess newProcess() {
      return new FakeProcess(
          world,
          cause -> {
            throw Violation.of(cause);
          });
    }

    private StateStore open() {
      try {
        return files.open(process, shape.store(), (group, _, image, _) -> images.put(group, image));
      } catch (DamagedDisk | IOException failure) {
        throw Violation.of(failure);
      }
    }
  }
}
