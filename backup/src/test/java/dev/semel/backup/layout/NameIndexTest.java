package dev.semel.backup.layout;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.backup.store.ArchiveKey;
import dev.semel.backup.store.MemoryStore;
import dev.semel.backup.store.ObjectStore;
import dev.semel.backup.store.Vault;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class NameIndexTest {
  @Test
  void aStoreThatClaimsEveryNameEndsInAFault() {
    ObjectStore boasting =
        (ObjectStore)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ObjectStore.class},
                (_, method, _) ->
                    switch (method.getName()) {
                      case "has" -> true;
                      case "list" -> List.of();
                      default -> new byte[1];
                    });
    NameIndex index = new NameIndex(new Vault(boasting, new ArchiveKey("k".repeat(32))));

    assertThatThrownBy(() -> index.list("streams")).hasMessageContaining("cannot be read");
  }

  @Test
  void aWriterThatManyHaveOvertakenFailsOnce() throws IOException {
    MemoryStore objects = new MemoryStore();
    Vault vault = new Vault(objects, new ArchiveKey("k".repeat(32)));
    AtomicInteger writes = new AtomicInteger();
    ObjectStore overtaken =
        (ObjectStore)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ObjectStore.class},
                (_, method, arguments) -> {
                  if (method.getName().equals("putIfAbsent") && writes.getAndIncrement() == 0) {
                    for (int node = 1; node <= 14; node++) {
                      new NameIndex(vault).put("streams/" + node, new byte[0]);
                    }
                  }
                  return method.invoke(objects, arguments);
                });

    new NameIndex(vault.on(overtaken)).put("streams/15", new byte[0]);

    assertThat(writes).as("one that failed, the index, and the object").hasValue(3);
    assertThat(new NameIndex(vault).list("streams")).hasSize(15);
  }
}
