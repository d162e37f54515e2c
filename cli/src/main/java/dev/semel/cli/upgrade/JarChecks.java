package dev.semel.cli.upgrade;

import dev.semel.api.Application;
import dev.semel.api.Settings;
import dev.semel.app.Handlers;
import dev.semel.format.JarSettings;
import dev.semel.server.apps.Applications;
import dev.semel.server.apps.JarFindings;
import dev.semel.server.config.ApplicationSecrets;
import dev.semel.server.config.ClusterFile;
import dev.semel.server.deploy.SettingsFindings;
import dev.semel.server.destinations.DestinationSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Makes a deployment's checks of jars and settings, but goes on past each refusal. It runs every
 * application's {@code register}, and no handler.
 */
public final class JarChecks {
  /** The running version lacks {@code once}, so no jar can go straight from a chosen key to it. */
  public static final String BEFORE_ONCE =
      "Until the upgrade, guard that action with a record, run that for one key-lifetime, and then drop the key";

  private static final Duration LONGEST_REGISTER = Duration.ofSeconds(30);

  private final ClusterFile file;
  private final UpgradeReport report;
  private final Map<String, Handlers> apps = new TreeMap<>();
  private final ClassReview classes = new ClassReview();

  /** Null if the cluster has logged none, and so runs with the file's. */
  private final @Nullable JarSettings logged;

  public JarChecks(ClusterFile file, @Nullable JarSettings logged, UpgradeReport report) {
    this.file = file;
    this.logged = logged;
    this.report = report;
  }

  /** Checks all the jars that are to run together. Returns the applications that have workflows. */
  public List<String> run(List<Path> jars) throws InterruptedException {
    boolean allRegistered = true;
    try (Applications loader = new Applications(_ -> {})) {
      for (Path jar : jars) {
        allRegistered &= check(jar, loader);
      }
      report.review().addAll(classes.points(apps));
    }
    if (allRegistered) {
      report
          .mend()
          .addAll(
              logged == null
                  ? SettingsFindings.of(file, apps)
                  : SettingsFindings.unreadIn(logged, apps));
    } else {
      report.unchecked().add("the settings, since only a registered application names its own");
    }
    report.beyondReach().addAll(classes.limits());
    return apps.entrySet().stream()
        .filter(it -> FailedStages.canOccurIn(it.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Returns whether all its applications have registered. */
  private boolean check(Path jar, Applications loader) throws InterruptedException {
    String name = String.valueOf(jar.getFileName());
    try {
      JarFindings.of(jar).forEach(it -> report.mend().add(name + ": " + it + ". " + BEFORE_ONCE));
      List<Application> found = loader.loadToInspect(name, jar);
      boolean allRegistered = true;
      for (Application application : found) {
        allRegistered &= register(name, application);
      }
      // This runs enums' initialisers, which may depend on what register has done.
      classes.add(jar, found.stream().<Class<?>>map(Applications::classOf).toList());
      return allRegistered;
    } catch (IOException e) {
      report.mend().add(name + " cannot be read as a jar: " + e);
      return false;
    } catch (IllegalArgumentException e) {
      report.mend().add(concealed(e.getMessage()));
      return false;
    }
  }

  private boolean register(String jar, Application application) throws InterruptedException {
    Set<String> destinations =
        file.destinations().stream().map(DestinationSettings::name).collect(Collectors.toSet());
    FutureTask<Handlers> registering =
        new FutureTask<>(
            () -> Handlers.toInspect(application, settingsOf(application.name()), destinations));
    Thread.ofPlatform().daemon().name("register").start(registering);
    try {
      Handlers handlers = registering.get(LONGEST_REGISTER.toSeconds(), TimeUnit.SECONDS);
      handlers.inputFaults().forEach(it -> report.mend().add(jar + ": " + it));
      if (apps.put(application.name(), handlers) != null) {
        report.mend().add("two applications are named " + application.name());
      }
      return true;
    } catch (ExecutionException | TimeoutException e) {
      registering.cancel(true);
      report
          .unchecked()
          .add(
              "the inputs of %s, which did not start here (%s); mend that, or run this on a node's machine, with its secrets"
                  .formatted(
                      application.name(),
                      e.getCause() == null ? "it hangs" : concealed(e.getCause())));
      return false;
    }
  }

  private JarSettings written() {
    return logged == null ? file.writtenSettings() : logged;
  }

  /** What a jar's code says may quote a setting. */
  private String concealed(@Nullable Object said) {
    return ApplicationSecrets.conceal(String.valueOf(said), written(), file.folder());
  }

  /** An operator's machine may lack the secrets, and most applications only keep their text. */
  private Settings settingsOf(String application) {
    JarSettings written = written();
    try {
      return ApplicationSecrets.fill(written, application, file.folder());
    } catch (IllegalArgumentException unreadSecret) {
      return new Settings(written.of(application));
    }
  }
}
