package dev.semel.server.deploy;

import dev.semel.app.Handlers;
import dev.semel.app.NodeApplications.Installed;
import dev.semel.app.NodeApplications.Standing;
import dev.semel.format.Deployment;
import dev.semel.format.Deployment.Jar;
import dev.semel.format.JarSettings;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Jars whose applications have been registered, and have read every one of these settings. */
public record LoadedJars(List<Jar> jars, JarSettings settings, Map<String, Handlers> apps) {
  /**
   * Loads jars with exactly these settings.
   *
   * @throws IllegalArgumentException saying why this node cannot run them
   */
  public static LoadedJars of(JarStore store, List<Jar> jars, JarSettings settings)
      throws IOException {
    SettingsFindings.refuse(SettingsFindings.excessIn(settings));
    return of(store, jars, settings, _ -> false);
  }

  /** The same, but leaves out the names that they do not read, if the rest {@code isKnownGood}. */
  static LoadedJars of(
      JarStore store, List<Jar> jars, JarSettings settings, Predicate<JarSettings> isKnownGood)
      throws IOException {
    Map<String, Handlers> apps = store.load(jars, settings);
    JarSettings read = settings.without(it -> !SettingsFindings.isRead(it, apps));
    if (!read.equals(settings) && isKnownGood.test(read)) {
      return of(store, jars, read, _ -> false);
    }
    SettingsFindings.refuse(SettingsFindings.unreadIn(settings, apps));
    return new LoadedJars(jars, settings, apps);
  }

  /** As what a cluster file names for the first deployment. */
  public Installed asFirst() {
    return new Installed(
        jars.isEmpty() ? Deployment.NONE : Deployment.NONE.next(jars, settings),
        Standing.LISTED,
        apps);
  }

  Installed as(Deployment committed) {
    return committed.hasSettings()
        ? new Installed(committed, Standing.COMMITTED, apps)
        : new Installed(committed.withSettings(settings), Standing.SETTINGS_LISTED, apps);
  }

  boolean meet(Deployment deployment) {
    return deployment.isMetBy(jars, settings);
  }
}
