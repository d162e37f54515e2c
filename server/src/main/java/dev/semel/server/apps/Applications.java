package dev.semel.server.apps;

import dev.semel.api.Application;
import dev.semel.server.settings.BadSetting;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.ServiceConfigurationError;
import java.util.ServiceLoader;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** The applications that a node runs: those on its class path and those in jars. */
public final class Applications implements AutoCloseable {
  private final HandlerThreads threads = new HandlerThreads();
  private final Preloader preloader = new Preloader();
  private final Consumer<Thread> replaceThread;

  /**
   * Loads nothing yet.
   *
   * @param replaceThread has the loop of a thread that is stuck in a handler go on in a new one
   */
  public Applications(Consumer<Thread> replaceThread) {
    this.replaceThread = replaceThread;
  }

  /** The applications that {@code choice} gives for those on the class path. */
  public List<Application> builtIn(UnaryOperator<List<Application>> choice) {
    return find(Applications.class.getClassLoader(), choice);
  }

  /**
   * Loads a jar, which must never change, with a class loader of its own.
   *
   * @throws BadSetting if it has no application that can be constructed, or has {@link JarFindings}
   */
  public List<Application> load(String name, Path jar) {
    return load(name, jar, true);
  }

  /** The same for a report on a jar, which goes on past its {@link JarFindings}. */
  public List<Application> loadToInspect(String name, Path jar) {
    return load(name, jar, false);
  }

  /** The jar's own class of an application that was loaded here. */
  public static Class<?> classOf(Application loaded) {
    return ((GuardedApplication) loaded).type();
  }

  private List<Application> load(String name, Path jar, boolean isToRun) {
    try {
      JarLoader loader = new JarLoader(name, jar);
      List<String> findings = isToRun ? JarFindings.of(jar) : List.of();
      if (!findings.isEmpty()) {
        throw new IOException(String.join(". Also, ", findings));
      }
      List<Application> found = ContextLoader.with(loader, () -> find(loader, all -> all));
      if (found.isEmpty()) {
        throw new IOException("it has no META-INF/services/" + Application.class.getName());
      }
      return found;
    } catch (IOException | IllegalArgumentException | ServiceConfigurationError | LinkageError e) {
      String cause = e.getCause() == null ? "" : " (" + e.getCause() + ")";
      throw new BadSetting(name + " cannot be loaded: " + e.getMessage() + cause);
    }
  }

  public Preloader preloader() {
    return preloader;
  }

  /** Words the refusal of a setting that none of these applications has read. */
  public static String notASetting(String app, String setting, Set<String> apps) {
    return apps.contains(app)
        ? "settings." + app + "." + setting + " is not a setting of " + app
        : "settings." + app + " names no application; there are " + new TreeSet<>(apps);
  }

  @Override
  public void close() {
    threads.close();
  }

  private List<Application> find(ClassLoader loader, UnaryOperator<List<Application>> choice) {
    List<Application> listed =
        ServiceLoader.load(Application.class, loader).stream()
            .map(ServiceLoader.Provider::get)
            .toList();
    List<Application> all = new ArrayList<>();
    for (Application found : choice.apply(listed)) {
      all.add(
          new GuardedApplication(
              found, loader, handler -> new Guard(handler, loader, threads, replaceThread)));
    }
    return all;
  }
}
