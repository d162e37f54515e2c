package dev.semel.simulator.check;

import dev.semel.client.Keys;
import dev.semel.format.Deployment;
import dev.semel.format.JarSettings;
import dev.semel.format.entry.GroupMetadata;
import dev.semel.simulator.history.Checker;
import dev.semel.simulator.history.Decision;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.world.Rare;
import dev.semel.simulator.world.Violation;
import dev.semel.simulator.world.World;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A group commits only what the jar that its log names has decided, with the settings that its log
 * names, and never returns to an earlier deployment. It logs only settings that an operator gave or
 * the nodes agreed on. No two accepted deployments share a number, and every group comes to run the
 * last.
 */
public final class OneJar implements Checker {
  /** Stands for the jar of a handler that runs in a worker. */
  public static final String NO_JAR = "";

  /** The value that most cluster files give the first jar's setting. */
  public static final String LISTED = "listed";

  /** Begins a jar's name or a setting's value that only one node's cluster file has. */
  public static final String STRAY = "stray";

  private final World world;
  private final CommittedLogs logs;
  private final NavigableMap<Long, Deployment> accepted = new TreeMap<>();
  private final Map<Integer, Deployment> named = new HashMap<>();

  public OneJar(World world, CommittedLogs logs) {
    this.world = world;
    this.logs = logs;
  }

  /** What a decision says of the jar that made it. */
  public static String label(Deployment.Jar jar, String setting) {
    return jar.name() + " with " + setting;
  }

  @Override
  public void observe(Event event) {
    switch (event) {
      case Event.Committed(Decision decision) when !decision.jar().equals(NO_JAR) ->
          checkJar(decision);
      case Event.Learnt learnt -> checkOrder(learnt.group());
      case Event.Deployed(Deployment made) -> {
        if (!accepted.computeIfAbsent(made.number(), _ -> made).equals(made)) {
          throw new Violation("a deployment's number has one meaning", made.toString());
        }
      }
      default -> {}
    }
  }

  @Override
  public @Nullable String unfinished() {
    Deployment last = accepted.isEmpty() ? Deployment.NONE : accepted.lastEntry().getValue();
    boolean isDone =
        named.values().stream().map(Deployment::jars).distinct().count() == 1
            && named.values().stream()
                    .map(Deployment::settings)
                    .filter(Objects::nonNull)
                    .distinct()
                    .count()
                <= 1
            && named.values().stream().noneMatch(last::comesAfter);
    return isDone ? null : "groups run " + named + " after " + last;
  }

  /** The entry that has just committed may hold decisions from before and after its switch. */
  private void checkJar(Decision decision) {
    List<CommittedLogs.Point> log = logs.of(Keys.groupOf(decision.key(), logs.groups()));
    if (log.subList(log.size() - 2, log.size()).stream()
        .noneMatch(point -> allows(deploymentAt(point), decision.jar()))) {
      throw new Violation(
          "a group runs only the jar and the settings that its log names",
          decision + " is by " + decision.jar() + ", under " + deploymentAt(log.getLast()));
    }
  }

  /** Until settings are logged, they are those of the primary's cluster file. */
  private static boolean allows(Deployment deployment, String label) {
    JarSettings logged = deployment.settings();
    return deployment.jars().stream()
        .anyMatch(
            jar ->
                logged == null
                    ? label.equals(label(jar, LISTED)) || label.startsWith(label(jar, STRAY))
                    : label.equals(label(jar, logged.all().getFirst().value())));
  }

  private void checkSettings(Deployment now, Deployment before) {
    JarSettings logged = now.settings();
    Deployment made = accepted.getOrDefault(now.number(), Deployment.NONE);
    if (logged == null) {
      if (made.hasSettings() && now.number() > 1) {
        throw new Violation("a group logs a deployment with its settings", now.toString());
      }
    } else if (logged.all().stream().anyMatch(it -> it.value().startsWith(STRAY))) {
      throw new Violation("no group logs a setting that only one node's file has", now.toString());
    } else if (before.number() == now.number() && !before.hasSettings()) {
      world.reached(Rare.LISTED_SETTINGS_LOGGED);
    }
  }

  private void checkOrder(int group) {
    Deployment now = deploymentAt(logs.of(group).getLast());
    Deployment before = Objects.requireNonNullElse(named.put(group, now), Deployment.NONE);
    checkSettings(now, before);
    if (now.number() < before.number()) {
      throw new Violation(
          "a group never returns to an earlier deployment", now + " follows " + before);
    } else if (now.jars().stream().anyMatch(jar -> jar.name().startsWith(STRAY))) {
      throw new Violation("no group runs a jar that only one node's file names", now.toString());
    } else if (now.number() > Math.max(1, before.number())) {
      world.reached(Rare.JAR_SWITCHED);
    }
  }

  private static Deployment deploymentAt(CommittedLogs.Point point) {
    return Deployment.of(GroupMetadata.read(point.image()).fields());
  }
}
