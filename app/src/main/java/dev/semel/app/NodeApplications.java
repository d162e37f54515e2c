package dev.semel.app;

import static java.util.Objects.requireNonNull;

import dev.semel.api.Application;
import dev.semel.api.Settings;
import dev.semel.format.Deployment;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;

/**
 * The handlers that a node can run: the built-in ones, and those of one deployment's jars.
 * Thread-safe.
 */
public final class NodeApplications {
  /**
   * Handlers by their application's name.
   *
   * @param isCommitted false for the cluster file's jars, which only a group with none may take
   */
  public record Installed(Deployment deployment, boolean isCommitted, Map<String, Handlers> apps) {}

  private final Set<String> destinations;
  private final Map<String, Handlers> builtIn;
  private volatile Installed installed;
  private final AtomicReference<Deployment> newest = new AtomicReference<>(Deployment.NONE);

  public NodeApplications(
      List<Application> builtIn, Map<String, Settings> settings, Set<String> destinations) {
    this.destinations = destinations;
    this.builtIn = add(Map.of(), builtIn, settings, destinations);
    installed = new Installed(Deployment.NONE, false, this.builtIn);
  }

  /**
   * Runs each application's {@code register}, and returns its handlers beside the built-in ones.
   *
   * @throws IllegalArgumentException naming what is wrong with an application
   */
  public Map<String, Handlers> register(
      List<Application> applications, Map<String, Settings> settings) {
    return add(builtIn, applications, settings, destinations);
  }

  public Map<String, Handlers> builtIn() {
    return builtIn;
  }

  public Installed installed() {
    return installed;
  }

  /** Each group that this node leads switches to these handlers, unless it has later ones. */
  public void install(Installed next) {
    installed = next;
  }

  /** The latest deployment that this node knows to be committed. */
  public Deployment newest() {
    return requireNonNull(newest.get());
  }

  public void onCommitted(Deployment deployment) {
    newest.updateAndGet(known -> known.later(deployment));
  }

  /** Whether some group may name jars that this node has not loaded. */
  public boolean isBehind() {
    Deployment wanted = newest();
    Installed now = installed;
    return wanted.comesAfter(now.isCommitted ? now.deployment : Deployment.NONE)
        && !Deployment.same(wanted.jars(), now.deployment.jars());
  }

  private static Map<String, Handlers> add(
      Map<String, Handlers> base,
      List<Application> applications,
      Map<String, Settings> settings,
      Set<String> destinations) {
    Map<String, Handlers> all = new HashMap<>(base);
    for (Application application : applications) {
      String name = application.name();
      if (all.containsKey(name)) {
        throw new IllegalArgumentException("two applications are named " + name);
      }
      all.put(
          name,
          new Handlers(application, settings.getOrDefault(name, Settings.NONE), destinations));
    }
    return Collections.unmodifiableMap(all);
  }
}
