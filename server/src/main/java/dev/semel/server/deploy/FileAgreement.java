package dev.semel.server.deploy;

import static java.util.Objects.requireNonNull;

import dev.semel.app.NodeApplications;
import dev.semel.app.NodeApplications.Installed;
import dev.semel.app.NodeApplications.Standing;
import dev.semel.format.Deployment;
import dev.semel.format.JarSettings;
import dev.semel.host.port.Loop;
import dev.semel.server.admin.MapKeeper;
import dev.semel.server.admin.OperatorClient;
import dev.semel.server.map.ClusterMap;
import dev.semel.server.map.NodeEntry;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds out when groups may log what a node's cluster file names. First jars and their settings
 * need most nodes, since what only a few have may be a mistake. The settings of jars that already
 * run need every node that is not dead, since the others would change theirs unasked. It runs on
 * the keeper's loop.
 */
final class FileAgreement {
  /** An upgrade may take days, during which each node asks one other this often. */
  private static final int PATIENT_TICKS = 10;

  private final NodeApplications applications;
  private final MapKeeper maps;
  private final OperatorClient calls;
  private final Loop loop;
  private final Consumer<Deployment> onCommitted;

  /** What is to be agreed on. */
  private Deployment subject = Deployment.NONE;

  private final Set<Integer> agreeing = new HashSet<>();
  private final Set<NodeEntry> polled = new HashSet<>();
  private long ticks;

  /** What keeps the settings from being logged, and will not end by itself. */
  private volatile @Nullable String obstacle;

  FileAgreement(
      NodeApplications applications,
      MapKeeper maps,
      OperatorClient calls,
      Loop loop,
      Consumer<Deployment> onCommitted) {
    this.applications = applications;
    this.maps = maps;
    this.calls = calls;
    this.loop = loop;
    this.onCommitted = onCommitted;
  }

  @Nullable String warning() {
    if (applications.awaitsAgreement()) {
      return "most nodes have not started with its jars and settings; if theirs differ, run `semel deploy`";
    }
    String why = awaitsSettings() ? obstacle : null;
    return why == null ? null : "its jars' settings are not logged yet, because " + why;
  }

  void tick() {
    if (applications.awaitsAgreement() || (awaitsSettings() && ++ticks % PATIENT_TICKS == 0)) {
      seek();
    }
  }

  private boolean awaitsSettings() {
    return applications.installed().standing() == Standing.SETTINGS_LISTED;
  }

  private void seek() {
    Installed own = applications.installed();
    if (!own.deployment().equals(subject)) {
      subject = own.deployment();
      agreeing.clear();
      obstacle = null;
    }
    ClusterMap map = maps.map();
    List<NodeEntry> others = maps.others().filter(it -> !agreeing.contains(it.id())).toList();
    if (applications.awaitsAgreement()) {
      long nodes = map == null ? maps.others().count() + 1 : map.nodes().size();
      if (agreeing.size() + 1 > nodes / 2) {
        applications.install(new Installed(subject, Standing.AGREED, own.apps()));
      } else {
        others.forEach(this::poll);
      }
    } else if (awaitsSettings() && map != null) {
      List<String> findings = SettingsFindings.unloggableIn(requireNonNull(subject.settings()));
      if (!findings.isEmpty()) {
        obstacle = String.join("; ", findings);
        return;
      }
      others.stream()
          .filter(it -> map.node(it.id()).isPresent() && !map.dead().contains(it.id()))
          .findFirst()
          .ifPresentOrElse(
              this::poll,
              () ->
                  applications.install(
                      new Installed(subject, Standing.SETTINGS_AGREED, own.apps())));
    }
  }

  private void poll(NodeEntry node) {
    if (polled.add(node)) {
      var _ =
          DeploymentCalls.newest(calls, node)
              .whenCompleteAsync((known, _) -> onPolled(node, known), loop);
    }
  }

  private void onPolled(NodeEntry node, DeploymentCalls.@Nullable Known theirs) {
    polled.remove(node);
    if (theirs == null) {
      return;
    }
    ClusterMap map = maps.map();
    if (map != null && theirs.cluster().equals(map.cluster())) {
      onCommitted.accept(theirs.deployment());
    }
    JarSettings given = theirs.given();
    if (given == null
        || !theirs.deployment().equals(applications.installed().committed())
        || !Deployment.same(theirs.loaded(), subject.jars())) {
      return;
    }
    List<String> differences = given.differencesFrom(requireNonNull(subject.settings()));
    if (differences.isEmpty()) {
      obstacle = null;
      agreeing.add(node.id());
      seek();
    } else {
      obstacle =
          "node %d runs with another %s; run `semel deploy --settings FILE`"
              .formatted(node.id(), String.join(", ", differences));
    }
  }
}
