package dev.semel.server.monitor;

import dev.semel.format.message.MessageState;
import dev.semel.format.timer.TimerPause;
import dev.semel.host.status.ArchiveStatus;
import dev.semel.host.wire.NodeHealth;
import dev.semel.primary.report.Counters;
import dev.semel.primary.report.DestinationReport;
import dev.semel.primary.report.MessageCounts;
import dev.semel.primary.report.PrimaryReport;
import dev.semel.primary.report.TimerStatus;
import dev.semel.server.admin.NodeStatus;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * A node's status as metrics. Figures about a group's work come only from its primary, so their sum
 * over the nodes is the cluster's. No series is per group, which keeps their number small.
 */
final class NodeMetrics implements MultiCollector {
  /** A figure of each destination, and how its values add up. */
  private record Column(
      String name,
      String help,
      ToLongFunction<DestinationReport> of,
      BinaryOperator<Long> inGroup,
      BinaryOperator<Long> acrossGroups) {
    static Column sum(String name, String help, ToLongFunction<DestinationReport> of) {
      return new Column(name, help, of, Long::sum, Long::sum);
    }

    static Column max(String name, String help, ToLongFunction<DestinationReport> of) {
      return new Column(name, help, of, Math::max, Math::max);
    }

    static Column groups(String name, String help, Predicate<DestinationReport> holds) {
      return new Column(name, help, it -> holds.test(it) ? 1 : 0, Math::max, Long::sum);
    }
  }

  private static final List<Column> COLUMNS =
      List.of(
          Column.sum("effects_open", "Effects not yet closed.", DestinationReport::open),
          Column.sum("effects_in_flight", "Calls under way.", DestinationReport::inFlight),
          Column.sum(
              "effects_unknown", "Effects that await an operator.", DestinationReport::unknown),
          Column.sum(
              "effects_refused",
              "Refused effects with no outcome handler, kept until an operator discards them.",
              DestinationReport::refused),
          Column.sum(
              "effects_undeclared",
              "Effects that wait because this node declares no destination of their name and kind.",
              it -> it.undeclared() ? it.open() : 0),
          Column.sum(
              "effects_in_doubt",
              "Open effects inherited from an earlier primary.",
              DestinationReport::inDoubt),
          Column.max(
              "oldest_open_effect_seconds",
              "The age of the oldest open effect.",
              DestinationReport::oldestOpenSeconds),
          Column.max(
              "breaker_open",
              "1 while this node holds new effects back, because a gateway seems to be answering.",
              it -> it.breaker() != null ? 1 : 0),
          Column.max(
              "outdated_receiver",
              "1 if its receiver lacks leases and the check for a restored store.",
              it -> it.outdatedReceiver() ? 1 : 0),
          Column.groups("paused_groups", "Groups that paused it.", DestinationReport::paused),
          Column.groups(
              "halted_groups", "Groups in which an alarm halted it.", it -> it.alarm() != null),
          Column.groups(
              "held_groups",
              "Groups that hold its calls for an operator.",
              it -> it.hold() != null),
          Column.groups(
              "unreachable_groups",
              "Groups whose calls to it have only failed of late.",
              it -> it.unreachable() && !it.undeclared()));

  private final Supplier<NodeStatus> status;
  private final Counters counters;

  NodeMetrics(Supplier<NodeStatus> status, Counters counters) {
    this.status = status;
    this.counters = counters;
  }

  @Override
  public MetricSnapshots collect() {
    NodeStatus now = status.get();
    // A primary that is cut off from its group still has a report, but it leads nothing.
    List<NodeStatus.Group> led = now.groups().stream().filter(it -> it.view() != null).toList();
    List<PrimaryReport> primaries =
        led.stream().map(NodeStatus.Group::report).filter(Objects::nonNull).toList();
    List<MetricSnapshot> all = new ArrayList<>(node(now));
    all.addAll(groups(now, led, primaries));
    all.addAll(destinations(primaries));
    all.addAll(messages(primaries.stream().map(PrimaryReport::messages).toList()));
    all.addAll(timers(primaries.stream().map(PrimaryReport::timers).toList()));
    all.addAll(archive(now.archive()));
    all.add(events());
    return new MetricSnapshots(all);
  }

  private static List<MetricSnapshot> node(NodeStatus now) {
    NodeStatus.Counters used = now.counters();
    NodeHealth nodeHealth = now.condition();
    return List.of(
        flag("serving", "1 while the node serves.", now.state() == NodeStatus.State.SERVING),
        flag("disk_slow", "1 while the log's syncs are slow.", nodeHealth.hasSlowDisk()),
        flag(
            "short_of_room",
            "1 while commands are refused for want of memory or disk.",
            nodeHealth.shortOfRoom()),
        gauge(
            "handlers_barred",
            "Handlers that are barred on at least one key.",
            now.barredHandlers()),
        gauge(
            "handlers_barred_on_every_key",
            "Handlers that may not run at all.",
            now.handlersBarredOnEveryKey()),
        gauge(
            "key_maps_percent",
            "How much of the heap's room for key maps it would need with a minority of nodes down.",
            used.keyMapsPercent()),
        gauge(
            "groups_without_key_maps",
            "Groups led here that read the disk more, for want of heap for their key maps.",
            used.groupsWithoutMaps()),
        gauge("map_version", "The version of this node's cluster map.", now.mapVersion()),
        gauge(
            "dead_nodes",
            "Nodes whose replicas were given to others because they stayed silent.",
            now.liveness() == null ? 0 : now.liveness().deadNodes()),
        gauge("log_bytes", "The log's size on disk.", used.logBytes()),
        gauge("disk_bytes", "The size on disk of the log and the store.", used.diskBytes()),
        counter("peer_sent_bytes", "Bytes sent to other nodes.", used.peerBytesSent()),
        counter("peer_dropped_frames", "Frames that could not be sent.", used.peerFramesDropped()),
        counter("view_changes", "View changes that its replicas entered.", used.viewChanges()),
        counter("hand_overs", "Planned changes of primary that it made.", used.handOvers()));
  }

  private static List<MetricSnapshot> archive(ArchiveStatus archive) {
    Map<String, Long> states = new HashMap<>();
    for (ArchiveStatus.State state : ArchiveStatus.State.values()) {
      states.put(
          state.name().toLowerCase(Locale.ROOT), (long) archive.groups().getOrDefault(state, 0));
    }
    return List.of(
        gauge(
            "standby_lag_seconds",
            "How far the slowest node of a standby is behind the archive. One node reports it.",
            archive.standbyLagMillis().values().stream().reduce(0L, Math::max) / 1000),
        flag(
            "archive_failing",
            "1 while an upload or a pruning fails.",
            archive.error() != null || archive.upkeepError() != null),
        flag("archive_sealed", "1 once a restore has taken over.", archive.sealed()),
        gauge(
            "archive_lag_seconds",
            "How long a decision has waited for the archive.",
            archive.lagMillis() / 1000),
        gauges(
            "archive_groups",
            "Groups led here, by how they stand with the archive.",
            "state",
            states),
        counter("archive_uploaded_bytes", "Bytes of entries uploaded.", archive.uploadedBytes()),
        counter("archive_uploaded_objects", "Segments uploaded.", archive.uploadedObjects()));
  }

  private static List<MetricSnapshot> groups(
      NodeStatus now, List<NodeStatus.Group> led, List<PrimaryReport> primaries) {
    Map<String, Long> states =
        now.groups().stream()
            .collect(Collectors.groupingBy(NodeStatus.Group::state, Collectors.counting()));
    long shortOfMembers =
        led.stream().filter(group -> group.sound().size() < group.members().size()).count();
    return List.of(
        gauge("cluster_groups", "How many groups the cluster has.", now.groupCount()),
        gauge("groups_led", "Groups that this node leads.", primaries.size()),
        gauge(
            "groups_short_of_members",
            "Groups led here with a member that is down or behind.",
            shortOfMembers),
        gauges("replicas", "This node's replicas, by state.", "state", states),
        gauge(
            "waiting_requests",
            "Requests that wait in the groups led here.",
            primaries.stream().mapToLong(PrimaryReport::waitingRequests).sum()),
        gauge(
            "pending_outcomes",
            "Closed effects whose outcome handler has only failed so far.",
            primaries.stream().mapToLong(PrimaryReport::pendingOutcomes).sum()));
  }

  private static List<MetricSnapshot> timers(List<TimerStatus> groups) {
    List<TimerStatus> firing = groups.stream().filter(it -> it.pause() == TimerPause.NONE).toList();
    return List.of(
        gauge(
            "timers_pending",
            "Timers that have yet to fire.",
            groups.stream().mapToLong(TimerStatus::pending).sum()),
        gauge(
            "timers_stuck",
            "Timers whose commands have only failed so far.",
            groups.stream().mapToLong(TimerStatus::stuck).sum()),
        gauge(
            "timers_late_seconds",
            "How long the oldest timer that is neither stuck nor paused has been due.",
            firing.stream().mapToLong(TimerStatus::lateMillis).max().orElse(0) / 1000),
        gauge(
            "timers_paused_groups",
            "Groups led here whose timers are paused.",
            (long) groups.size() - firing.size()),
        gauge(
            "clock_error_seconds",
            "How far this node's clock is from the one that its groups agree on.",
            groups.stream().mapToLong(it -> Math.abs(it.clockErrorMillis())).max().orElse(0)
                / 1000),
        gauge(
            "clock_disputed_groups",
            "Groups led here whose members cannot agree on the time.",
            groups.stream().filter(TimerStatus::clocksDisagree).count()));
  }

  private static List<MetricSnapshot> destinations(List<PrimaryReport> primaries) {
    List<MetricSnapshot> metrics = new ArrayList<>();
    for (Column column : COLUMNS) {
      Map<String, Long> values = new HashMap<>();
      for (PrimaryReport primary : primaries) {
        // A group has two reports for one name while effects of an earlier kind are open.
        Map<String, Long> inGroup = new HashMap<>();
        for (DestinationReport report : primary.destinations()) {
          inGroup.merge(report.name(), column.of.applyAsLong(report), column.inGroup);
        }
        inGroup.forEach((name, value) -> values.merge(name, value, column.acrossGroups));
      }
      metrics.add(gauges("destination_" + column.name, column.help, "destination", values));
    }
    return metrics;
  }

  private static List<MetricSnapshot> messages(List<MessageCounts> groups) {
    Map<String, Long> states = new HashMap<>();
    for (MessageState state : MessageState.values()) {
      states.put(state.label(), groups.stream().mapToLong(it -> it.in(state)).sum());
    }
    return List.of(
        gauges(
            "messages", "Messages that the groups led here have sent and keep.", "state", states),
        gauge(
            "oldest_message_seconds",
            "The age of the oldest command with an open message.",
            groups.stream().mapToLong(MessageCounts::oldestSeconds).max().orElse(0)));
  }

  private MetricSnapshot events() {
    var metric =
        CounterSnapshot.builder()
            .name("semel_events")
            .help("What this node's primaries have done, by kind.");
    for (Counters.Event event : Counters.Event.values()) {
      metric.dataPoint(
          CounterDataPointSnapshot.builder()
              .labels(Labels.of("event", event.name().toLowerCase(Locale.ROOT)))
              .value((double) counters.get(event))
              .build());
    }
    return metric.build();
  }

  private static MetricSnapshot counter(String name, String help, long value) {
    return CounterSnapshot.builder()
        .name("semel_" + name)
        .help(help)
        .dataPoint(CounterDataPointSnapshot.builder().value((double) value).build())
        .build();
  }

  private static MetricSnapshot flag(String name, String help, boolean value) {
    return gauge(name, help, value ? 1 : 0);
  }

  static MetricSnapshot gauge(String name, String help, long value) {
    return gauge(name, help).dataPoint(point(Labels.EMPTY, value)).build();
  }

  static MetricSnapshot gauges(String name, String help, String label, Map<String, Long> values) {
    GaugeSnapshot.Builder metric = gauge(name, help);
    values.forEach((key, value) -> metric.dataPoint(point(Labels.of(label, key), value)));
    return metric.build();
  }

  private static GaugeSnapshot.Builder gauge(String name, String help) {
    return GaugeSnapshot.builder().name("semel_" + name).help(help);
  }

  private static GaugeDataPointSnapshot point(Labels labels, long value) {
    return GaugeDataPointSnapshot.builder().labels(labels).value((double) value).build();
  }
}
