package dev.semel.storage.blocks;

import dev.semel.rows.Change;
import dev.semel.rows.GroupChanges;
import dev.semel.rows.KeyPage;
import dev.semel.rows.Row;
import dev.semel.rows.Rows;
import dev.semel.storage.CorruptStore;
import dev.semel.vsr.log.Checkpoint;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One group in the store. Changes hold this object's monitor. Each publishes its new state and then
 * commits its batch of permanent rows. A read takes no lock, unless a change overlapped it in a way
 * that leaves its answer in doubt; it is then made again under the monitor.
 */
@SuppressWarnings("ReferenceEquality") // States are compared to see whether a change came between.
final class StoredGroup implements Rows {
  private final int number;
  private final BlockFolder folder;
  private final PermanentRows permanent;
  private final BlockSearches searches;

  /** What reads go by. Null if the store does not have the group. */
  private volatile @Nullable GroupState state;

  /** The same as {@link #state}, once the batch that goes with it is in the ordered store. */
  private volatile @Nullable GroupState committed;

  /** Only a primary peeks, so this shows which groups need their key maps. */
  private volatile boolean peeked;

  StoredGroup(
      int number,
      @Nullable GroupState stored,
      BlockFolder folder,
      PermanentRows permanent,
      BlockSearches searches) {
    this.number = number;
    this.folder = folder;
    this.permanent = permanent;
    this.searches = searches;
    state = stored;
    committed = stored;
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

  synchronized void write(Checkpoint checkpoint, GroupChanges changes, int fileBytes) {
    GroupState before = state;
    if (before == null) {
      before = GroupState.of(permanent.takeGeneration(), checkpoint, 0, List.of(), true);
    }
    long watermark = Math.max(before.watermarkSeconds(), changes.watermarkSeconds());
    BucketWriter writer = new BucketWriter(folder, fileBytes, before);
    List<Bucket> buckets = writer.write(changes.blocks(), watermark);
    commit(
        GroupState.of(before.generation(), checkpoint, watermark, buckets, before.mapped()),
        changes.permanent());
    folder.release(writer.expired());
  }

  /** Takes over the caller's hold on the new state's files. Null drops the group. */
  synchronized void replace(@Nullable GroupState next) {
    GroupState before = state;
    commit(next, List.of());
    if (before != null) {
      folder.release(before.files());
    }
  }

  synchronized void setMapped(boolean wanted) {
    GroupState before = state;
    if (before != null && before.mapped() != wanted) {
      state = before.withMaps(wanted);
      committed = state;
    }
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
    if (seen.mapped() && seen.mayName(key)) {
      return NOT_IN_MEMORY;
    }
    Row row = permanent.peek(seen.generation(), key);
    boolean mayBeInBlock = !seen.mapped() && !seen.buckets().isEmpty();
    return row == null && (mayBeInBlock || state != seen) ? NOT_IN_MEMORY : row;
  }

  /** A row that moves between a block and the permanent rows may be in neither for a moment. */
  @Override
  public @Nullable Row get(byte[] key) {
    return read(seen -> seen == null ? null : find(seen, key), row -> row == null);
  }

  @Override
  public List<Row> scan(byte[] from, byte[] until, int limit) {
    return read(
        seen -> seen == null ? List.of() : permanent.scan(seen.generation(), from, until, limit),
        _ -> false);
  }

  @Override
  public KeyPage expiringKeys(
      byte[] family, long throughSeconds, byte @Nullable [] cursor, int limit) {
    return read(
        seen ->
            seen == null
                ? new KeyPage(List.of(), null)
                : searches.use(it -> it.keysOf(seen, family, throughSeconds, cursor, limit)),
        _ -> false);
  }

  synchronized List<Row> allRows() {
    GroupState seen = state;
    if (seen == null) {
      return List.of();
    }
    List<Row> rows = new ArrayList<>(permanent.all(seen.generation()));
    try (BlockSearch search = new BlockSearch(folder)) {
      for (Bucket bucket : seen.buckets()) {
        search.forEachRow(bucket, (key, value) -> rows.add(new Row(key, value, bucket.seconds())));
      }
    }
    rows.sort((a, b) -> Arrays.compareUnsigned(a.key(), b.key()));
    return rows;
  }

  private void commit(@Nullable GroupState next, List<Change> changes) {
    GroupState before = state;
    state = next;
    permanent.commit(number, before, next, changes);
    committed = next;
  }

  private @Nullable Row find(GroupState seen, byte[] key) {
    // Without key maps, a search of the blocks reads every file's index, so it comes last.
    Row row = seen.mapped() ? null : permanent.get(seen.generation(), key);
    if (row == null) {
      row = searches.use(search -> search.find(seen, key));
    }
    return row == null && seen.mapped() ? permanent.get(seen.generation(), key) : row;
  }

  /**
   * Reads without the monitor if it can.
   *
   * @param doubtful whether an answer could be wrong if the state's batch had not been committed
   */
  private <T extends @Nullable Object> T read(
      Function<@Nullable GroupState, T> action, Predicate<T> doubtful) {
    GroupState seen = state;
    boolean whole = committed == seen;
    try {
      T answer = action.apply(seen);
      if (state == seen && (whole || !doubtful.test(answer))) {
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
