package dev.semel.backup.layout;

import dev.semel.backup.store.BadArchive;
import dev.semel.base.ByteWriter;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Appends to one node's stream. For one thread at a time. After a failure, open another. */
public final class StreamWriter {
  /** A restore has taken the history over, so this cluster must do nothing more. */
  public static final class Sealed extends IOException {
    private static final long serialVersionUID = 1;

    public Sealed() {
      super("a restore has taken over from this cluster, and sealed its history in the archive");
    }
  }

  /** The number of an import's stream, which no node has. */
  public static final int IMPORT = 0;

  private final int number;
  private final Series<StreamSegment> stream;
  private final Map<Integer, Mark> marks = new TreeMap<>();
  private final ByteWriter buffer = new ByteWriter();
  private long last;

  /**
   * Goes on where the stream ends. A new stream is begun before the history's seal is looked for,
   * and {@link ArchivedHistory#seal} works in the other order, so one of the two sees the other.
   */
  public StreamWriter(ArchivedHistory history, int node) throws IOException {
    if (node != IMPORT && history.isImported()) {
      throw new BadArchive(
          "the archive has an import of this cluster's folders, to which the cluster cannot add; set backup.url to another place");
    }
    number = StreamNumbers.presentOf(node, history.streams());
    stream = history.stream(number);
    if (history.isSealed()) {
      throw new Sealed();
    } else if (stream.last() == 0) {
      history.beginStream(number);
    }
    StreamEnd end = StreamEnd.pastAnyStray(stream);
    if (end.sealed() || history.isSealed()) {
      throw new Sealed();
    }
    last = end.number();
    end.marks().forEach(mark -> marks.put(mark.group(), mark));
  }

  /** See {@link StreamNumbers}. */
  public int number() {
    return number;
  }

  /** The number of the last segment. */
  public long last() {
    return last;
  }

  /**
   * Stores the next segment, and returns its size in bytes.
   *
   * @param changed a mark for the group of each run, and for any other that has news
   */
  public int append(long wallMillis, List<StreamSegment.Run> runs, List<Mark> changed)
      throws IOException {
    changed.forEach(
        mark -> marks.merge(mark.group(), mark, (earlier, next) -> next.after(earlier)));
    buffer.truncate(0);
    byte[] segment =
        new StreamSegment(false, wallMillis, List.copyOf(marks.values()), runs).encode(buffer);
    if (!stream.put(last + 1, segment)) {
      throw stream.get(last + 1).seal()
          ? new Sealed()
          : new IOException("another writer has stored " + stream.nameOf(last + 1));
    }
    last++;
    return segment.length;
  }
}
