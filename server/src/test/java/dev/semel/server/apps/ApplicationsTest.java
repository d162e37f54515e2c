package dev.semel.server.apps;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.semel.api.Application;
import dev.semel.server.fixtures.Backtracker;
import dev.semel.server.fixtures.Blocker;
import dev.semel.server.fixtures.Jars;
import dev.semel.server.fixtures.Librarian;
import dev.semel.server.fixtures.Payees;
import dev.semel.server.fixtures.SlowStarter;
import dev.semel.server.fixtures.Spinner;
import dev.semel.server.fixtures.Thrower;
import dev.semel.testkit.Sandbox;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ApplicationsTest {
  private static final String CALM = "{\"hang\":false}";

  /** A handler is no more trusted for having returned this often. */
  private static final int GOOD_RUNS = 30;

  @TempDir Path folder;
  private final CompletableFuture<Thread> replaced = new CompletableFuture<>();
  private Applications applications;

  @AfterEach
  void close() {
    if (applications != null) {
      applications.close();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"Ada", "Bob"})
  void aJarCannotOverwriteTheFieldsOfANewerOne(String holder) throws IOException {
    Sandbox semel = new Sandbox(load(Payees.class, "payees"));
    String account = "{\"holder\":\"%s\",\"number\":2}".formatted(holder);

    assertThatThrownBy(() -> semel.command("key", "change", account))
        .hasStackTraceContaining("Payees$Account does not declare its field verified");
  }

  @ParameterizedTest
  @CsvSource({"loop, false", "recurse, false", "greet, true"})
  void aHandlerThatSpinsIsStopped(String command, boolean inConstructor) throws IOException {
    Sandbox semel = new Sandbox(load(Spinner.class, "spinner"));
    String input = "{\"hang\":" + inConstructor + "}";

    assertThatThrownBy(() -> semel.command("key", command, input))
        .hasMessage("the command " + command + " of spinner ran for too long and was stopped");
    assertThat(Thread.interrupted()).as("the loop's thread is left as it was").isFalse();

    assertThat(semel.command("other", "greet", CALM).as(String.class)).isEqualTo("hello");
    assertThat(replaced).isNotDone();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "matcher",
        "matches",
        "replaceAll",
        "replaceFirst",
        "split",
        "bound",
        "unbound",
        "static",
        "predicate",
        "pieces"
      })
  void aRegularExpressionGivesItsUsualResultAndCanBeStopped(String command) throws IOException {
    Sandbox semel = new Sandbox(load(Backtracker.class, "backtracker"));
    Sandbox unchanged = new Sandbox(new Backtracker());
    for (String text : List.of("\"\"", "\"12,\"", "\"x1,22,😀\"", "\"none\"")) {
      assertThat(semel.command("key", command, text).json())
          .isEqualTo(unchanged.command("key", command, text).json());
    }

    assertThatThrownBy(() -> semel.command("key", command, '"' + "a".repeat(60) + '"'))
        .hasMessageContaining("ran for too long");
    assertThat(replaced).as("it was stopped, not left behind").isNotDone();
  }

  @Test
  void aReadOfASocketIsStopped() throws IOException {
    Sandbox semel = blockerAfter("receive", GOOD_RUNS);
    try (ServerSocket silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      assertThatThrownBy(() -> semel.command("key", "receive", "\"" + silent.getLocalPort() + '"'))
          .hasMessageContaining("ran for too long");
      assertThat(replaced).isNotDone();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"write", "lock", "join", "initialize", "lock-records"})
  void aRunThatCannotBeStoppedIsLeftBehind(String command) throws IOException {
    Sandbox semel = blockerAfter(command, GOOD_RUNS);

    CompletableFuture<?> run;
    synchronized (Blocker.LOCK) {
      run = CompletableFuture.runAsync(() -> semel.command("key", command, "\"late\""));
      replaced.join();
    }

    assertThatThrownBy(run::join).hasMessageContaining("ran for too long");
    assertThat(semel.query("key", "read").as(String.class)).isEqualTo("none");
    assertThat(semel.command("other", "write", "\"fine\"").as(String.class)).isEqualTo("fine");
  }

  @Test
  void aReadOfAPoolsSocketIsStopped() throws IOException {
    Sandbox semel = blockerAfter("pooled", 0);
    try (ServerSocket silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      semel.command("key", "pooled", "\"" + silent.getLocalPort() + '"');
      for (int run = 0; run < GOOD_RUNS; run++) {
        semel.command("key", "pooled", "\"\"");
      }
      assertThatThrownBy(() -> semel.command("key", "pooled", "\"read\""))
          .hasMessageContaining("ran for too long");
      assertThat(replaced).isNotDone();
    }
  }

  @Test
  void aJarsCodeFindsItsOwnClassesByName() throws IOException {
    Sandbox semel = new Sandbox(load(Librarian.class, "librarian"));
    assertThat(semel.query("key", "loader").as(Boolean.class)).isTrue();
    assertThat(semel.command("key", "save", "{\"token\":\"t\"}").as(String.class))
        .isEqualTo("Card[token=t]");
  }

  @Test
  void anAnnotationThatANodeCannotObeyIsRefusedAsInTheTestKit() throws IOException {
    for (Application librarian : List.of(load(Librarian.class, "librarian"), new Librarian())) {
      assertThatThrownBy(() -> new Sandbox(librarian).command("key", "charge", "1999"))
          .hasMessageContaining("has @com.fasterxml.jackson.databind.annotation.JsonNaming");
    }
  }

  @Test
  void aRecordThatWasStoredWithSuchAnAnnotationIgnoredReadsAsItDid() throws IOException {
    for (Application librarian : List.of(load(Librarian.class, "librarian"), new Librarian())) {
      Sandbox semel = new Sandbox(librarian);
      assertThat(semel.command("key", "open", "{\"amountCents\":1999}").json()).isEqualTo("1999");
      assertThatThrownBy(() -> semel.command("key", "open", "{\"amount_cents\":1999}"))
          .hasMessageContaining("JsonNaming");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"computes", "sleeps"})
  void aRunThatIsStoppedInAnInitialiserDoesNotBreakThatClass(String which) throws IOException {
    Sandbox semel = new Sandbox(load(SlowStarter.class, "starter"));
    String input = '"' + which + '"';
    assertThatThrownBy(() -> semel.command("key", "use", input))
        .hasMessageContaining("ran for too long");
    assertThat(semel.command("other", "use", input).as(Integer.class)).isEqualTo(1);
  }

  @Test
  void aRunThatUsesItsRecordsOnAnotherThreadFailsWhereverItRuns() throws IOException {
    for (Sandbox semel : List.of(new Sandbox(new Blocker()), blockerAfter("delegate", 0))) {
      assertThatThrownBy(() -> semel.command("key", "delegate", "\"text\""))
          .hasMessageContaining("only on its own thread");
      assertThat(semel.query("key", "read").as(String.class)).isEqualTo("none");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      sound    | Faulty: no more tea
      sound    | Caused by: java.lang.ArithmeticException: the cause
      sound    | Thrower.fail(
      throws   | Faulty, whose message cannot be read
      recurses | Faulty, whose message cannot be read
      spins    | ran for too long
      huge     | xxx...
      cause    | its cause cannot be read
      endless  | no more tea
      deep     | IllegalStateException: deep
      """)
  void whatAnyKindOfHandlerThrowsCanBePrinted(String fault, String expected) throws IOException {
    Sandbox semel = new Sandbox(load(Thrower.class, "thrower"), "mail");
    semel.command(fault, "call", "0");
    for (ThrowingCallable run :
        List.<ThrowingCallable>of(
            () -> semel.command(fault, "throw", "0"),
            () -> semel.query(fault, "throw"),
            () -> semel.call("mail", "/").refuse(400))) {
      StringWriter text = new StringWriter();
      catchThrowable(run).printStackTrace(new PrintWriter(text));
      assertThat(text.toString()).contains(expected).hasSizeLessThan(100_000);
    }
    assertThat(replaced).isNotDone();
  }

  @Test
  void aHandlerMayWaitForAVirtualThreadAndLeaveItselfInterrupted() throws IOException {
    Sandbox semel = new Sandbox(load(Blocker.class, "blocker"));
    for (int run = 0; run < 1_000; run++) {
      assertThat(semel.command("key", "fork", "\"hi\"").as(String.class)).isEqualTo("hi!");
    }
  }

  @Test
  void swallowingTheInterruptDoesNotSaveARun() throws IOException {
    Sandbox semel = new Sandbox(load(Blocker.class, "blocker"));
    assertThatThrownBy(() -> semel.command("key", "sleep", "\"\""))
        .hasMessageContaining("ran for too long");
  }

  private Sandbox blockerAfter(String command, int runs) throws IOException {
    Sandbox semel = new Sandbox(load(Blocker.class, "blocker"), "mail");
    for (int run = 0; run < runs; run++) {
      semel.command("earlier", command, "\"\"");
    }
    return semel;
  }

  private Application load(Class<? extends Application> type, String name) throws IOException {
    close();
    applications = new Applications(replaced::complete);
    return applications
        .load(name, Jars.of(Files.createTempDirectory(folder, name), type))
        .getFirst();
  }
}
