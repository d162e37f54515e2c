package dev.semel.cli;

import dev.semel.backup.store.FolderStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;

/**
 * An archive's objects at one moment. Putting it back keeps the archive's origin, as a volume does.
 */
record StorageSnapshot(Path archive, Map<String, byte[]> objects) {
  static StorageSnapshot of(Path archive) throws IOException {
    StorageSnapshot snapshot = new StorageSnapshot(archive, new TreeMap<>());
    snapshot.add("histories", new FolderStore(archive));
    return snapshot;
  }

  void putBack() throws IOException {
    FolderStore store = new FolderStore(archive);
    for (Map.Entry<String, byte[]> object : objects.entrySet()) {
      store.putIfAbsent(object.getKey(), object.getValue());
    }
    store.deleteAll(
        "", of(archive).objects.keySet().stream().filter(it -> !objects.containsKey(it)).toList());
  }

  private void add(String name, FolderStore store) throws IOException {
    if (Files.isDirectory(archive.resolve(name))) {
      for (String inner : store.list(name)) {
        add(name + "/" + inner, store);
      }
    } else {
      byte[] contents = store.get(name);
      if (contents != null) {
        objects.put(name, contents);
      }
    }
  }
}
