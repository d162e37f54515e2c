package dev.semel.storage.blocks;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.storage.blockfile.BlockFile;
import dev.semel.storage.blockfile.BlockFolder;
import dev.semel.storage.blockfile.FileAppender;
import dev.semel.storage.blockfile.Frame;
import dev.semel.storage.blockfile.FrameCursor;
import dev.semel.storage.blockfile.IndexedFile;
import dev.semel.storage.blockfile.OpenIndex;
import dev.semel.vsr.log.Checkpoint;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Builds a group from {@link SnapshotItem}s, beside the group's present state. It never writes to a
 * file that the group has, since the group may go on with checkpoints of its own meanwhile.
 */
final class SnapshotInstaller {
  private static final SnapshotItem[] ITEMS = SnapshotItem.values();

  private static final int UNKNOWN = -1;

  /** The file that is arriving, and how its source describes it. */
  private record Arriving(FileAppender appender, BlockFile expected) {}

  private final BlockFolder folder;
  private final ArrivingRows rows;

  /** The group's files when the install began, and its spare ones. They are held until it ends. */
  private final List<IndexedFile> offered = new ArrayList<>();

  /** The same, by ID. */
  private final Map<Long, IndexedFile> own = new LinkedHashMap<>();

  /** The new state's files, which are held too. The one that is arriving is not among them yet. */
  private final List<IndexedFile> files = new ArrayList<>();

  private final List<BlockFile> held = new ArrayList<>();
  private @Nullable Arriving arriving;
  private long watermarkSeconds = UNKNOWN;

  /** Nothing may change the group during this call. */
  SnapshotInstaller(
      BlockFolder folder,
      ArrivingRows rows,
      @Nullable GroupState present,
      List<IndexedFile> heldSpares) {
    this.folder = folder;
    this.rows = rows;
    if (present != null) {
      folder.hold(present.files());
      offered.addAll(present.indexedFiles());
    }
    offered.addAll(heldSpares);
    offered.forEach(each -> own.put(each.file().id(), each));
  }

  byte[] inventory() {
    return new ByteWriter().list(own.values(), (each, out) -> each.file().writeTo(out)).toArray();
  }

  /** The sealed files that are whole so far. */
  List<IndexedFile> sealedFiles() {
    return files.stream().filter(each -> each.file().isSealed()).toList();
  }

  void add(byte[] chunk) {
    for (ByteReader in = new ByteReader(chunk); in.hasMore(); ) {
      switch (in.oneOf(ITEMS)) {
        case KEPT_FILE -> keep(ownFile(in.varint()));
        case FILE -> beginFile(BlockFile.readFrom(in), in.varint() - 1);
        case FRAME -> {
          Frame frame = Frame.at(chunk, in.position());
          in.skip(frame.length());
          arriving().appender.add(frame);
        }
        case END_OF_FILE -> endFile(arriving());
        case ROWS -> rows.add(SnapshotRows.unpack(in.varint32(), in.bytes()));
        case END -> watermarkSeconds = in.varint();
        case DELETED_ROWS -> rows.add(SnapshotRows.deleted(in));
      }
    }
  }

  /** Returns the new state once its files are durable. The caller takes over the hold on them. */
  GroupState finish(Checkpoint checkpoint) {
    expect(watermarkSeconds != UNKNOWN && arriving == null, "ends early");
    folder.syncNames();
    folder.release(offeredFiles());
    return GroupState.of(rows.generation, checkpoint, watermarkSeconds, files)
        .withHot(rows.hotFiles());
  }

  void abort() {
    folder.release(offeredFiles());
    folder.release(held);
    rows.discard();
  }

  private void keep(IndexedFile kept) {
    expect(arriving == null && kept.file().isSealed(), "keeps a file that it cannot");
    folder.hold(List.of(kept.file()));
    held.add(kept.file());
    files.add(kept);
  }

  private void beginFile(BlockFile expected, long startId) {
    expect(arriving == null, "begins a file inside another");
    BlockFile file = folder.create(expected.bucket(), expected.rowHash());
    held.add(file);
    FileAppender appender = new FileAppender(folder, file, new OpenIndex());
    arriving = new Arriving(appender, expected);
    if (startId >= 0) {
      for (FrameCursor start = new FrameCursor(folder, ownFile(startId).file());
          start.hasNext(); ) {
        appender.add(start.next());
      }
    }
  }

  private void endFile(Arriving ended) {
    IndexedFile made = ended.expected.isSealed() ? ended.appender.seal() : ended.appender.finish();
    expect(made.file().withId(ended.expected.id()).equals(ended.expected), "garbles a file");
    files.add(made);
    arriving = null;
  }

  private Arriving arriving() {
    if (arriving == null) {
      throw new ByteReader.Malformed("a snapshot goes on with a file that it has not begun");
    }
    return arriving;
  }

  private IndexedFile ownFile(long id) {
    IndexedFile file = own.get(id);
    if (file == null) {
      throw new ByteReader.Malformed("a snapshot refers to a file that this node did not offer");
    }
    return file;
  }

  private List<BlockFile> offeredFiles() {
    return offered.stream().map(IndexedFile::file).toList();
  }

  private static void expect(boolean holds, String otherwise) {
    if (!holds) {
      throw new ByteReader.Malformed("a snapshot " + otherwise);
    }
  }
}
