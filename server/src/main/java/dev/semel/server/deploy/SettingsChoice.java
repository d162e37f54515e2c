package dev.semel.server.deploy;

import static java.util.Objects.requireNonNull;

import dev.semel.format.Deployment;
import dev.semel.format.JarSettings;
import dev.semel.server.settings.BadSetting;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Decides which settings a deployment gets, once the nodes have checked it. */
record SettingsChoice(
    Deployment current, List<DeploymentCalls.Checked> checks, Consumer<String> progress) {
  /** Those that the operator has named, apart from the built-in applications'. */
  JarSettings given(JarSettings named) {
    JarSettings given = requireNonNull(checks.getFirst().given());
    for (String app : named.without(given::has).applications().keySet()) {
      progress.accept(
          "settings.%s is not deployed: a node reads it from its cluster file when it starts."
              .formatted(app));
    }
    return given;
  }

  /**
   * The logged ones, or else the nodes' cluster files'. An operator who has edited those files
   * expects the change to count, so that is refused. A file that still has the first settings has
   * not been edited.
   */
  JarSettings present() {
    List<JarSettings> listed =
        checks.stream().flatMap(it -> Stream.ofNullable(it.listed())).distinct().toList();
    JarSettings logged = current.settings();
    if (logged == null) {
      if (listed.size() > 1) {
        refuse(
            "the nodes' cluster files differ in %s; make them agree, or add --settings FILE",
            listed.getFirst(), listed.getLast());
      }
      return listed.isEmpty() ? JarSettings.NONE : listed.getFirst();
    }
    for (JarSettings file : listed) {
      if (file.equals(JarSettings.NONE) || file.equals(logged)) {
        continue;
      } else if (!file.digest().equals(current.firstSettings())) {
        refuse(
            "a node's cluster file differs from the deployed settings in %s. To deploy a file's settings, add --settings FILE. To keep the deployed ones, take the jars' tables out of the cluster files",
            file, logged);
      }
      progress.accept(
          "Keeping the deployed settings, which differ from the cluster file's in %s."
              .formatted(String.join(", ", file.differencesFrom(logged))));
    }
    return logged;
  }

  private static void refuse(String why, JarSettings some, JarSettings others) {
    refuse(List.of(why.formatted(String.join(", ", some.differencesFrom(others)))));
  }

  /** Ends the deployment if there are any findings. */
  static void refuse(List<String> findings) {
    if (!findings.isEmpty()) {
      throw new BadSetting("nothing was deployed, because " + String.join("; ", findings));
    }
  }
}
