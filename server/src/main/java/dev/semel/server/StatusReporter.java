package dev.semel.server;

import com.sun.management.OperatingSystemMXBean;
import dev.semel.engine.bars.Hangs;
import dev.semel.format.Deployment;
import dev.semel.host.Host;
import dev.semel.host.status.ArchiveStatus;
import dev.semel.host.status.GroupStatus;
import dev.semel.host.status.HostStatus;
import dev.semel.host.wire.NodeHealth;
import dev.semel.primary.report.Counters;
import dev.semel.primary.report.PrimaryReport;
import dev.semel.server.admin.NodeStatus;
import dev.semel.server.map.ClusterMap;
import dev.semel.server.map.LivenessReport;
import dev.semel.server.map.NodeEntry;
import dev.semel.server.peer.PeerNetwork;
import dev.semel.server.security.TlsWatch;
import dev.semel.storage.KeyMapUse;
import dev.semel.vsr.log.Member;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Puts a node's status together from its parts. */
final class StatusReporter {
  private final NodeEntry self;
  private final TlsWatch tls;
  private final HostSupervisor supervisor;
  private final PeerNetwork network;
  private final Hangs hangs;
  private final Budget budget;
  private final Counters counters;
  private final @Nullable Integer listedGroups;
  private final OperatingSystemMXBean system =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

  StatusReporter(
      NodeEntry self,
      @Nullable Integer listedGroups,
      TlsWatch tls,
      HostSupervisor supervisor,
      PeerNetwork network,
      Hangs hangs,
      Budget budget,
      Counters counters) {
    this.listedGroups = listedGroups;
    this.counters = counters;
    this.self = self;
    this.tls = tls;
    this.supervisor = supervisor;
    this.network = network;
    this.hangs = hangs;
    this.budget = budget;
  }

  NodeStatus status(
      NodeStatus.State state,
      @Nullable ClusterMap map,
      Deployment deployment,
      LivenessReport liveness,
      List<String> ofJars) {
    Host host = supervisor.host();
    HostStatus now =
        host == null
            ? new HostStatus(supervisor.disk(), NodeHealth.UNKNOWN, List.of(), 0, 0, 0, 0)
            : host.status();
    ArchiveStatus archive = host == null ? ArchiveStatus.NONE : host.archiveStatus();
    HeapAdvice heap =
        new HeapAdvice(
            budget,
            host == null ? KeyMapUse.NONE : host.keyMapUse(),
            map == null ? 1 : map.placement().getFirst().size());
    return new NodeStatus(
        self.id(),
        Release.VERSION,
        self,
        state,
        map == null ? null : map.cluster(),
        HexFormat.of().toHexDigits(now.disk()),
        map == null ? 0 : map.version(),
        map == null ? 0 : map.groups(),
        map == null ? 0 : map.nodes().size(),
        map == null ? List.of() : map.nodesAround(self.id()),
        now.groups().stream().map(StatusReporter::group).toList(),
        now.nodeHealth(),
        new NodeStatus.Counters(
            system.getProcessCpuTime() / 1000,
            residentBytes(),
            network.sentBytes(),
            network.droppedFrames(),
            now.logBytes(),
            now.logBytes() + now.storeBytes(),
            now.viewChanges(),
            now.handOvers(),
            counters.get(Counters.Event.COMMAND),
            counters.get(Counters.Event.QUERY),
            counters.get(Counters.Event.EFFECT_CLOSED),
            counters.get(Counters.Event.CALL_FAILED),
            counters.get(Counters.Event.OVERLOAD_REFUSAL),
            heap.percentAfterFailures(),
            heap.use().ledWithoutMaps()),
        archive,
        deployment,
        Stream.of(
                archive.warnings().stream(),
                warnings(now, ofJars, map).stream(),
                heap.warning().stream())
            .flatMap(it -> it)
            .toList(),
        barred(now).size(),
        hangs.closedHandlers().size(),
        liveness);
  }

  private static NodeStatus.Group group(GroupStatus replica) {
    PrimaryReport report = replica.report();
    boolean cutOff =
        replica.state() == GroupStatus.State.NO_MAJORITY
            || (report != null && replica.state() != GroupStatus.State.PRIMARY);
    PrimaryReport opened = report != null && report.opened() ? report : null;
    return new NodeStatus.Group(
        replica.group(),
        replica.state().name().toLowerCase(Locale.ROOT).replace('_', '-'),
        opened == null || cutOff ? null : opened.view(),
        replica.primary() < 0 || cutOff ? null : replica.primary(),
        replica.members().stream().map(Member::node).toList(),
        replica.healthyMembers().stream().map(Member::node).toList(),
        replica.op(),
        replica.commit(),
        opened,
        replica.divergence());
  }

  /** Where each handler is barred in the groups led here. Only operators may see the keys. */
  private Map<String, String> barred(HostStatus now) {
    Map<String, Integer> keys = new TreeMap<>();
    for (GroupStatus group : now.groups()) {
      if (group.report() != null) {
        group.report().barredKeys().forEach((handler, n) -> keys.merge(handler, n, Integer::sum));
      }
    }
    Map<String, String> extents = new TreeMap<>();
    keys.forEach((handler, n) -> extents.put(handler, n == 1 ? "one key" : n + " keys"));
    hangs.closedHandlers().forEach(handler -> extents.put(handler, "every key of this node"));
    return extents;
  }

  /** A node that is short of room with space on its disk has too much log in its memory. */
  static String shortage(HostStatus now) {
    if (now.nodeHealth().disk().isShort()) {
      return "it is short of disk space";
    }
    long behind =
        now.groups().stream().filter(it -> it.state() == GroupStatus.State.CATCHING_UP).count();
    String cause = "it cannot store the log as fast as it comes, for want of disk speed or cores";
    return behind == 0 ? cause : cause + ", and has " + behind + " groups to catch up on";
  }

  private List<String> warnings(HostStatus now, List<String> ofJars, @Nullable ClusterMap map) {
    List<String> warnings = new ArrayList<>();
    barred(now)
        .forEach(
            (handler, extent) ->
                warnings.add(
                    "the " + handler + " is barred on " + extent + "; see `semel handlers list`"));
    warnings.addAll(ofJars);
    if (now.nodeHealth().hasSlowDisk()) {
      warnings.add("its disk is slow");
    }
    if (!now.nodeHealth().warm() && !now.groups().isEmpty()) {
      warnings.add("it is warming up, and cannot take another node's groups yet");
    }
    if (now.nodeHealth().shortOfRoom()) {
      warnings.add(shortage(now));
    }
    if (!now.nodeHealth().failedProbes().isEmpty()) {
      warnings.add("it cannot reach " + String.join(", ", now.nodeHealth().failedProbes()));
    }
    warnings.addAll(tls.report().warnings());
    if (now.groups().stream().anyMatch(group -> group.state() == GroupStatus.State.COPY)) {
      warnings.add("its data folder is a copy, with no vote until a primary catches it up");
    }
    if (now.groups().stream().anyMatch(group -> group.divergence() != null)) {
      warnings.add("it has stopped a group, because a commit was lost");
    }
    if (supervisor.keepsOldFiles()) {
      warnings.add("its disk was old or damaged; it keeps those files until it has rejoined");
    }
    if (map != null && listedGroups != null && map.groups() != listedGroups) {
      warnings.add(
          "its cluster file has groups = %d, which is ignored: the cluster was founded with %d, for good"
              .formatted(listedGroups, map.groups()));
    }
    NodeEntry listed = map == null ? self : map.node(self.id()).orElse(null);
    if (listed == null) {
      warnings.add("it has been removed from the cluster, and can be stopped");
    } else if (!listed.in(self.state()).equals(self)) {
      warnings.add(
          "its addresses or zone differ from the map's; run `semel nodes add " + self.id() + "`");
    }
    return warnings;
  }

  private static long residentBytes() {
    try {
      for (String line : Files.readAllLines(Path.of("/proc/self/status"))) {
        if (line.startsWith("VmRSS:")) {
          return Long.parseLong(line.replaceAll("[^0-9]", "")) << 10;
        }
      }
      return 0;
    } catch (IOException notLinux) {
      return 0;
    }
  }
}
