package dev.semel.receiver.file;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.LongSummaryStatistics;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The numbered files of a journal, locked against other processes. Every write here blocks. */
public final class JournalFiles implements Closeable {
  private static final String SUFFIX = ".journal";
  private static final String SYNCED_END = "synced";

  private static final long MAX_FILE_BYTES = 256L << 20;
  private static final Logger LOG = LoggerFactory.getLogger(JournalFiles.class);

  private final Path folder;
  private final FileChannel lock;
  private final FileChannel syncedEnd;
  private long oldest;
  private long newest;
  private FileChannel tail;
  private long participantPosition;
  private boolean hasBatches;

  /** Opens or creates the journal in a folder, and cuts off a torn last batch. */
  public static JournalFiles open(Path folder) throws IOException {
    Files.createDirectories(folder);
    makePrivate(folder);
    syncNames(folder.resolve(".."));
    FileChannel lock = FileChannel.open(folder.resolve("lock"), CREATE, WRITE);
    try {
      if (lock.tryLock() == null) {
        throw new IOException(folder + " is in use by another process");
      }
      return new JournalFiles(folder, lock);
    } catch (OverlappingFileLockException e) {
      // The channel stays open: closing it would drop the lock that this process already holds.
      throw new IOException(folder + " is already open in this process", e);
    } catch (IOException e) {
      lock.close();
      throw e;
    }
  }

  /** Outcomes hold what the service answered, so other users of the machine are kept out. */
  private static void makePrivate(Path folder) {
    try {
      if (Files.getPosixFilePermissions(folder).contains(PosixFilePermission.OTHERS_EXECUTE)) {
        Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwx------"));
      }
    } catch (IOException e) {
      LOG.warn(
          "Other users can read {}; have its owner run chmod 700 on it: {}", folder, e.toString());
    }
  }

  private JournalFiles(Path folder, FileChannel lock) throws IOException {
    this.folder = folder;
    this.lock = lock;
    LongSummaryStatistics numbers = listNumbers(folder);
    boolean empty = numbers.getCount() == 0;
    oldest = empty ? 1 : numbers.getMin();
    newest = empty ? 1 : numbers.getMax();
    syncedEnd = FileChannel.open(folder.resolve(SYNCED_END), CREATE, READ, WRITE);
    try {
      Segment last = new Segment(null, 0);
      for (long number = oldest; number <= newest && !empty; number++) {
        last = verify(number);
      }
      // Only a compaction that has written something deletes the first file.
      if (oldest > 1 && !hasBatches) {
        throw new IOException(folder + " has lost its older part");
      }
      requireReached(SyncedEnd.read(syncedEnd), last);
      tail = openNewest();
      last.resume(tail);
      // A batch that was synced just before a crash will now be reported too.
      noteSyncedEnd();
    } catch (IOException e) {
      syncedEnd.close();
      throw e;
    }
  }

  /** How far the {@link Participant}'s log is committed; 0 in a new journal. */
  public long participantPosition() {
    return participantPosition;
  }

  /** Reads the records a batch at a time, since a journal may be far larger than its state. */
  void replay(Consumer<ByteBuffer> records) {
    try {
      for (long number = oldest; number <= newest; number++) {
        scanWhole(number, batch -> records.accept(batch.records()));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Appends one atomic batch and syncs it. */
  void commit(ByteBuffer records, long participantPosition) throws IOException {
    Segment.write(tail, new Segment.Batch(records, participantPosition));
    tail.force(false);
    noteSyncedEnd();
    this.participantPosition = participantPosition;
  }

  boolean isTailFull() throws IOException {
    return tail.position() > MAX_FILE_BYTES;
  }

  /** Sends later batches to a new file, and returns its number. */
  long beginFile() throws IOException {
    tail.close();
    newest++;
    tail = openNewest();
    return newest;
  }

  /** Deletes the older files, durably one by one, so that a crash leaves no gap. */
  void deleteBefore(long number) throws IOException {
    for (; oldest < number; oldest++) {
      Files.delete(file(oldest));
      syncNames(folder);
    }
  }

  @Override
  public void close() throws IOException {
    try (lock;
        syncedEnd) {
      tail.close();
    }
  }

  private Segment verify(long number) throws IOException {
    if (!Files.exists(file(number))) {
      throw new IOException(file(number) + " is missing from the middle of the journal");
    }
    return number < newest
        ? scanWhole(number, this::onFound)
        : Segment.scan(file(number), this::onFound);
  }

  private void onFound(Segment.Batch batch) {
    hasBatches = true;
    participantPosition = batch.participantPosition();
  }

  private Segment scanWhole(long number, Consumer<Segment.Batch> batches) throws IOException {
    Segment segment = Segment.scan(file(number), batches);
    if (segment.intactBytes() < Files.size(file(number))) {
      throw new IOException(file(number) + " is damaged at byte " + segment.intactBytes());
    }
    return segment;
  }

  private void requireReached(SyncedEnd end, Segment last) throws IOException {
    if (end.fileNumber() > newest
        || (end.fileNumber() == newest && last.intactBytes() < end.bytes())) {
      Path file = file(end.fileNumber());
      throw new IOException(
          "%s is %s, though %d bytes of it were synced. To go on without the lost effects, delete %s"
              .formatted(
                  file,
                  Files.exists(file) ? "damaged at byte " + last.intactBytes() : "missing",
                  end.bytes(),
                  folder.resolve(SYNCED_END)));
    }
  }

  private void noteSyncedEnd() throws IOException {
    new SyncedEnd(newest, tail.position()).write(syncedEnd);
  }

  private FileChannel openNewest() throws IOException {
    FileChannel channel = FileChannel.open(file(newest), CREATE, WRITE);
    syncNames(folder);
    return channel;
  }

  private Path file(long number) {
    return folder.resolve(number + SUFFIX);
  }

  private static LongSummaryStatistics listNumbers(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(name -> name.matches("[0-9]{1,18}\\" + SUFFIX))
          .mapToLong(name -> Long.parseLong(name, 0, name.indexOf('.'), 10))
          .summaryStatistics();
    }
  }

  private static void syncNames(Path folder) throws IOException {
    try (FileChannel names = FileChannel.open(folder, READ)) {
      names.force(true);
    }
  }
}
