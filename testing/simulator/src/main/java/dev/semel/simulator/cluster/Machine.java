package dev.semel.simulator.cluster;

import static java.util.Objects.requireNonNull;

import dev.semel.engine.Engine;
import dev.semel.host.disk.DiskOrigin;
import dev.semel.host.disk.DurablePosition;
import dev.semel.server.map.ClusterMap;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.workload.FakeClient;
import dev.semel.simulator.world.Drive;
import dev.semel.simulator.world.FakeFolder;
import dev.semel.simulator.world.FakeStore;
import dev.semel.simulator.world.Rare;
import dev.semel.simulator.world.Violation;
import dev.semel.simulator.world.World;
import dev.semel.vsr.log.Member;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One machine: its drive, its data, its wall clock, and the process that it may be running. */
public final class Machine implements FakeClient.NodeEndpoint {
  /** The level of a release that brings nothing, so that upgrades to it can be simulated. */
  private static final int NEXT_RELEASE = Engine.FEATURE_LEVEL + 1;

  public static final long WALL_ORIGIN_MILLIS = 1_800_000_000_000L;

  private record Jump(long latestMillisBefore, long errorMillis) {}

  final Cluster cluster;
  final FakeSealNote sealNote = new FakeSealNote();
  private final World world;
  private final int node;
  private final Drive drive;

  /** The jars in its data folder, by digest. */
  final Map<String, byte[]> jars = new HashMap<>();

  /** The jumps of its clock, by their true times. */
  private final TreeMap<Long, Jump> jumps = new TreeMap<>(Map.of(Long.MIN_VALUE, new Jump(0, 0)));

  private FakeDataFolder data;
  private Member member;
  private boolean powered = true;
  private boolean keepsOldFiles;
  private long wallErrorMillis;
  private @Nullable NodeProcess process;

  /** Whether a fault has damaged or rolled back the data, so that the node may discard it. */
  private boolean tampered;

  /**
   * Whether the folder's fingerprint shows the files to be copies. A node renews the fingerprint
   * once its log has recorded the copy.
   */
  private boolean copied;

  private boolean destroyed;
  private int featureLevel = NEXT_RELEASE;

  Machine(Cluster cluster, Member founder, ClusterMap first) {
    this.cluster = cluster;
    this.world = cluster.world;
    this.node = founder.node();
    this.member = founder;
    this.drive = new Drive(world, cluster.shape.syncNanos());
    this.data = blankData().withMap(first);
  }

  @Override
  public int node() {
    return node;
  }

  @Override
  public boolean withHandler(Consumer<FakeClient.Handler> submit) {
    return process != null && process.withHostOnALoop(host -> submit.accept(host::submit));
  }

  /** The identity that its data has, or will get. */
  public Member member() {
    return member;
  }

  public Drive drive() {
    return drive;
  }

  public FakeDataFolder data() {
    return data;
  }

  public @Nullable NodeProcess process() {
    return process;
  }

  public boolean isTampered() {
    return tampered;
  }

  public boolean isDestroyed() {
    return destroyed;
  }

  /** The highest feature level that its release supports. */
  public int featureLevel() {
    return featureLevel;
  }

  /** Has its first process be of an earlier release, which supports this feature level. */
  public void startOnEarlierRelease(int level) {
    featureLevel = level;
  }

  /** Has its next process be of the next release. */
  public void upgrade() {
    featureLevel = NEXT_RELEASE;
  }

  /** Starts a process, unless one is running. */
  public void start() {
    if (process == null && !destroyed) {
      world.trace(() -> "node " + node + " starts as " + member);
      process = new NodeProcess(this);
      powered = true;
    }
  }

  /** Ends the process. The kernel lives on: it keeps unsynced writes and closes connections. */
  public void kill() {
    if (endProcess(cluster.shape.networkNanos())) {
      world.reached(Rare.PROCESS_KILLED);
      cluster.announceDisconnect(node);
    }
  }

  public void cutPower() {
    endProcess(FakeHttp.SILENCE_NANOS);
    powered = false;
    world.reached(Rare.POWER_CUT);
    world.trace(() -> "node " + node + " loses power");
    data.log().losePower();
    data.store().losePower();
  }

  /** It never runs again. */
  public void destroy() {
    cutPower();
    destroyed = true;
  }

  /** Kills the process and leaves it an empty data folder. */
  public void wipe() {
    kill();
    takeBlankData(null, world.prng().nextLong() | 1);
    keepsOldFiles = false;
  }

  /** Kills the process and gives it harmed data, of the same identity. */
  public void tamper(FakeDataFolder harmed) {
    kill();
    data = harmed;
    tampered = true;
  }

  /**
   * Kills the process and gives it a copy of its data, made file by file.
   *
   * @param old whether the copy may lack writes, so that peers may report it as old
   */
  public void putBack(FakeDataFolder copy, boolean old) {
    kill();
    data = copy;
    copied = true;
    tampered |= old;
  }

  /** Kills the process and gives it the files from which its present ones were copied. */
  public void putOriginalBack(FakeDataFolder original) {
    kill();
    data = original;
    copied = false;
  }

  /** Says that the running process and its data are older than what its peers have seen. */
  public void noteRolledBack() {
    tampered = true;
  }

  /** Flips a bit in the store under the running process. */
  public void rotStore() {
    data.store().rot();
    tampered = true;
  }

  public void setWallError(long millis) {
    jumps.put(world.now(), new Jump(latestWallMillisBy(world.now()), millis));
    wallErrorMillis = millis;
    cluster.history.record(new Event.ClockJumped(node, millis));
  }

  /**
   * Stops its process and both of its clocks, as the pause of a virtual machine does. Nothing on it
   * can tell, and its wall clock is slow afterwards. Returns false if no process was running.
   */
  public boolean standStill(long millis) {
    if (process == null || process.fakeProcess().isPaused()) {
      return false;
    }
    world.reached(Rare.MACHINE_STOOD_STILL);
    process.standStill(millis * World.MILLI);
    setWallError(wallErrorMillis - millis);
    return true;
  }

  boolean hasPower() {
    return powered;
  }

  void storeMap(ClusterMap map) {
    data = data.withMap(map);
    cluster.history.record(new Event.MapStored(node, map));
  }

  DiskOrigin origin() {
    return new DiskOrigin(copied, DurablePosition.NONE);
  }

  public long wallMillis() {
    return WALL_ORIGIN_MILLIS + world.now() / World.MILLI + wallErrorMillis;
  }

  /** The latest time that its clock had shown by this true time. */
  public long latestWallMillisBy(long nanos) {
    Jump jump = requireNonNull(jumps.floorEntry(nanos)).getValue();
    return Math.max(
        jump.latestMillisBefore, WALL_ORIGIN_MILLIS + nanos / World.MILLI + jump.errorMillis);
  }

  /** The node has given its files up, and will run on blank ones as {@code nextDisk}. */
  void setDataAside(String why, long nextDisk) {
    world.trace(() -> this + " gives up its disk: " + why);
    if (!tampered) {
      cluster.history.fail(
          new Violation("P7 an intact disk keeps its identity", this + ": " + why));
    }
    world.reached(why.contains("old copy") ? Rare.OLD_DISK_CAUGHT : Rare.DAMAGED_DISK_CAUGHT);
    takeBlankData(data.map(), nextDisk);
    keepsOldFiles = true;
  }

  boolean keepsOldFiles() {
    return keepsOldFiles;
  }

  void deleteOldFiles() {
    world.reached(Rare.OLD_FILES_DELETED);
    cluster.history.record(new Event.OldFilesDeleted(node));
    keepsOldFiles = false;
  }

  /** What a supervisor does when a node has halted. */
  void restartLater() {
    world.reached(Rare.HALTED_BY_FAILED_WRITE);
    kill();
    world.after(world.prng().millis(50, 1000), this::start);
  }

  private void takeBlankData(@Nullable ClusterMap map, long disk) {
    data = blankData().withMap(map);
    if (map == null) {
      jars.clear();
    }
    member = new Member(node, disk);
    tampered = false;
    copied = false;
  }

  /** Callers with requests open notice after {@code noticedNanos}. */
  private boolean endProcess(long noticedNanos) {
    if (process == null) {
      return false;
    }
    copied &= !process.hasBooted();
    process.end(noticedNanos);
    process = null;
    drive.setTrap(0, null);
    data.store().loseUnflushed();
    cluster.history.record(new Event.Ended(node));
    return true;
  }

  private FakeDataFolder blankData() {
    return new FakeDataFolder(
        new FakeFolder(world, drive),
        new FakeStore(world, drive, cluster.shape.missChance()),
        null);
  }

  @Override
  public String toString() {
    return "node " + node;
  }
}
