package dev.semel.lab.report;

import java.util.List;
import java.util.Locale;

/** What a thread of a node does, told by the start of its name. Linux keeps 15 characters of it. */
public enum ThreadKind {
  LOOPS("loop"),
  LOG_WRITER("log-"),
  STORE_READERS("store-read"),
  /** All the store's other threads, and RocksDB's own. */
  STORE_WRITERS("store-", "rocksdb"),
  /** G1 and the parallel collector do part of each pause on the VM thread. */
  COLLECTOR("GC Thread", "G1 ", "Shenandoah", "ZDirector", "ZDriver", "ZWorker", "VM Thread"),
  COMPILER("C1 Compiler", "C2 Compiler"),
  REST;

  @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
  private final List<String> prefixes;

  ThreadKind(String... prefixes) {
    this.prefixes = List.of(prefixes);
  }

  static ThreadKind of(String threadName) {
    for (ThreadKind kind : values()) {
      if (kind.prefixes.stream().anyMatch(threadName::startsWith)) {
        return kind;
      }
    }
    return REST;
  }

  /** Its name in the report. */
  String key() {
    return name().toLowerCase(Locale.ROOT);
  }
}
