package dev.semel.storage.blocks;

import dev.semel.rows.BucketPage;
import dev.semel.rows.Change;
import dev.semel.rows.GroupChanges;
import dev.semel.rows.KeyPage;
import dev.semel.rows.Row;
import dev.semel.rows.RowHash;
import dev.semel.rows.Rows;
import dev.semel.storage.CorruptStore;
import dev.semel.storage.OrderedStore;
import dev.semel.storage.blockfile.BlockFile;
import dev.semel.storage.blockfile.BlockFolder;
import dev.semel.storage.blockfile.FileBytes;
import dev.semel.storage.blockfile.IndexedFile;
import dev.semel.storage.hot.HotRows;
import dev.semel.vsr.log.Checkpoint;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One group in the store. Changes hold this object's monitor. Each publishes its new state and then
 * commits its batch of permanent rows. A read takes no lock, unless a change overlapped it; it is
 * then made again under the monitor.
 */
@SuppressWarnings("ReferenceEquality") // States are compared to see whether a change came between.
final class StoredGroup implements Rows {
  /** A snapshot that hears of the group's writes. Each call comes under the group's monitor. */
  interface Follower {
    /** The group is about to make these changes. */
    void beforeWrite(List<Change> changes);

    void afterWrite(GroupState written);

    /** The snapshot must stop following the group. */
    void pin();
  }

  /** Its multiples spread evenly between whole numbers. */
  private static final double GOLDEN_RATIO = 1.618034;

  private final int number;
  private final BlockFolder folder;
  private final PermanentRows permanent;
  private final PermanentKeys keys;
  private final ExpiringKeys expiring = new ExpiringKeys();
  private final BlockSearch search;
  private final FileBytes cachedFiles;
  private final BlockSearch cachedSearch;

  /** The snapshots that keep up with writes. One may leave while it is told of a write. */
  private final List<Follower> followers = new CopyOnWriteArrayList<>();

  /** What reads go by. Null if the store does not have the group. */
  private volatile @Nullable GroupState state;

  /** The same as {@link #state}, once the batch that goes with it is in the ordered store. */
  private volatile @Nullable GroupState committed;

  /**
   * It changes after the batch that goes with it, since it hides older rows of the ordered store.
   */
  private volatile HotRows hot;

  /** Whether the next write must empty the row log, to free the memory of its index. */
  private volatile boolean evictsNext;

  /** Whether the next write must seal the open files, to free the memory of their indexes. */
  private volatile boolean sealsNext;

  /** Only a primary peeks, so this shows which groups need their key maps. */
  private volatile boolean peeked;

  StoredGroup(
      int number, @Nullable GroupState stored, BlockFolder folder, PermanentRows permanent) {
    this.number = number;
    this.folder = folder;
    this.permanent = permanent;
    keys = new PermanentKeys(permanent);
    search = new BlockSearch(folder);
    cachedFiles = folder.onlyCached();
    cachedSearch = new BlockSearch(cachedFiles);
    state = stored;
    committed = stored;
    hot = stored == null ? HotRows.NONE : HotRows.load(stored.hot(), folder);
  }

  @Nullable GroupState committed() {
    return committed;
  }

  /** Whether the group has been peeked at since the last call. */
  boolean takePeeked() {
    boolean was = peeked;
    peeked = false;
    return was;
  }

  synchronized void write(
      Checkpoint checkpoint, GroupChanges changes, int fileBytes, int rowLogBytes) {
    GroupState before = state;
    if (before == null) {
      before = GroupState.of(permanent.takeGeneration(), checkpoint, 0, List.of());
    }
    int generation = before.generation();
    int logBytes = evictsNext ? 0 : rowLogBytes;
    evictsNext = false;
    long watermark = Math.max(before.watermarkSeconds(), changes.watermarkSeconds());
    BucketWriter writer = new BucketWriter(folder, fileBytes, before, changes.repeated());
    List<Bucket> buckets = writer.write(changes.blocks(), watermark, sealsNext);
    sealsNext = false;
    HotRows.Next next =
        hot.cleaned(
                folder,
                logBytes,
                number * GOLDEN_RATIO % 1,
                rows -> batchOf(generation, rows).commit())
            .write(
                changes.permanent(),
                writer.repeatedIn(buckets),
                folder,
                logBytes,
                keys::mayContain);
    folder.hold(next.rows().files().sources());
    OrderedStore.Batch batch = batchOf(generation, next.ordered());
    List<BlockFile> had = before.hot().own();
    List<BlockFile> has = next.rows().files().own();
    if (writer.createdFiles() || !BlockFile.without(has, had).isEmpty()) {
      folder.syncNames();
    }
    GroupState after =
        GroupState.of(generation, checkpoint, watermark, buckets, before.mapped())
            .withHot(next.rows().files());
    expiring.add(changes.blocks());
    commit(after, batch, next);
    followers.forEach(follower -> follower.afterWrite(after));
    folder.release(writer.unneeded());
    folder.release(BlockFile.without(had, has));
    folder.release(before.hot().sources());
  }

  private OrderedStore.Batch batchOf(int generation, List<Change> changes) {
    followers.forEach(follower -> follower.beforeWrite(changes));
    keys.add(changes);
    return permanent.batchOf(generation, changes);
  }

  /** Takes over the caller's hold on the new state's files. Null drops the group. */
  synchronized void replace(@Nullable GroupState next) {
    GroupState before = state;
    followers.forEach(Follower::pin);
    keys.reset();
    expiring.drop();
    HotRows rows = next == null ? HotRows.NONE : HotRows.load(next.hot(), folder);
    commit(next, permanent.newBatch(), new HotRows.Next(rows, List.of(), () -> {}));
    if (before != null) {
      folder.release(before.files());
      folder.release(before.hot().all());
    }
  }

  /** Puts files with the same live rows in the place of one, and takes over the hold on them. */
  synchronized void replaceFile(BlockFile old, List<IndexedFile> fresh) {
    GroupState before = Objects.requireNonNull(state);
    Function<IndexedFile, Stream<IndexedFile>> swap =
        it -> it.file().id() == old.id() ? fresh.stream() : Stream.of(it);
    List<Bucket> buckets =
        before.buckets().stream()
            .map(
                it ->
                    it.seconds() == old.bucket()
                        ? it.with(it.files().stream().flatMap(swap).toList())
                        : it)
            .toList();
    GroupState after =
        GroupState.of(
                before.generation(),
                before.checkpoint(),
                before.watermarkSeconds(),
                buckets,
                before.mapped())
            .withHot(before.hot());
    commit(after, permanent.newBatch(), new HotRows.Next(hot, List.of(), () -> {}));
    followers.forEach(follower -> follower.afterWrite(after));
    folder.release(List.of(old));
  }

  void addFollower(Follower follower) {
    followers.add(follower);
  }

  void removeFollower(Follower follower) {
    followers.remove(follower);
  }

  long bytesOnDisk() {
    GroupState seen = committed;
    return seen == null
        ? 0
        : permanent.bytesOf(seen.generation())
            + Stream.concat(seen.files().stream(), seen.hot().own().stream())
                .mapToLong(BlockFile::bytes)
                .sum();
  }

  /** The heap that its maps and its filter take, or would take. */
  long mapBytes() {
    GroupState seen = committed;
    return seen == null ? 0 : seen.mapBytes() + keys.bytes();
  }

  /** The heap that the indexes of its open files take, unless they are about to be sealed. */
  long openIndexBytes() {
    GroupState seen = committed;
    return seen == null || sealsNext ? 0 : seen.openIndexBytes();
  }

  void sealOpenFilesSoon() {
    sealsNext = true;
  }

  /** The heap that the index of its row log takes, unless that is about to be emptied. */
  long rowLogIndexBytes() {
    return evictsNext ? 0 : hot.heapBytes();
  }

  void emptyRowLogSoon() {
    evictsNext = true;
  }

  boolean isMapped() {
    GroupState seen = committed;
    return seen == null || seen.mapped();
  }

  /** Whether {@link #mapBytes} lacks a filter that is due, until {@link #countKeys} has run. */
  boolean needsCount() {
    return committed != null && keys.needsFilter() && keys.needsCount();
  }

  void countKeys() {
    GroupState seen = committed;
    if (seen != null) {
      keys.count(seen.generation());
    }
  }

  boolean awaitsMaps() {
    return peeked && needsMapping();
  }

  boolean needsMapping() {
    return committed != null && (!isMapped() || keys.needsFilter());
  }

  /** Builds what answers "absent" from memory. One thread at a time maps and unmaps groups. */
  void map() {
    if (!isMapped()) {
      mapBlocks();
    }
    if (keys.needsFilter()) {
      // The scan runs without the monitor, so that a large group's checkpoints do not wait.
      Runnable scan = whileStill(it -> it == null ? () -> {} : keys.beginFilter(it.generation()));
      scan.run();
    }
  }

  /** The heap that its {@link ExpiringKeys} take, or would take. */
  long expiringKeyBytes() {
    GroupState seen = committed;
    return seen == null ? 0 : expiring.bytes(seen);
  }

  /**
   * The smaller of its maps and new {@link ExpiringKeys}. This depends only on its files, and not
   * on what is built, or groups would take each other's room by turns.
   */
  long leastBytesToLead() {
    GroupState seen = committed;
    return seen == null ? 0 : Math.min(seen.mapBytes(), ExpiringKeys.wordsFor(seen) * Long.BYTES);
  }

  boolean needsExpiringKeys() {
    GroupState seen = committed;
    return seen != null && expiring.needsFilter(seen);
  }

  /** The indexes are read without the monitor, so that a large group's checkpoints do not wait. */
  void filterExpiringKeys() {
    List<BlockFile> held = new ArrayList<>();
    try {
      Runnable scan =
          whileStill(
              seen -> {
                if (seen == null) {
                  return () -> {};
                }
                folder.hold(seen.files());
                held.addAll(seen.files());
                return expiring.beginFilter(seen);
              });
      scan.run();
    } finally {
      folder.release(held);
    }
  }

  void dropExpiringKeys() {
    expiring.drop();
  }

  void unmap() {
    keys.dropFilter();
    changeMaps(GroupState::withoutMaps);
  }

  /** Runs an action while nothing changes the group. Its argument is null for an unknown group. */
  synchronized <T extends @Nullable Object> T whileStill(Function<@Nullable GroupState, T> action) {
    return action.apply(state);
  }

  @Override
  public @Nullable Row peek(byte[] key) {
    if (!peeked) {
      peeked = true;
    }
    GroupState seen = state;
    if (seen == null) {
      return null;
    }
    // The hot rows change a moment after the ordered store, which says how far the group has come.
    if (committed != seen) {
      return NOT_IN_MEMORY;
    }
    try {
      Row row = peekAt(seen, key);
      return state == seen ? row : NOT_IN_MEMORY;
    } catch (FileBytes.NotCached | CorruptStore miss) {
      return NOT_IN_MEMORY;
    }
  }

  /** Reading from the page cache costs less than waking a reader, and holds up no busy key. */
  private @Nullable Row peekAt(GroupState seen, byte[] key) {
    byte[] value = hot.find(key, cachedFiles);
    if (value != null) {
      return new Row(key, value, Row.PERMANENT);
    }
    Row row = keys.mayContain(key) ? permanent.peek(seen.generation(), key) : null;
    if (row != null || !expiring.mayName(key)) {
      return row;
    }
    BlockFilter blocks = seen.blockFilter();
    if (blocks == null ? seen.buckets().isEmpty() : !blocks.mayName(key)) {
      return null;
    }
    return blocks == null ? NOT_IN_MEMORY : cachedSearch.find(seen, key);
  }

  /** A row that moves between a block and the permanent rows may be in neither for a moment. */
  @Override
  public @Nullable Row get(byte[] key) {
    return read(seen -> seen == null ? null : find(seen, key), /* needsWhole= */ true);
  }

  @Override
  public boolean mayHoldVersion1Rows() {
    GroupState seen = state;
    return seen != null && seen.rowHashes().contains(RowHash.UNKEYED);
  }

  @Override
  public List<Row> scan(byte[] from, byte[] until, int limit) {
    return read(
        seen -> seen == null ? List.of() : scanAt(seen, from, until, limit),
        /* needsWhole= */ Row.isOfApplication(from));
  }

  private List<Row> scanAt(GroupState seen, byte[] from, byte[] until, int limit) {
    List<Row> ordered = permanent.scan(seen.generation(), from, until, limit);
    if (!Row.isOfApplication(from)) {
      return ordered;
    }
    // The ordered store may have ended early, so its last row ends the page.
    byte[] end =
        ordered.isEmpty()
            ? until
            : Arrays.copyOf(ordered.getLast().key(), ordered.getLast().key().length + 1);
    TreeMap<byte[], Row> merged = new TreeMap<>(Arrays::compareUnsigned);
    ordered.forEach(row -> merged.put(row.key(), row));
    hot.scan(from, end, limit, folder).forEach(row -> merged.put(row.key(), row));
    return merged.values().stream().limit(limit).toList();
  }

  @Override
  public BucketPage expiringRows(long bucket, byte[] position, Predicate<byte[]> wanted) {
    return read(
        seen ->
            seen == null
                ? BucketPage.last(List.of())
                : new BucketScan(folder, wanted).read(seen, bucket, position),
        /* needsWhole= */ false);
  }

  @Override
  public KeyPage expiringKeys(
      byte[] family, long throughSeconds, byte @Nullable [] cursor, int limit) {
    return read(
        seen ->
            seen == null
                ? new KeyPage(List.of(), null)
                : search.keysOf(seen, family, throughSeconds, cursor, limit),
        /* needsWhole= */ false);
  }

  synchronized List<Row> allRows() {
    GroupState seen = state;
    if (seen == null) {
      return List.of();
    }
    TreeMap<byte[], Row> kept = new TreeMap<>(Arrays::compareUnsigned);
    permanent.all(seen.generation()).forEach(row -> kept.put(row.key(), row));
    seen.hot()
        .rows(folder)
        .forEach(
            it ->
                kept.put(
                    it.key(),
                    new Row(it.key(), Objects.requireNonNull(it.value()), Row.PERMANENT)));
    List<Row> rows = new ArrayList<>(kept.values());
    for (Bucket bucket : seen.buckets()) {
      search.forEachRow(bucket, (key, value) -> rows.add(new Row(key, value, bucket.seconds())));
    }
    rows.sort((a, b) -> Arrays.compareUnsigned(a.key(), b.key()));
    return rows;
  }

  private void commit(@Nullable GroupState next, OrderedStore.Batch batch, HotRows.Next hotRows) {
    GroupState before = state;
    expiring.keepOnlyFor(next == null ? List.of() : next.rowHashes());
    state = next;
    permanent.commit(number, before, next, batch);
    hot = hotRows.rows();
    hotRows.publish().run();
    committed = next;
  }

  private @Nullable Row find(GroupState seen, byte[] key) {
    byte[] value = hot.find(key, folder);
    if (value != null) {
      return new Row(key, value, Row.PERMANENT);
    }
    Row row = keys.mayContain(key) ? permanent.get(seen.generation(), key) : null;
    return row != null ? row : search.find(seen, key);
  }

  /** The indexes are read without the monitor, so that a large group's checkpoints do not wait. */
  private void mapBlocks() {
    List<Bucket> held =
        whileStill(
            seen -> {
              List<Bucket> buckets = seen == null ? List.of() : seen.buckets();
              folder.hold(GroupState.filesOf(buckets));
              return buckets;
            });
    try {
      List<Bucket> mapped = held.stream().map(Bucket::mapped).toList();
      changeMaps(latest -> latest.withMaps(mapped));
    } finally {
      folder.release(GroupState.filesOf(held));
    }
  }

  private synchronized void changeMaps(UnaryOperator<GroupState> change) {
    GroupState before = state;
    if (before != null) {
      state = change.apply(before);
      committed = state;
    }
  }

  /**
   * Reads without the monitor if it can.
   *
   * @param needsWhole whether the answer could be wrong if the state's batch had not been committed
   */
  private <T extends @Nullable Object> T read(
      Function<@Nullable GroupState, T> action, boolean needsWhole) {
    GroupState seen = state;
    boolean whole = committed == seen;
    try {
      T answer = action.apply(seen);
      if (state == seen && (whole || !needsWhole)) {
        return answer;
      }
    } catch (CorruptStore damage) {
      // A file may be missing only because it has expired since.
      if (state == seen) {
        throw damage;
      }
    }
    return whileStill(action);
  }
}
