package dev.semel.cli.check;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.cli.check.FlawedReceiver.Flaw;
import dev.semel.http.HttpResponse;
import dev.semel.http.Transport;
import dev.semel.http.server.HttpHandler;
import dev.semel.http.server.HttpServer;
import dev.semel.http.server.ServerOptions;
import io.netty.channel.EventLoopGroup;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class CheckReceiverTest {
  private final EventLoopGroup loops = Transport.loops("receiver", 1);
  private final InputStream realInput = System.in;
  private final StringWriter output = new StringWriter();

  @TempDir Path folder;

  @AfterEach
  void stop() {
    System.setIn(realInput);
    loops.shutdownGracefully(0, 0, MILLISECONDS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"1.1", "2"})
  void theLibraryPasses(String http) throws IOException {
    assertThat(check(List.of(receiver(Flaw.NONE, 5)), "--http", http, "--restart")).isZero();
    assertThat(output.toString().lines().filter(line -> line.startsWith("PASSED"))).hasSize(23);
  }

  /** The flaws that only a race shows get actions that last long enough to be raced. */
  @ParameterizedTest
  @CsvSource({
    "ACTS_ON_EVERY_CALL,                 1, an effect is accepted once",
    "LOSES_OUTCOMES,                     1, an effect is accepted once",
    "DOES_NOT_ECHO,                      1, an effect is accepted once",
    "ACTS_AGAIN_WHILE_IN_PROGRESS,      50, racing repeats are accepted once",
    "IGNORES_THE_BODY,                   1, a repeat with another body is refused",
    "DEDUPLICATES_BY_HIGHEST_SEQUENCE,   1, effects are told apart by their whole ID",
    "IGNORES_THE_DESTINATION,            1, effects are told apart by their whole ID",
    "KEEPS_VIEWS_AS_DOUBLES,             1, an old view is rejected",
    "ONLY_FENCES_RAISE_THE_FENCE,        1, every call raises the fence",
    "FENCES_EACH_DESTINATION_ALONE,      1, a fence covers exactly one group",
    "IGNORES_THE_STORE,                  1, a call for another store is rejected",
    "CALLS_A_FULL_PAGE_COMPLETE,         1, taken lists effects in pages",
    "DOES_NOT_LIST_EFFECTS_IN_PROGRESS, 50, no call slips past a fence",
    "CLOSES_THE_GAPS_TOO,                1, closed effects stay refused",
    "ACTS_ON_CLOSED_EFFECTS,             1, closed effects stay refused",
    "ADMITS_ANYBODY,                     1, a sender must show the token",
    "ADMITS_ANY_BATCH,                   1, each call of a batch counts as if it came alone",
    "DROPS_LEASES_IN_BATCHES,            1, each call of a batch counts as if it came alone",
    "KEEPS_NOTHING,                      1, nothing is forgotten in a restart",
    "SHOWS_NO_CLOCK_ON_CLOSED,           1, the clock counts milliseconds",
    "COUNTS_SECONDS,                     1, the clock counts milliseconds",
    "COUNTS_MICROSECONDS,                1, the clock counts milliseconds",
    "RESTARTS_ITS_CLOCK_UNDER_ONE_IDENTITY, 1, nothing is forgotten in a restart",
    "IGNORES_LEASES,                     1, an effect is taken only within a lease",
    "IGNORES_THE_LEASES_CLOCK,           1, an effect is taken only within a lease",
    "JUDGES_LEASES_BY_ITS_LAST_REPLY,    1, an effect is taken only within a lease",
    "REQUIRES_A_LEASE,                   1, an effect is taken only within a lease",
    "FORGETS_RENEWALS,                   1, a lease is renewed by a control call",
    "RENEWS_ACROSS_CLOCKS,               1, a renewal covers no lease of another clock",
    "KEEPS_ONE_LEASE_FOR_ALL,            1, a lease covers one view of one group",
    "IGNORES_ACKNOWLEDGED,               1, an effect call finds a restore",
    "EXPECTS_MORE_THAN_ACKNOWLEDGED,     1, an effect call finds a restore",
    "ACTS_BEFORE_IT_IS_COUNTED,          1, a reservation acts only once it is counted",
    "NEVER_SEES_THE_COUNT_RISE,          1, a reservation acts only once it is counted",
    "IGNORES_ACCEPTED_ABOVE,             1, closed finds a restore",
    "EXPECTS_EVERY_CLOSED_EFFECT,        1, an effect can be given up"
  })
  void aFlawIsFound(Flaw flaw, int actionMillis, String check) throws IOException {
    assertThat(check(List.of(receiver(flaw, actionMillis)), "--restart")).isOne();
    assertThat(output.toString()).contains("FAILED  " + check + ": ");
  }

  @Test
  void aReceiverThatGivesIdsBackPasses() throws IOException {
    int exit = check(List.of(receiver(Flaw.RELEASES_EACH_FIRST_TRY, 50)));
    assertThat(exit).as(output.toString()).isZero();
  }

  @Test
  void aReceiverOfTheFirstReleaseFailsAndIsToldWhatItLacks() throws IOException {
    assertThat(check(List.of(receiver(Flaw.FOLLOWS_THE_FIRST_RELEASE, 1)), "--restart")).isOne();
    assertThat(output.toString().lines().filter(line -> line.startsWith("PASSED"))).hasSize(13);
    assertThat(output.toString()).contains("FAILED  leases and restore checks: ", "no semel-clock");
  }

  @Test
  void aProcessWithoutAClockFailsBesideOneThatShowsIt() throws IOException {
    FlawedReceiver upgraded = receiver(Flaw.NONE, 1);
    HttpHandler older = receiver(Flaw.FOLLOWS_THE_FIRST_RELEASE, 1);
    assertThat(check(List.of(upgraded, older))).isOne();
    assertThat(output.toString()).contains("FAILED  the clock counts milliseconds: ");
  }

  @Test
  void twoProcessesThatShareNoStoreFail() throws IOException {
    assertThat(check(List.of(receiver(Flaw.NONE, 1), receiver(Flaw.NONE, 1)))).isOne();
    assertThat(output.toString()).contains("FAILED  an effect is accepted once: ");
  }

  @Test
  void aServiceThatKnowsNothingOfTheProtocolFailsAtOnce() throws IOException {
    HttpHandler agreeable = (_, responder) -> responder.respond(HttpResponse.text(200, "ok"));
    assertThat(check(List.of(agreeable), "--json")).isOne();
    assertThat(output.toString())
        .startsWith("{\"passed\":false")
        .contains("should get ok, but got HTTP 200 with no semel-result");
  }

  /** Reading the Enter key is what restarts it. */
  @SuppressWarnings("InputStreamSlowMultibyteRead")
  private FlawedReceiver receiver(Flaw flaw, int actionMillis) {
    FlawedReceiver receiver = new FlawedReceiver(flaw);
    loops.scheduleWithFixedDelay(receiver::finishActions, 0, actionMillis, MILLISECONDS);
    System.setIn(
        new ByteArrayInputStream(new byte[] {'\n'}) {
          @Override
          public synchronized int read() {
            receiver.restart();
            return super.read();
          }
        });
    return receiver;
  }

  private int check(List<HttpHandler> processes, String... options) throws IOException {
    Path token = Files.writeString(folder.resolve("token"), FlawedReceiver.TOKEN + "\n");
    List<String> arguments = new ArrayList<>(List.of("--token-file", token.toString()));
    arguments.addAll(List.of(options));
    InetSocketAddress anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    for (HttpHandler process : processes) {
      HttpServer server = HttpServer.start(loops, anyPort, new ServerOptions(), process);
      arguments.add("http://127.0.0.1:" + server.address().getPort() + "/base/");
    }
    return new CommandLine(new CheckReceiverCommand())
        .setOut(new PrintWriter(output))
        .execute(arguments.toArray(String[]::new));
  }
}
