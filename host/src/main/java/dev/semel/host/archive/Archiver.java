package dev.semel.host.archive;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.semel.backup.layout.ArchivedHistory;
import dev.semel.base.ByteWriter;
import dev.semel.host.port.ArchivePorts;
import dev.semel.host.port.HostPorts;
import dev.semel.host.port.Loop;
import dev.semel.host.port.Network;
import dev.semel.host.runtime.Lifecycle;
import dev.semel.host.status.ArchiveStatus;
import dev.semel.host.status.ClusterHealth;
import dev.semel.host.status.KnownCluster;
import dev.semel.host.wire.ArchiveNews;
import dev.semel.host.wire.Envelope;
import dev.semel.host.wire.FrameSender;
import dev.semel.primary.port.AgreedTime;
import dev.semel.primary.port.ArchiveProgress.Use;
import dev.semel.vsr.log.Member;
import dev.semel.vsr.log.Members;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A node's dealings with its archive. Any thread may call it. */
public final class Archiver {
  private static final long NEWS_NANOS = MILLISECONDS.toNanos(250);

  /** A peer whose news are older may have been started again with other settings. */
  private static final long NEWS_LIFE_NANOS = 4 * NEWS_NANOS;

  private record Heard(long archive, long nanos) {}

  private final KnownCluster cluster;
  private final FrameSender frames;
  private final Loop loop;
  private final LongSupplier nanoTime;
  private final ArchivePorts ports;
  private final ArchiveUpkeep upkeep;
  private final Map<Integer, Heard> peers = new ConcurrentHashMap<>();
  private final ArchiveAudit audit;
  private final ArchiveReader reader;
  private final StandbyWatch standby;
  final ShortfallNotes notes;
  final StreamUploader stream;
  final SharingCheck sharing;
  public final Drain drain;

  /** The members of group 0 when this node last led it. Their clocks decide what has expired. */
  volatile @Nullable Members timekeepers;

  /** Runs {@code onSealed} if it finds that a restore has taken over. */
  public Archiver(
      KnownCluster cluster,
      FrameSender frames,
      Lifecycle lifecycle,
      HostPorts host,
      ArchivePorts ports,
      RandomGenerator random,
      Runnable onSealed) {
    this.cluster = cluster;
    this.frames = frames;
    this.ports = ports;
    loop = lifecycle.bindLoop(host.control());
    nanoTime = host.log().nanoTime();
    drain = new Drain(cluster.groupCount(), cluster::leadsHere, nanoTime);
    ArchiveTasks tasks = new ArchiveTasks(lifecycle.bind(ports.workers()), loop);
    String name = HexFormat.of().toHexDigits(cluster.id, 12);
    ArchivedHistory history = ports.archive().history(name);
    LossCheck losses = new LossCheck(ports.archive(), history);
    stream = new StreamUploader(cluster, ports, losses, tasks, host, random, onSealed);
    sharing =
        new SharingCheck(
            ports.archive(),
            name,
            cluster.self.node(),
            random.nextLong() | 1,
            tasks,
            this::sendNews,
            stream::onOrigins);
    reader = new ArchiveReader(ports.archive(), history, tasks);
    notes = new ShortfallNotes(ports.archive(), history, tasks, cluster.groupCount());
    audit = new ArchiveAudit(cluster, losses, tasks, stream);
    standby = new StandbyWatch(ports.archive().standby(name), tasks);
    upkeep = new ArchiveUpkeep(cluster, ports, history, tasks, host);
  }

  public void start() {
    loop.execute(stream::start);
    loop.execute(this::tick);
    loop.execute(audit::start);
  }

  public void onNews(int node, ArchiveNews news) {
    peers.put(node, new Heard(news.archive(), nanoTime.getAsLong()));
    KnownArchive known = stream.known();
    if (known != null && known.fingerprint == news.archive()) {
      loop.execute(
          () -> {
            if (sharing.onNews(node, news)) {
              news.groups().forEach(known::learn);
            }
          });
    }
  }

  public ArchiveStatus status() {
    KnownArchive known = stream.known();
    return new ArchiveStatus(
        ports.url(),
        error(),
        upkeep.error(),
        false,
        0,
        Map.of(),
        stream.bytes.sum(),
        stream.objects.sum(),
        known == null ? List.of() : known.ops(),
        Map.of(),
        cluster.leadsHere(0) ? standby.lagMillis() : Map.of());
  }

  /** A value that changes when the archive fails, works again, or proves to be another. */
  public Object condition() {
    return Arrays.asList(stream.known(), error() == null, sharing.readerCount(), drain.number());
  }

  /** Why the archive takes nothing from this node, or cannot be read; or null. */
  @Nullable String error() {
    String error = stream.error();
    return error != null ? error : reader.error();
  }

  /** See {@link ArchiveReader#read}. It calls {@code then} on the control loop. */
  void read(int group, KnownArchive known, Consumer<ArchiveReader.Ends> then) {
    loop.execute(() -> reader.read(group, known, then));
  }

  Use use() {
    return ports.effectsWait() ? Use.EFFECTS_WAIT : Use.EFFECTS_GO_ON;
  }

  /** Whether every member that is up has this archive. */
  boolean isAgreed(Members members, KnownArchive known) {
    long nowNanos = nanoTime.getAsLong();
    for (Member member : cluster.health().upAmong(members)) {
      Heard heard = peers.get(member.node());
      if (!member.equals(cluster.self)
          && (heard == null
              || heard.archive() != known.fingerprint
              || nowNanos - heard.nanos() > NEWS_LIFE_NANOS)) {
        return false;
      }
    }
    return cluster.health().hasMajorityUp(members);
  }

  /** Whether this node uploads a group's regular checkpoints. A backup does, if any is up. */
  boolean uploadsCheckpoints(int group, Members members, @Nullable Member primary) {
    List<Member> backups =
        cluster.health().upAmong(members).stream().filter(it -> !it.equals(primary)).toList();
    return primary != null
        && (backups.isEmpty() || backups.get(group % backups.size()).equals(cluster.self));
  }

  long agreedMillis(Members members) {
    return cluster.clocks().passedAmong(members);
  }

  void consider(ArchiveUpkeep.Candidate candidate, KnownArchive known) {
    loop.execute(() -> upkeep.consider(candidate, known));
  }

  private void tick() {
    drain.tick();
    sendNews();
    Members members = timekeepers;
    // A node cannot open its stream in a full archive until that has been pruned.
    if (members != null && (stream.known() != null || stream.error() != null)) {
      upkeep.pruneIfDue(nanoTime.getAsLong(), members, stream.known() != null);
    }
    if (members != null && stream.known() != null) {
      long wallMillis = agreedMillis(members);
      if (!cluster.leadsHere(0)) {
        standby.forget();
      } else if (wallMillis != AgreedTime.UNKNOWN) {
        standby.readIfDue(nanoTime.getAsLong(), wallMillis);
      }
    }
    loop.schedule(NEWS_NANOS, this::tick);
  }

  private void sendNews() {
    KnownArchive known = stream.known();
    if (known != null) {
      ByteWriter frame = Envelope.newFrame();
      new ArchiveNews(
              known.fingerprint,
              IntStream.range(0, cluster.groupCount())
                  .filter(cluster::leadsHere)
                  .mapToObj(known::of)
                  .filter(it -> it.op() >= 0)
                  .toList(),
              sharing.token,
              sharing.found())
          .writeTo(frame);
      for (ClusterHealth.Node node : cluster.health().up().values()) {
        if (!node.member().equals(cluster.self)) {
          frames.send(node.member(), Network.HEARTBEAT_CHANNEL, Envelope.Kind.ARCHIVE, frame);
        }
      }
    }
  }
}
