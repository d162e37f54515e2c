package dev.semel.host.archive;

import dev.semel.backup.layout.Archive;
import dev.semel.base.Backoff;
import dev.semel.host.wire.ArchiveNews;
import dev.semel.vsr.log.Member;
import dev.semel.vsr.log.Members;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * Proves that peers read what this node stores, since a volume's clone has even the original's
 * origin. Each process stores a random token, and its peers say when they have found it. Two that
 * have found each other's have one storage, whatever its origin at each. It lives on the control
 * loop.
 */
final class SharingCheck {
  private static final Backoff RETRY =
      Backoff.exponential(Duration.ofMillis(20), Duration.ofSeconds(1));

  private final Archive archive;
  private final String history;
  private final int self;
  private final ArchiveTasks tasks;
  private final Runnable onFound;
  private final Consumer<List<Long>> onOrigins;
  final long token;

  /** By node, the token that it last announced, and the last that was found. */
  private final Map<Integer, Long> announced = new TreeMap<>();

  private final Map<Integer, Long> found = new TreeMap<>();

  /** By node, the last token whose origins were adopted. */
  private final Map<Integer, Long> adopted = new TreeMap<>();

  /** The nodes that have found this one's token. */
  private final Set<Integer> readers = ConcurrentHashMap.newKeySet();

  /** Those of the storage in which the token was first put. */
  private volatile List<Long> firstOrigins = List.of();

  private boolean checking;
  private int rounds;

  SharingCheck(
      Archive archive,
      String history,
      int self,
      long token,
      ArchiveTasks tasks,
      Runnable onFound,
      Consumer<List<Long>> onOrigins) {
    this.archive = archive;
    this.history = history;
    this.self = self;
    this.token = token;
    this.tasks = tasks;
    this.onFound = onFound;
    this.onOrigins = onOrigins;
    readers.add(self);
  }

  /** From any thread. */
  boolean isReadByMost(Members members) {
    int count = 0;
    for (Member member : members.slots()) {
      count += readers.contains(member.node()) ? 1 : 0;
    }
    return count >= members.majority();
  }

  /** From any thread. It never falls. */
  int readerCount() {
    return readers.size();
  }

  List<Long> found() {
    return List.copyOf(found.values());
  }

  /**
   * Takes the news of a peer with this node's fingerprint, and returns whether this node reads what
   * that one stores.
   */
  boolean onNews(int node, ArchiveNews news) {
    if (news.found().contains(token)) {
      readers.add(node);
    }
    announced.put(node, news.token());
    boolean isFound = found.getOrDefault(node, 0L) == news.token();
    if (!checking && !(isFound && readers.contains(node))) {
      check();
    }
    if (isFound && news.found().contains(token) && adopted.getOrDefault(node, 0L) != news.token()) {
      adoptOrigins(node, news.token());
    }
    return isFound;
  }

  private void adoptOrigins(int node, long itsToken) {
    adopted.put(node, itsToken);
    tasks.run(
        // The peer may have found this node's token in storage that a copy has replaced since.
        () ->
            archive.origins().covers(firstOrigins)
                ? archive.origins().adopt(archive.originsInToken(history, node, itsToken))
                : List.<Long>of(),
        onOrigins,
        _ -> adopted.remove(node));
  }

  private void check() {
    checking = true;
    Map<Integer, Long> sought = new TreeMap<>(announced);
    sought.entrySet().removeAll(found.entrySet());
    tasks.run(
        () -> exchange(sought),
        present -> {
          found.putAll(present);
          rest(!present.isEmpty());
        },
        _ -> rest(false));
  }

  /** On a worker. The token is stored each time, since the archive may have lost it. */
  private Map<Integer, Long> exchange(Map<Integer, Long> sought) throws IOException {
    Map<Integer, Long> present = new TreeMap<>();
    if (archive.id() != 0) {
      if (firstOrigins.isEmpty()) {
        firstOrigins = List.of(archive.origins().present());
      }
      archive.putToken(history, self, token);
      for (Map.Entry<Integer, Long> each : sought.entrySet()) {
        if (archive.hasToken(history, each.getKey(), each.getValue())) {
          present.put(each.getKey(), each.getValue());
        }
      }
    }
    return present;
  }

  private void rest(boolean hasFound) {
    if (hasFound) {
      rounds = 0;
      checking = false;
      onFound.run();
    } else {
      tasks.loop().schedule(RETRY.nanos(++rounds), () -> checking = false);
    }
  }
}
