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
  /** How far a node's jars have come. */
  public enum Standing {
    /** Its cluster file names them. */
    LISTED,
    /** Most nodes' files name them, so a group whose log names no jars may take them. */
    AGREED,
    COMMITTED
  }

  /** A deployment's handlers, by their application's name. */
  public record Installed(Deployment deployment, Standing standing, Map<String, Handlers> apps) {
    /** The deployment if it is committed, and otherwise {@link Deployment#NONE}. */
    public Deployment committed() {
      return standing == Standing.COMMITTED ? deployment : Deployment.NONE;
    }

    /** Whether a group whose log names this deployment must switch to these handlers. */
    public boolean replaces(Deployment named) {
      return standing == Standing.AGREED ? named.number() == 0 : committed().comesAfter(named);
    }
  }

  private final Set<String> destinations;
  private final Map<String, Handlers> builtIn;
  private volatile Installed installed;
  private final AtomicReference<Deployment> newest = new AtomicReference<>(Deployment.NONE);

  public NodeApplications(
      List<Application> builtIn, Map<String, Settings> settings, Set<String> destinations) {
    this.destinations = destinations;
    this.builtIn = add(Map.of(), builtIn, settings, destinations);
    installed = new Installed(Deployment.NONE, Standing.LISTED, this.builtIn);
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

  /** Whether nothing is deployed, and too few nodes are known to have this node's first jars. */
  public boolean awaitsAgreement() {
    Installed now = installed;
    return now.standing == Standing.LISTED && now.deployment.number() > newest().number();
  }

  /** Whether some group may name jars that this node has not loaded. */
  public boolean isBehind() {
    Deployment wanted = newest();
    Installed now = installed;
    return awaitsAgreement()
        || (wanted.comesAfter(now.committed())
            && !Deployment.same(wanted.jars(), now.deployment.jars()));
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
