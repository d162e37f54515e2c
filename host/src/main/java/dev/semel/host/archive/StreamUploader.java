package dev.semel.host.archive;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.semel.backup.layout.ArchivedHistory;
import dev.semel.backup.layout.Mark;
import dev.semel.backup.layout.StreamEnd;
import dev.semel.backup.layout.StreamSegment;
import dev.semel.backup.layout.StreamWriter;
import dev.semel.backup.store.BadArchive;
import dev.semel.base.Backoff;
import dev.semel.host.port.ArchivePorts;
import dev.semel.host.port.HostPorts;
import dev.semel.host.status.KnownCluster;
import dev.semel.host.wire.ArchiveNews.Reached;
import dev.semel.vsr.log.Entry;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gathers what the node's primaries offer into segments, and uploads one at a time. After any
 * failure it opens the stream afresh. It lives on the control loop.
 */
final class StreamUploader {
  private static final Logger LOG = LoggerFactory.getLogger(StreamUploader.class);

  /** Segments begin at least this far apart, since each costs a request or two syncs. */
  static final long PACE_NANOS = MILLISECONDS.toNanos(25);

  private static final int FULL_SEGMENT_BYTES = 4 << 20;
  private static final long STALL_NANOS = SECONDS.toNanos(5);

  /** This often it looks whether the archive is still the same, and not sealed. */
  private static final long CHECK_NANOS = SECONDS.toNanos(2);

  private static final Backoff RETRY =
      Backoff.exponential(Duration.ofMillis(20), Duration.ofSeconds(1));

  /**
   * A group's next entries, if any, and its mark once they are stored.
   *
   * @param whenStored called on the control loop
   */
  record Offer(
      KnownArchive archive, List<Entry> entries, long bytes, Mark mark, Runnable whenStored) {}

  private record Opened(
      long id,
      List<Long> origins,
      long fingerprint,
      StreamWriter writer,
      Map<Integer, StreamEnd> ends) {}

  private final KnownCluster cluster;
  private final ArchivePorts ports;
  private final ArchivedHistory history;
  private final LossCheck losses;
  private final ArchiveTasks tasks;
  private final LongSupplier nanoTime;
  private final LongSupplier wallMillis;
  private final RandomGenerator random;
  private final Runnable onSealed;
  private final AtomicReferenceArray<@Nullable Offer> offers;
  private final AtomicBoolean resting = new AtomicBoolean();

  private @Nullable StreamWriter writer;
  private int failures;
  private int nextGroup;
  private boolean suspect;

  private volatile @Nullable KnownArchive known;
  private volatile @Nullable String error;
  private volatile boolean uploading;
  private volatile long begunNanos;

  /** When the last request began that found the history unsealed. */
  private volatile long unsealedNanos;

  final LongAdder bytes = new LongAdder();
  final LongAdder objects = new LongAdder();

  StreamUploader(
      KnownCluster cluster,
      ArchivePorts ports,
      LossCheck losses,
      ArchiveTasks tasks,
      HostPorts host,
      RandomGenerator random,
      Runnable onSealed) {
    this.cluster = cluster;
    this.ports = ports;
    this.history = losses.history();
    this.losses = losses;
    this.tasks = tasks;
    this.random = random;
    this.onSealed = onSealed;
    nanoTime = host.log().nanoTime();
    wallMillis = host.wallMillis();
    offers = new AtomicReferenceArray<>(cluster.groupCount());
    unsealedNanos = nanoTime.getAsLong();
  }

  void start() {
    open();
    tasks.loop().schedule(CHECK_NANOS, this::check);
  }

  /** From any thread. It is null until the stream has first been opened. */
  @Nullable KnownArchive known() {
    return known;
  }

  /**
   * From any thread. A node that could not have seen a seal lately has an error, and makes no call.
   */
  @Nullable String error() {
    long sinceNanos = uploading ? Math.min(begunNanos, unsealedNanos) : unsealedNanos;
    return error == null && nanoTime.getAsLong() - sinceNanos > STALL_NANOS
        ? "it does not answer"
        : error;
  }

  /** From the group's loop. It replaces the group's last offer, which stands until then. */
  void offer(int group, @Nullable Offer offer) {
    offers.set(group, offer);
    if (offer != null) {
      wake();
    }
  }

  /** Opens the stream afresh if the archive has gained an origin. */
  void onOrigins(List<Long> origins) {
    if (!requireNonNull(known).origins.containsAll(origins)) {
      suspect = true;
      wake();
    }
  }

  private void wake() {
    if (resting.get() && resting.getAndSet(false)) {
      tasks.loop().execute(this::upload);
    }
  }

  private void open() {
    KnownArchive before = known;
    suspect = false;
    begin(
        () -> openStream(before),
        opened -> {
          KnownArchive found =
              before != null && before.fingerprint == opened.fingerprint()
                  ? before
                  : new KnownArchive(opened.id(), opened.fingerprint(), cluster.groupCount());
          if (before != null) {
            before.isReplaced = !found.equals(before);
          }
          opened
              .ends()
              .forEach(
                  (node, end) ->
                      end.marks().forEach(mark -> found.learn(mark, node, end.number())));
          found.origins = opened.origins();
          found.lastSegment = lastOf(opened.writer());
          writer = opened.writer();
          known = found;
          if (error != null) {
            LOG.info("the archive works again");
            error = null;
          }
          upload();
        });
  }

  /** On a worker. An archive that has vanished is not made again, since its disk may come back. */
  private Opened openStream(@Nullable KnownArchive before) throws IOException {
    if (before != null && ports.archive().id() == 0) {
      throw new IOException("there is no archive at " + ports.url() + " any more");
    }
    long id = ports.archive().create(random);
    if (before != null && before.id == id) {
      losses.noteAnyLoss(before, random);
    }
    try {
      return openIn(id);
    } catch (BadArchive fault) {
      // Only this second reading lets a segment be deleted. The next attempt gets past it.
      losses.takeBackDamagedEnds(cluster.groupCount());
      throw fault;
    }
  }

  private Opened openIn(long id) throws IOException {
    long fingerprint = losses.fingerprint();
    StreamWriter opened = new StreamWriter(history, cluster.self.node());
    if (history.manifests().last() == 0) {
      history.publish(
          ports.describer().describe(history, cluster.groupCount()), wallMillis.getAsLong());
    } else if (ports.describer().owesJars()) {
      var _ = ports.describer().describe(history, cluster.groupCount());
    }
    ports.archive().origins().record();
    return new Opened(
        id, ports.archive().origins().all(), fingerprint, opened, history.streamEnds());
  }

  private static KnownArchive.Segment lastOf(StreamWriter stream) {
    return new KnownArchive.Segment(stream.number(), stream.last());
  }

  private void upload() {
    if (suspect || ports.describer().owesJars()) {
      open();
      return;
    }
    KnownArchive archive = requireNonNull(known);
    List<Offer> taken = take(archive);
    if (taken.isEmpty()) {
      resting.set(true);
      if (!take(archive).isEmpty()) {
        wake(); // An offer came just before the rest began.
      }
      return;
    }
    StreamWriter stream = requireNonNull(writer);
    List<StreamSegment.Run> runs =
        taken.stream()
            .filter(it -> !it.entries().isEmpty())
            .map(it -> new StreamSegment.Run(it.mark().group(), it.entries()))
            .toList();
    List<Reached> starts = taken.stream().map(it -> archive.of(it.mark().group())).toList();
    begin(
        () -> {
          losses.checkBeforeWriting(archive, starts);
          int size =
              stream.append(wallMillis.getAsLong(), runs, taken.stream().map(Offer::mark).toList());
          losses.confirm(archive, starts);
          return size;
        },
        size -> {
          archive.lastSegment = lastOf(stream);
          failures = 0;
          bytes.add(size);
          objects.increment();
          for (Offer offer : taken) {
            archive.learn(offer.mark(), stream.number(), stream.last());
            offers.set(offer.mark().group(), null); // A newer offer repeats these entries.
            offer.whenStored().run();
          }
          // The groups need a moment to offer what follows.
          tasks
              .loop()
              .schedule(
                  Math.max(PACE_NANOS / 8, begunNanos + PACE_NANOS - nanoTime.getAsLong()),
                  this::upload);
        });
  }

  /** Groups take turns to go first, so that none starves while segments are full. */
  private List<Offer> take(KnownArchive archive) {
    List<Offer> taken = new ArrayList<>();
    long size = 0;
    for (int left = offers.length(); left > 0 && size < FULL_SEGMENT_BYTES; left--) {
      Offer offer = offers.get(nextGroup);
      nextGroup = (nextGroup + 1) % offers.length();
      if (offer != null && offer.archive().equals(archive)) {
        taken.add(offer);
        size += offer.bytes();
      }
    }
    return taken;
  }

  private <T> void begin(ArchiveTasks.Work<T> work, Consumer<T> then) {
    begunNanos = nanoTime.getAsLong();
    uploading = true;
    tasks.run(
        work,
        result -> {
          unsealedNanos = Math.max(unsealedNanos, begunNanos);
          uploading = false;
          then.accept(result);
        },
        this::onFailure);
  }

  private void onFailure(Exception failure) {
    String reason = ArchiveTasks.reason(failure);
    if (failure instanceof StreamWriter.Sealed) {
      LOG.error("stopping for good: {}", reason);
      onSealed.run();
      return;
    } else if (error == null) {
      LOG.warn("the archive fails: {}", reason);
    }
    error = reason;
    uploading = false;
    tasks.loop().schedule(RETRY.nanos(++failures), this::open);
  }

  private void check() {
    KnownArchive archive = known;
    long askedNanos = nanoTime.getAsLong();
    Consumer<Boolean> then =
        sound -> {
          suspect |= !sound;
          unsealedNanos = sound ? Math.max(unsealedNanos, askedNanos) : unsealedNanos;
          wake();
          tasks.loop().schedule(CHECK_NANOS, this::check);
        };
    tasks.run(
        () -> archive == null || (losses.isUnchanged(archive) && !history.isSealed()),
        then,
        _ -> then.accept(false));
  }
}
