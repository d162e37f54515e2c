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
  /** How far a node's jars and their settings have come. */
  public enum Standing {
    /** The node could not load what its cluster file names, and has loaded nothing since. */
    REFUSED,
    /** Its cluster file names them. */
    LISTED,
    /** Most nodes' files name them, so a group whose log names no jars may take them. */
    AGREED,
    /** The jars are committed without settings, so those are the cluster file's. */
    SETTINGS_LISTED,
    /** The nodes have agreed on those settings, so a group may log them. */
    SETTINGS_AGREED,
    COMMITTED
  }

  /**
   * A deployment's handlers, by their application's name.
   *
   * @param deployment with the settings that the handlers were given, even if none are logged
   */
  public record Installed(Deployment deployment, Standing standing, Map<String, Handlers> apps) {
    /** As much of the deployment as is committed, which may be {@link Deployment#NONE}. */
    public Deployment committed() {
      return switch (standing) {
        case REFUSED, LISTED, AGREED -> Deployment.NONE;
        case SETTINGS_LISTED, SETTINGS_AGREED -> deployment.withoutSettings();
        case COMMITTED -> deployment;
      };
    }

    /** Whether a group whose log names this deployment may run these handlers. */
    public boolean runs(Deployment named) {
      return standing != Standing.REFUSED
          && named.isMetBy(deployment.jars(), deployment.settings());
    }

    /** What a group's log must name next, which is most often what it names now. */
    public Deployment successorOf(Deployment named) {
      Deployment own = committed();
      Deployment next = named.later(own);
      if (next.hasSettings()) {
        return next;
      }
      return switch (standing) {
        case AGREED -> next.number() == 0 ? deployment : next;
        case SETTINGS_AGREED -> next.equals(own) ? deployment : next;
        case REFUSED, LISTED, SETTINGS_LISTED, COMMITTED -> next;
      };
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

  /**
   * What a group may run while the node lacks its jars. A refused cluster file may have misspelt
   * the outbox's table, and the outbox would then refuse its clients' calls for good.
   */
  public Map<String, Handlers> withoutJars() {
    Map<String, Handlers> apps = new HashMap<>(builtIn);
    if (installed.standing == Standing.REFUSED && newest().number() == 0) {
      apps.remove(Handlers.OUTBOX);
    }
    return apps;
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

  /** Whether some group may name jars or settings that this node has not loaded. */
  public boolean isBehind() {
    Deployment wanted = newest();
    Installed now = installed;
    return now.standing == Standing.REFUSED
        || awaitsAgreement()
        || (!now.runs(wanted) && wanted.comesAfter(now.committed()));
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
