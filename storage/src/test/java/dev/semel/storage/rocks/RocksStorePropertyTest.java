package dev.semel.storage.rocks;

import dev.semel.rows.Row;
import dev.semel.storage.StateStore;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Random writes, flushes, snapshots, installs, drops and restarts, against a sorted map. */
class RocksStorePropertyTest {
  private static final int GROUPS = 3;

  @TempDir Path folder;
  private final Model[] models = new Model[GROUPS];
  private Random random;
  private StateStore store;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void holdsWhatASortedMapWould(long seed) throws Exception {
    random = new Random(seed);
    for (int group = 0; group < GROUPS; group++) {
      models[group] = new Model(random.nextLong());
    }
    store = RocksStore.open(folder);
    try {
      for (int step = 0; step < 250; step++) {
        int group = random.nextInt(GROUPS);
        act(group);
        models[group].check(store, group);
      }
    } finally {
      store.close();
    }
  }

  private void act(int group) throws Exception {
    switch (random.nextInt(30)) {
      case 0, 1, 2, 3, 4, 5, 6 -> store.flush();
      case 7, 8 -> restart(group);
      case 9, 10 -> snapshotWhileWriting(group);
      case 11, 12 -> install(group);
      case 13 -> {
        store.drop(group);
        models[group] = new Model(random.nextLong());
      }
      default -> models[group].writeNext(store, group);
    }
  }

  private void restart(int group) throws Exception {
    store.flush();
    Model.at(models[group].seed(), models[group].op()).writeNext(store, group);
    store.close();
    store = RocksStore.open(folder);
    for (int each = 0; each < GROUPS; each++) {
      models[each].check(store, each);
    }
  }

  private void snapshotWhileWriting(int group) {
    models[group].writeNext(store, group);
    Model then = Model.at(models[group].seed(), models[group].op());
    try (StateStore.Snapshot snapshot = store.openSnapshot(group)) {
      for (int i = random.nextInt(12); i > 0; i--) {
        models[group].writeNext(store, group);
        store.flush();
      }
      then.checkSnapshot(snapshot);
    }
  }

  private void install(int group) {
    Model source = Model.at(random.nextLong(), random.nextInt(5, 30));
    List<Row> rows = source.rows();
    StateStore.Install install = store.beginInstall(group);
    install.add(rows.subList(0, rows.size() / 2));
    models[group].writeNext(store, group);
    store.flush();
    install.add(rows.subList(rows.size() / 2, rows.size()));
    models[group].check(store, group);
    if (random.nextInt(3) == 0) {
      install.abort();
    } else {
      install.commit(Model.checkpoint(source.op()));
      models[group] = source;
    }
  }
}
