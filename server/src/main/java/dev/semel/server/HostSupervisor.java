package dev.semel.server;

import static java.util.stream.Collectors.toUnmodifiableMap;
import static java.util.stream.Collectors.toUnmodifiableSet;

import dev.semel.host.Host;
import dev.semel.host.port.Assignment;
import dev.semel.host.port.Bootstrap;
import dev.semel.host.port.Loop;
import dev.semel.host.status.GroupStatus;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.server.admin.ClusterStatus;
import dev.semel.server.admin.ClusterSurvey;
import dev.semel.server.map.ClusterMap;
import dev.semel.server.map.NodeEntry;
import dev.semel.storage.DamagedDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a host running on the data folder. When the disk proves old or damaged it sets the files
 * aside and opens a host on blank ones, which joins its groups as a learner with a new disk
 * identity. Everything that changes state here runs on the maintenance loop.
 */
public final class HostSupervisor {
  private static final Logger LOG = LoggerFactory.getLogger(HostSupervisor.class);
  private static final long CLEAN_UP_NANOS = TimeUnit.SECONDS.toNanos(2);

  /**
   * A disk that proves bad more often than this in one run is broken, and setting more files aside
   * would only fill it.
   */
  private static final int MAX_BAD_DISKS = 3;

  private final int node;
  private final HostFolder folder;
  private final Loop loop;
  private final LongSupplier identities;

  /** The identity that blank files will get. It is used once. */
  private volatile long nextDisk;

  /** Set before the first map. A node with no replicas knows of no group's state but by this. */
  @Nullable ClusterSurvey survey;

  private volatile @Nullable Host host;
  private volatile boolean keepsOldFiles;
  private @Nullable ClusterMap map;
  private int badDisks;

  /** {@code identities} gives numbers that no disk has voted with. */
  public HostSupervisor(int node, HostFolder folder, Loop loop, LongSupplier identities) {
    this.node = node;
    this.folder = folder;
    this.loop = loop;
    this.identities = identities;
    nextDisk = identities.getAsLong();
  }

  /** Null until there is a map, and while the disk is being read or replaced. */
  public @Nullable Host host() {
    return host;
  }

  /** The node that seems to lead the group just now, or {@link GroupReply.NotPrimary#UNKNOWN}. */
  public int primary(int group) {
    Host current = host;
    return current == null ? GroupReply.NotPrimary.UNKNOWN : current.primary(group);
  }

  /** See {@link Host#hears}. */
  public boolean hears(int other) {
    Host current = host;
    return current != null && current.hears(other);
  }

  /** Gives a request to this node's replica of the group. While there is no host, none leads. */
  public void submit(int group, GroupRequest request, Consumer<GroupReply> then) {
    Host current = host;
    if (current == null) {
      then.accept(new GroupReply.NotPrimary(GroupReply.NotPrimary.UNKNOWN));
    } else {
      current.submit(group, request, then);
    }
  }

  long disk() {
    Host current = host;
    return current == null ? nextDisk : current.self().disk();
  }

  boolean keepsOldFiles() {
    return keepsOldFiles;
  }

  /** Opens the host on the first map, and passes later ones on. */
  public void follow(ClusterMap next) {
    map = next;
    Host current = host;
    if (current != null) {
      current.follow(assignment(next));
    } else {
      unchecked(() -> open(next));
      unchecked(this::cleanUp);
    }
  }

  private void open(ClusterMap current) throws IOException {
    long identity = nextDisk;
    boolean founding = current.foundsWith(node, identity);
    Bootstrap bootstrap =
        new Bootstrap(
            identity, founding ? current.firstMembers() : List.of(), current.origin() != null);
    long cluster = HexFormat.fromHexDigitsToLong(current.cluster());
    int earlierBadDisks = badDisks;
    try {
      host =
          folder.open(
              cluster, bootstrap, assignment(current), why -> onBadDisk(earlierBadDisks, why));
      nextDisk = identities.getAsLong();
      LOG.info("node {} is up with disk identity {}", node, Long.toHexString(disk()));
    } catch (DamagedDisk damage) {
      startAfresh(String.valueOf(damage.getMessage()));
    }
  }

  /** The report of a host that has been replaced already is dropped. */
  private void onBadDisk(int earlierBadDisks, String why) {
    loop.execute(
        () -> {
          if (badDisks == earlierBadDisks) {
            unchecked(() -> startAfresh(why));
          }
        });
  }

  private void startAfresh(String why) throws IOException {
    if (Objects.requireNonNull(map).nodes().size() == 1) {
      throw new IOException(
          "%s; this node leaves %s as it is, since no other node has its data"
              .formatted(why, folder));
    } else if (++badDisks > MAX_BAD_DISKS) {
      throw new IOException("the disk under " + folder + " keeps going bad: " + why);
    }
    nextDisk = identities.getAsLong();
    Host ended = host;
    host = null;
    if (ended != null) {
      ended.close();
    }
    folder.setAside(why);
    keepsOldFiles = true;
    open(Objects.requireNonNull(map));
  }

  /**
   * Deletes the files that were set aside, but only once this node has rejoined all its groups, or
   * if it has none, every group serves without it. Until then they may be the last copy of a
   * commit. They may hold purged values, so they wait for no other member.
   */
  private void cleanUp() throws IOException {
    keepsOldFiles = folder.hasSetAside();
    if (keepsOldFiles
        && survey != null
        && Objects.requireNonNull(map).placement().stream().noneMatch(it -> it.contains(node))) {
      int earlierBadDisks = badDisks;
      var _ =
          survey
              .next()
              .thenApply(status -> status.groups().stream().allMatch(this::servesElsewhere))
              .exceptionally(_ -> false)
              .thenAccept(
                  whole -> loop.execute(() -> endCleanUp(whole && badDisks == earlierBadDisks)));
    } else {
      endCleanUp(keepsOldFiles && hasRejoined());
    }
  }

  private void endCleanUp(boolean delete) {
    if (delete) {
      unchecked(folder::deleteSetAside);
      keepsOldFiles = false;
      LOG.info("no group needs the files that were set aside, so they are deleted");
    }
    loop.schedule(CLEAN_UP_NANOS, () -> unchecked(this::cleanUp));
  }

  private boolean servesElsewhere(ClusterStatus.Group group) {
    return group.primary() != null && !group.members().contains(node);
  }

  private boolean hasRejoined() {
    Host current = Objects.requireNonNull(host);
    List<GroupStatus> held = current.status().groups();
    List<List<Integer>> placement = Objects.requireNonNull(map).placement();
    long wanted = placement.stream().filter(it -> it.contains(node)).count();
    return wanted > 0
        && held.size() == wanted
        && held.stream()
            .allMatch(
                group ->
                    (group.state() == GroupStatus.State.PRIMARY
                            || group.state() == GroupStatus.State.BACKUP)
                        && placement.get(group.group()).contains(node)
                        && group.members().contains(current.self()));
  }

  static Assignment assignment(ClusterMap map) {
    return new Assignment(
        map.version(),
        map.placement(),
        map.nodes().stream()
            .filter(node -> node.state() != NodeEntry.State.ACTIVE)
            .map(NodeEntry::id)
            .collect(toUnmodifiableSet()),
        map.failureDomains(),
        map.nodes().stream().collect(toUnmodifiableMap(NodeEntry::id, map::rankOf)),
        map.dead());
  }

  private interface DiskWork {
    void run() throws IOException;
  }

  private static void unchecked(DiskWork work) {
    try {
      work.run();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
