package dev.semel.server.apps;

import dev.semel.api.Application;
import dev.semel.api.Settings;
import dev.semel.server.apps.bars.Bars;
import dev.semel.server.settings.BadSetting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.ServiceConfigurationError;
import java.util.ServiceLoader;
import java.util.TreeMap;
import java.util.function.Consumer;

/** The applications that a node runs: those on its class path and those in the given jars. */
public final class Applications implements AutoCloseable {
  private final Map<String, Application> byName = new TreeMap<>();
  private final Map<String, Settings> settings = new HashMap<>();
  private final HandlerThreads threads = new HandlerThreads();
  private final Bars bars;
  private final Consumer<Thread> replaceThread;

  /**
   * Finds the applications.
   *
   * @param settings the cluster file's {@code [settings.APPLICATION]} tables
   * @param replaceThread has the loop of a thread that is stuck in a handler go on in a new one
   * @throws BadSetting naming the jar or the setting at fault
   */
  public Applications(
      List<Path> jars,
      Map<String, Map<String, String>> settings,
      Bars bars,
      Consumer<Thread> replaceThread) {
    this.bars = bars;
    this.replaceThread = replaceThread;
    try {
      addAll(Applications.class.getClassLoader());
      jars.forEach(this::addJar);
      settings.forEach(this::addSettings);
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  public List<Application> all() {
    return List.copyOf(byName.values());
  }

  /** By application name. */
  public Map<String, Settings> settings() {
    return Map.copyOf(settings);
  }

  @Override
  public void close() {
    threads.close();
  }

  private void addJar(Path jar) {
    String which = "applications names " + jar + ", which ";
    if (!Files.isRegularFile(jar)) {
      throw new BadSetting(which + "is not a file");
    }
    try {
      JarLoader loader = new JarLoader(jar);
      if (ContextLoader.with(loader, () -> addAll(loader)) == 0) {
        throw new IOException("it has no META-INF/services/" + Application.class.getName());
      }
    } catch (IOException | IllegalArgumentException | ServiceConfigurationError | LinkageError e) {
      String cause = e.getCause() == null ? "" : " (" + e.getCause() + ")";
      throw new BadSetting(which + "cannot be loaded: " + e.getMessage() + cause);
    }
  }

  private int addAll(ClassLoader loader) {
    int before = byName.size();
    for (Application found : ServiceLoader.load(Application.class, loader)) {
      Application guarded =
          new GuardedApplication(
              found, loader, handler -> new Guard(handler, loader, threads, bars, replaceThread));
      if (byName.putIfAbsent(guarded.name(), guarded) != null) {
        throw new BadSetting("two applications are named " + guarded.name());
      }
    }
    return byName.size() - before;
  }

  private void addSettings(String application, Map<String, String> values) {
    if (!byName.containsKey(application)) {
      throw new BadSetting(
          "settings." + application + " names no application; there are " + byName.keySet());
    }
    settings.put(application, new Settings(values));
  }
}
