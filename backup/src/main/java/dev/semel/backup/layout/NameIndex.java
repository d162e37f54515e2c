package dev.semel.backup.layout;

import dev.semel.backup.store.Vault;
import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Finds the objects whose names no reader could guess, while listings still lack them: notes,
 * origins and the first segment of each stream. Each name is added to a series before its object is
 * stored, so a reader knows what to ask for.
 */
record NameIndex(Vault vault) {
  /** Like {@link Vault#put}. */
  boolean put(String name, byte[] contents) throws IOException {
    Series<List<String>> versions = versions();
    boolean isIndexed = false;
    for (long last = versions.last(); !isIndexed; ) {
      List<String> names = new ArrayList<>(namesIn(last));
      isIndexed = names.contains(name);
      if (!isIndexed) {
        names.add(name);
        byte[] next = new ByteWriter().list(names, (each, item) -> item.text(each)).toArray();
        isIndexed = versions.put(last + 1, next);
        // A write that fails is dear, so a writer that has lost goes on from the end.
        last = isIndexed ? last : Math.max(last + 1, versions.last());
      }
    }
    return vault.put(name, contents);
  }

  /** Like {@link Vault#list}, but it lacks nothing that {@link #put} has stored. */
  List<String> list(String folder) throws IOException {
    String prefix = folder + "/";
    SortedSet<String> found = new TreeSet<>(vault.list(folder));
    for (String name : namesIn(versions().last())) {
      if (name.startsWith(prefix)) {
        String part = name.substring(prefix.length()).split("/", 2)[0];
        if (!found.contains(part) && vault.has(name)) {
          found.add(part);
        }
      }
    }
    return List.copyOf(found);
  }

  private List<String> namesIn(long version) throws IOException {
    return version == 0 ? List.of() : versions().get(version);
  }

  /** A damaged version costs only its one new name, and only until listings show that. */
  private Series<List<String>> versions() {
    return new Series<>(
        vault,
        "names",
        in -> in.list(ByteReader::text),
        version -> Objects.requireNonNullElse(versions().soundBefore(version), List.of()));
  }
}
