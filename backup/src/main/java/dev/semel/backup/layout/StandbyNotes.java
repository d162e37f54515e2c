package dev.semel.backup.layout;

import dev.semel.backup.store.BadArchive;
import dev.semel.backup.store.Vault;
import java.io.IOException;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What the nodes that follow one history have noted. A note that is missed costs only time. */
public final class StandbyNotes {
  /** So many notes are deleted at once, and as many stay for readers that have just listed them. */
  private static final int SPARE_NOTES = 8;

  private final Vault vault;
  private final String folder;

  StandbyNotes(Vault vault, String folder) {
    this.vault = vault;
    this.folder = folder;
  }

  public void put(int node, StandbyNote note) throws IOException {
    Series<StandbyNote> series = of(node);
    long number = series.last() + 1;
    if (series.put(number, note.encode()) && number % SPARE_NOTES == 0) {
      series.deleteBefore(number - SPARE_NOTES);
    }
  }

  /** It asks for the note by name, so a listing that lags hides nothing. */
  public @Nullable StandbyNote latest(int node) throws IOException {
    try {
      return of(node).latest();
    } catch (BadArchive damagedOrForgotten) {
      return null;
    }
  }

  /** The latest note of each node that is listed. */
  public SortedMap<Integer, StandbyNote> all() throws IOException {
    SortedMap<Integer, StandbyNote> all = new TreeMap<>();
    for (long node : Series.numbersIn(vault, folder)) {
      StandbyNote note = latest((int) node);
      if (note != null) {
        all.put((int) node, note);
      }
    }
    return all;
  }

  /** Deletes all notes. A node that still follows writes another. */
  public void forget() throws IOException {
    for (long node : Series.numbersIn(vault, folder)) {
      of((int) node).deleteBefore(Long.MAX_VALUE);
    }
  }

  private Series<StandbyNote> of(int node) {
    return new Series<>(vault, folder + "/" + node, StandbyNote::readFrom);
  }
}
