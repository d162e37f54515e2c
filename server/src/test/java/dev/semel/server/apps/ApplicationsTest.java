package dev.semel.server.apps;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.api.Application;
import dev.semel.api.Refusal;
import dev.semel.api.Settings;
import dev.semel.engine.command.Handlers;
import dev.semel.server.apps.outbox.OutboxApplication;
import dev.semel.server.fixtures.Blocker;
import dev.semel.server.fixtures.Jars;
import dev.semel.server.fixtures.Spinner;
import dev.semel.server.settings.BadSetting;
import dev.semel.testkit.Sandbox;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ApplicationsTest {
  private static final String CALM = "{\"hang\":false}";

  @TempDir Path folder;
  private Applications applications;

  @AfterEach
  void close() {
    if (applications != null) {
      applications.close();
    }
  }

  @Test
  void aJarCanBeReplacedWhileItsCodeRuns() throws IOException {
    Application spinner = load(Spinner.class, "spinner");
    Files.writeString(folder.resolve("Spinner.jar"), "the next version, half copied");

    Sandbox semel = new Sandbox(spinner, Map.of("greeting", "hi"));

    assertThat(semel.command("key", "greet", CALM).as(String.class)).isEqualTo("hi");
    assertThatThrownBy(() -> semel.command("key", "greet", "{}")).isInstanceOf(Refusal.class);
  }

  @ParameterizedTest
  @CsvSource({"loop, false", "recurse, false", "greet, true"})
  void aHandlerThatSpinsIsStoppedAndBarredOnThatKey(String command, boolean inConstructor)
      throws IOException {
    Sandbox semel = new Sandbox(load(Spinner.class, "spinner"));
    String input = "{\"hang\":" + inConstructor + "}";

    assertThatThrownBy(() -> semel.command("key", command, input))
        .hasMessage("the command " + command + " of spinner ran for too long and was stopped");
    assertThat(Thread.interrupted()).as("the loop's thread is left as it was").isFalse();

    assertThatThrownBy(() -> semel.command("key", command, input)).hasMessageContaining("not run");
    assertThat(semel.command("other", "greet", CALM).as(String.class)).isEqualTo("hello");
  }

  @Test
  void aHandlerThatCannotBeStoppedIsLeftBehindAndChangesNothing() throws Exception {
    Sandbox semel = new Sandbox(load(Blocker.class, "blocker"));

    synchronized (Blocker.LOCK) {
      assertThatThrownBy(() -> semel.command("key", "write", "\"late\""))
          .hasMessageContaining("ran for too long");
      assertThat(semel.query("key", "read").as(String.class)).isEqualTo("none");
    }

    assertThat(semel.command("other", "write", "\"fine\"").as(String.class)).isEqualTo("fine");
    assertThat(semel.query("key", "read").as(String.class)).isEqualTo("none");
    assertThatThrownBy(() -> semel.command("other", "write", "5")).isInstanceOf(Refusal.class);
  }

  @Test
  void swallowingTheInterruptDoesNotSaveARun() throws IOException {
    Sandbox semel = new Sandbox(load(Blocker.class, "blocker"));
    assertThatThrownBy(() -> semel.command("key", "sleep", "\"\""))
        .hasMessageContaining("ran for too long");
  }

  @Test
  void onlyCodeThatCouldIgnoreAStopPaysForHelperThreads() throws IOException {
    assertThat(Unstoppable.findIn(new JarLoader(Jars.of(folder, Spinner.class)).ownClasses()))
        .isEmpty();
    assertThat(Unstoppable.findIn(new JarLoader(Jars.of(folder, Blocker.class)).ownClasses()))
        .hasValue(Blocker.class.getName() + " uses synchronized");
  }

  @Test
  void aMistakeNamesTheJarOrTheSetting() throws IOException {
    Path text = Files.writeString(folder.resolve("text.jar"), "not a jar");
    Path empty = folder.resolve("empty.jar");
    new JarOutputStream(Files.newOutputStream(empty), new Manifest()).close();
    Path spinner = Jars.of(folder, Spinner.class);

    assertRefused("absent.jar, which is not a file", folder.resolve("absent.jar"));
    assertRefused("text.jar, which cannot be loaded", text);
    assertRefused("has no META-INF/services/dev.semel.api.Application", empty);
    assertRefused("two applications are named spinner", spinner, spinner);
    assertThatThrownBy(() -> new Applications(List.of(), Map.of("outbux", Map.of())))
        .hasMessageContainingAll("settings.outbux names no application", "outbox");
    assertThatThrownBy(() -> new Sandbox(load(Spinner.class, "spinner"), Map.of("greting", "")))
        .hasMessage("settings.spinner.greting is not a setting of spinner");
  }

  @Test
  void besideAJarTheOutboxGetsOnlyTheDestinationsListedForIt() throws IOException {
    List<Path> jar = List.of(Jars.of(folder, Spinner.class));
    assertThat(outboxDestinations(List.of(), Map.of())).containsExactly("bank", "mail");
    assertThat(outboxDestinations(jar, Map.of())).isEmpty();
    assertThat(outboxDestinations(jar, Map.of("outcome-retention", "1d"))).isEmpty();
    assertThat(outboxDestinations(jar, Map.of("destinations", "mail"))).containsExactly("mail");
  }

  private static List<String> outboxDestinations(List<Path> jars, Map<String, String> settings) {
    try (Applications loaded =
        new Applications(jars, settings.isEmpty() ? Map.of() : Map.of("outbox", settings))) {
      Settings given = loaded.settings().getOrDefault("outbox", Settings.NONE);
      return new Handlers(new OutboxApplication(), given, Set.of("bank", "mail"))
          .command("transact")
          .destinations();
    }
  }

  private static void assertRefused(String why, Path... jars) {
    assertThatThrownBy(() -> new Applications(List.of(jars), Map.of()))
        .isInstanceOf(BadSetting.class)
        .hasMessageContaining(why);
  }

  private Application load(Class<? extends Application> type, String name) throws IOException {
    applications = new Applications(List.of(Jars.of(folder, type)), Map.of());
    return applications.all().stream().filter(it -> it.name().equals(name)).findAny().orElseThrow();
  }
}
