package dev.semel.storage.hot;

import dev.semel.base.ByteWriter;
import dev.semel.rows.Change;
import dev.semel.rows.Row;
import dev.semel.rows.RowHash;
import dev.semel.storage.blockfile.BlockFile;
import dev.semel.storage.blockfile.BlockFolder;
import dev.semel.storage.blockfile.FileBytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One group's hot rows. Any thread may read them, and one at a time prepares the next. */
public final class HotRows {
  /** Beyond this length a log takes only markers, and has room for one of each key. */
  public static final int MOST_LOG_BYTES = RowBytes.OFFSET_LIMIT / 2 - RowBytes.MOST_BYTES;

  public static final HotRows NONE = new HotRows(null, null, RowLogIndex.WHOLE_TAGS);

  /** Live rows that fill more of a log than this go to the ordered store when it is cleaned. */
  public static final double MOST_LIVE_SHARE = 0.4;

  private static final int EVICTED_A_BATCH = 4_096;

  /**
   * What one checkpoint has made durable.
   *
   * @param ordered its other changes, sorted by key
   * @param publish shows the new rows to readers. It must follow the commit of the others, since a
   *     marker uncovers what the ordered store has.
   */
  public record Next(HotRows rows, List<Change> ordered, Runnable publish) {}

  private final @Nullable RowLog log;
  private final HotFiles files;
  private final long tagMask;

  /**
   * The transient row's value, if it was written lately and is small enough. The next checkpoint
   * needs it, and would have to gather it from hundreds of places.
   */
  private final byte @Nullable [] transientValue;

  HotRows(@Nullable RowLog log, @Nullable TransientRow transientRow, long tagMask) {
    this(log, transientRow, null, tagMask);
  }

  private HotRows(
      @Nullable RowLog log,
      @Nullable TransientRow transientRow,
      byte @Nullable [] transientValue,
      long tagMask) {
    this.log = log;
    this.transientValue = transientValue;
    this.tagMask = tagMask;
    files = new HotFiles(log == null ? null : log.file(), transientRow);
  }

  /** Reads and checks files that the caller holds. */
  public static HotRows load(HotFiles files, BlockFolder folder) {
    var _ = files.transientValue(folder);
    BlockFile file = files.rowLog();
    RowLogIndex index = new RowLogIndex(file == null ? 0 : file.keys(), NONE.tagMask);
    return new HotRows(
        file == null ? null : RowLog.of(file, RowLog.read(file, folder), index),
        files.transientRow(),
        NONE.tagMask);
  }

  public HotFiles files() {
    return files;
  }

  public long heapBytes() {
    return log == null ? 0 : log.index().heapBytes();
  }

  /** Null if the ordered store decides. */
  public byte @Nullable [] find(byte[] key, FileBytes source) {
    if (Row.isOfApplication(key)) {
      return log == null ? null : log.find(key, source);
    } else if (!Row.isTransient(key)) {
      return null;
    }
    return transientValue == null ? files.transientValue(source) : transientValue;
  }

  /** The log's first {@code limit} rows with {@code from <= key < until}, in key order. */
  public List<Row> scan(byte[] from, byte[] until, int limit, FileBytes source) {
    return log == null ? List.of() : RowLogOrder.scan(log, from, until, limit, source);
  }

  /**
   * Copies the log's live rows to a new file if it is mostly old versions, or full. If they would
   * fill much of that too, it gives them to the ordered store, sorted and in batches. No row's
   * value changes.
   *
   * @param stagger from 0 to 1, and another for each group, so that groups with equal load do not
   *     all do this in one round
   */
  public HotRows cleaned(
      BlockFolder folder, int logBytes, double stagger, Consumer<List<Change>> evict) {
    if (log == null) {
      return this;
    }
    int length = log.file().length();
    boolean isStale =
        length >= logBytes / 32 && log.index().rows() > (2 + stagger) * log.index().liveRows();
    // Only live rows are copied. A guess at their size saves reading the log at every checkpoint.
    long guessBytes = (long) length * log.index().liveRows() / Math.max(1, log.index().rows());
    if ((!isStale && length < logBytes * (0.7 + stagger / 4)) || !fits(guessBytes, folder)) {
      return this;
    }
    RowLog.Live live = log.live(RowLog.read(log.file(), folder));
    if (!fits(live.length(), folder)) {
      return this;
    } else if (live.rows().isEmpty() || live.length() > logBytes * MOST_LIVE_SHARE) {
      List<Change> rows = live.sorted();
      for (int from = 0; from < rows.size(); from += EVICTED_A_BATCH) {
        evict.accept(
            List.copyOf(rows.subList(from, Math.min(from + EVICTED_A_BATCH, rows.size()))));
      }
      return new HotRows(null, files.transientRow(), tagMask);
    }
    ByteWriter kept = live.copy();
    int keys = live.rows().size();
    BlockFile file = folder.append(newFile(folder), kept.array(), kept.size(), 0, keys);
    return new HotRows(
        RowLog.of(file, new RowBytes(kept.array()), log.index().emptyCopy(keys)),
        files.transientRow(),
        tagMask);
  }

  /**
   * Writes the hot ones among a checkpoint's changes. The caller syncs the names of new files, and
   * holds the new {@link HotFiles#sources}.
   *
   * @param repeated parts of the transient row's new value that files hold already
   * @param mayBeOrdered false only for a key that the ordered store lacks
   */
  public Next write(
      List<Change> changes,
      List<TransientRow.Part> repeated,
      BlockFolder folder,
      int logBytes,
      Predicate<byte[]> mayBeOrdered) {
    // A disk that is nearly full gets rows only in compressed form.
    int room =
        folder.freeBytes() < 8L * logBytes ? 0 : logBytes - (log == null ? 0 : log.file().length());
    ByteWriter out = folder.takeBuffer();
    List<Change> ordered = new ArrayList<>();
    TransientRow transientRow = files.transientRow();
    byte[] kept = null;
    for (Change change : changes) {
      byte[] key = change.key();
      byte[] value = change.value();
      if (Row.isOfApplication(key)) {
        if (value != null
            && RowBytes.lengthOf(key, value) <= Math.min(RowBytes.MOST_BYTES, room - out.size())) {
          RowBytes.write(key, value, out);
          if (!mayBeOrdered.test(key) || (log != null && log.index().hasValue(key))) {
            continue;
          }
          // The row may stay in the log for ever, and its old value must not stay with it.
          change = new Change(key, null, Row.PERMANENT);
        } else if (log != null && log.find(key, folder) != null) {
          RowBytes.write(key, null, out);
        }
      } else if (Row.isTransient(key)) {
        BlockFile last = transientRow == null ? null : transientRow.file();
        transientRow = null;
        // A file costs a sync, which a small row is not worth.
        if (value != null && logBytes > 0 && value.length > logBytes / 512) {
          BlockFile file =
              last != null && room > 0 && last.length() < logBytes / 16 ? last : newFile(folder);
          transientRow = TransientRow.write(value, repeated, file, folder);
          kept = value.length <= logBytes / 16 ? value : null;
          change = new Change(key, null, Row.PERMANENT);
        }
      }
      ordered.add(change);
    }
    ordered.sort((a, b) -> Arrays.compareUnsigned(a.key(), b.key()));
    if (out.size() == 0) {
      folder.giveBack(out);
      return new Next(new HotRows(log, transientRow, kept, tagMask), ordered, () -> {});
    }
    RowLog before = log == null ? new RowLog(newFile(folder), new RowLogIndex(0, tagMask)) : log;
    RowLogIndex index = before.index();
    BlockFile longer = folder.append(before.file(), out.array(), out.size(), 0, index.liveRows());
    return new Next(
        new HotRows(new RowLog(longer, index), transientRow, kept, tagMask),
        ordered,
        () -> {
          index.add(new RowBytes(out.array()), out.size(), before.file().length());
          folder.giveBack(out);
        });
  }

  private static boolean fits(long copiedBytes, BlockFolder folder) {
    return folder.freeBytes() >= 4 * copiedBytes;
  }

  private static BlockFile newFile(BlockFolder folder) {
    return folder.create(Row.PERMANENT, RowHash.UNKEYED);
  }
}
