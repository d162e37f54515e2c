package dev.semel.simulator.world;

import dev.semel.backup.layout.Archive;
import dev.semel.backup.layout.HistoryManifest.Description;
import dev.semel.backup.store.ArchiveKey;
import dev.semel.backup.store.MemoryStore;
import dev.semel.backup.store.ObjectStore;
import dev.semel.backup.store.Vault;
import dev.semel.host.port.ArchivePorts;
import dev.semel.server.restore.Planner;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The archive's store, which can be slow, down or full, lose its answers, or list late. */
public final class FakeArchive {
  public static final String URL = "simulated";

  private static final ArchiveKey KEY = new ArchiveKey("the key of every simulated archive");

  /** One way in which the store misbehaves. */
  public enum Trouble {
    DOWN,
    FULL,
    /** Some requests fail, before or after they have taken effect. */
    FLAKY,
    SLOW
  }

  private record Spell(Trouble trouble, IntPredicate nodes) {}

  private record Copy(MemoryStore store, String origin) {}

  private final World world;
  private final Prng prng;
  private final MemoryStore store = new MemoryStore();
  private final List<Spell> spells = new ArrayList<>();
  private final Map<Integer, Copy> copies = new TreeMap<>();
  private final List<String> deleted = new ArrayList<>();
  private final LaggingListings listings;
  private boolean takesCheckpoints = true;
  private boolean takesSegments = true;
  private long leastLatencyNanos;
  private final long latencyNanos;
  private final Duration retention;
  private final long checkpointBytes;
  private final boolean effectsWait;

  public FakeArchive(World world, boolean effectsWait, Duration retention) {
    this.world = world;
    this.effectsWait = effectsWait;
    this.retention = retention;
    prng = world.prng();
    latencyNanos = prng.millis(0.5, 60);
    checkpointBytes = prng.scaled(2_000, 1_000_000);
    listings = new LaggingListings(world);
  }

  /** In half of the runs, each object is listed up to 8 s late. */
  public FakeArchive withListingsThatMayLag() {
    if (latencyNanos % 2 == 0) {
      lagListings(8 * World.SECOND);
    }
    return this;
  }

  /** Lists each object that is stored from now on up to so much later. */
  public void lagListings(long nanos) {
    listings.lagByUpTo(nanos);
  }

  /** The archive as a command sees it: no request fails, but listings may lag. */
  public Vault forCommands() {
    return new Vault(listings.of(store), KEY);
  }

  /** The same, which reports the name of each object that is read. */
  public Vault forCommands(Consumer<String> reads) {
    ObjectStore seen = listings.of(store);
    return new Vault(
        new ObjectStore() {
          @Override
          public byte @Nullable [] get(String name) throws IOException {
            reads.accept(name);
            return seen.get(name);
          }

          @Override
          public boolean putIfAbsent(String name, byte[] contents) throws IOException {
            return seen.putIfAbsent(name, contents);
          }

          @Override
          public List<String> list(String folder) throws IOException {
            return seen.list(folder);
          }

          @Override
          public void delete(String name) throws IOException {
            seen.delete(name);
          }
        },
        KEY);
  }

  /** The archive as it is, with no fault. */
  public Archive direct() {
    return new Archive(new Vault(store, KEY));
  }

  /** The names of all objects. */
  public List<String> names() {
    return List.copyOf(store.objects().keySet());
  }

  /** The names that nodes have asked to delete. A copy of such a request may yet arrive. */
  public List<String> deleted() {
    return deleted;
  }

  /** Whether anything is old enough to have expired. */
  public boolean hasPruned() {
    return world.now() > retention.toNanos();
  }

  public boolean effectsWait() {
    return effectsWait;
  }

  /** Takes a snapshot of the storage, and returns what puts it back with no request failing. */
  public Runnable snapshot() {
    Map<String, byte[]> then = Map.copyOf(store.objects());
    return () -> {
      store.objects().clear();
      store.objects().putAll(then);
    };
  }

  /**
   * Gives these nodes a copy of the storage in place of it, and returns what undoes that.
   *
   * @param isClone whether it has the original's origin, as the clone of a volume does
   */
  public Runnable copyFor(List<Integer> nodes, boolean isClone) {
    Copy copy = new Copy(new MemoryStore(), isClone ? "" : "copied");
    copy.store.objects().putAll(store.objects());
    nodes.forEach(node -> copies.put(node, copy));
    return copies::clear;
  }

  /** Has a node reach the same storage by another way, which gives it another origin. */
  public void reroute(int node, String origin) {
    copies.put(node, new Copy(store, origin));
  }

  /** Cuts an object short. */
  public void damage(String name) {
    store.objects().computeIfPresent(name, (_, bytes) -> Arrays.copyOf(bytes, bytes.length - 1));
  }

  /** Lets no checkpoint arrive, as a slow link may for long, and returns what ends that. */
  public Runnable stallCheckpoints() {
    takesCheckpoints = false;
    return () -> takesCheckpoints = true;
  }

  /**
   * Lets no segment arrive, so that checkpoints overtake the streams, and returns what ends that.
   */
  public Runnable stallStreams() {
    takesSegments = false;
    return () -> takesSegments = true;
  }

  /** Makes every request take at least so long. */
  public void delayBy(long nanos) {
    leastLatencyNanos = nanos;
  }

  /** Troubles some nodes' requests, and returns what ends that. */
  public Runnable suffer(Trouble trouble, IntPredicate nodes) {
    Spell spell = new Spell(trouble, nodes);
    spells.add(spell);
    return () -> spells.remove(spell);
  }

  /** A task runs at one instant, after the store's latency. */
  public ArchivePorts portsFor(int node, Executor pool) {
    Archive reached = new Archive(new Vault(new Connection(node), KEY));
    return new ArchivePorts(
        reached,
        URL,
        effectsWait,
        retention,
        checkpointBytes,
        (_, groups) -> new Description(direct().placeAt(URL), groups, Map.of(), Map.of(), Map.of()),
        history -> Planner.ancestorsOf(history, reached),
        history -> Planner.loansOf(history, reached),
        task ->
            world.after(
                suffers(node, Trouble.SLOW)
                    ? prng.millis(100, 7_000)
                    : leastLatencyNanos + prng.nextLong(2 * latencyNanos),
                () -> pool.execute(task)));
  }

  private boolean suffers(int node, Trouble trouble) {
    return spells.stream()
        .anyMatch(spell -> spell.trouble() == trouble && spell.nodes().test(node));
  }

  private final class Connection implements ObjectStore {
    private final int node;

    Connection(int node) {
      this.node = node;
    }

    @Override
    public boolean putIfAbsent(String name, byte[] contents) throws IOException {
      if (suffers(node, Trouble.FULL)
          || (!takesCheckpoints && name.contains("/groups/"))
          || (!takesSegments && name.contains("/streams/"))) {
        throw new IOException("the store is full");
      }
      mayFail();
      boolean stored = store().putIfAbsent(name, contents);
      world.trace(() -> "node " + node + (stored ? " archives " : " cannot archive ") + name);
      mayFail();
      return stored;
    }

    @Override
    public byte @Nullable [] get(String name) throws IOException {
      mayFail();
      return store().get(name);
    }

    @Override
    public List<String> list(String folder) throws IOException {
      mayFail();
      return store().list(folder);
    }

    @Override
    public void delete(String name) throws IOException {
      mayFail();
      store().delete(name);
      deleted.add(name);
      if (name.contains("/parts/")) {
        world.reached(Rare.ARCHIVED_CHECKPOINT_PRUNED);
      }
    }

    @Override
    public String origin(String name) {
      Copy copy = copies.get(node);
      return copy == null ? "" : copy.origin;
    }

    private ObjectStore store() {
      Copy copy = copies.get(node);
      return listings.of(copy == null ? store : copy.store);
    }

    private void mayFail() throws IOException {
      if (suffers(node, Trouble.DOWN) || (suffers(node, Trouble.FLAKY) && prng.chance(0.05))) {
        throw new IOException("the store does not answer");
      }
    }
  }
}
