package dev.semel.receiver;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.receiver.Answer.Page;
import dev.semel.receiver.Answer.Refusal;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.postgresql.ds.PGSimpleDataSource;

@Tag("external")
@Timeout(value = 3, unit = MINUTES)
class JdbcReceiverTest extends ReceiverContract {
  @RegisterExtension static final Postgres postgres = new Postgres();

  private final PGSimpleDataSource database = new PGSimpleDataSource();
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final List<Process> services = new ArrayList<>();
  private final HttpClient http = HttpClient.newHttpClient();
  private String url;
  private JdbcReceiver receiver;

  @BeforeEach
  void createDatabase() throws SQLException {
    url = postgres.newDatabase();
    database.setUrl(url);
    sql("SET synchronous_commit = on; CREATE TABLE charge (number serial, what text)");
    restart();
  }

  @AfterEach
  void stopServices() {
    threads.shutdownNow();
    services.forEach(Process::destroyForcibly);
  }

  @Override
  Answer answer(Call call, Supplier<Outcome> action) throws SQLException {
    return receiver.answer(call, transaction -> action.get());
  }

  @Override
  void restart() throws SQLException {
    receiver = JdbcReceiver.open(database);
  }

  @Override
  int randomSteps() {
    return 600;
  }

  @Test
  void theServicesWritesGoWithTheEffect() throws Exception {
    JdbcReceiver.Action halfDone =
        transaction -> {
          charge(transaction);
          throw new SQLException("broken");
        };
    assertThatThrownBy(() -> receiver.answer(effect(1, 1), halfDone)).hasMessage("broken");
    assertThat(charges()).isEmpty();

    receiver.answer(effect(1, 1), JdbcReceiverTest::charge);
    postgres.crash();
    postgres.start();
    assertThat(answer(effect(1, 1))).isEqualTo(new Answer.Duplicate(DONE));
    assertThat(charges()).hasSize(1);
  }

  @Test
  void aFenceWaitsForTheOldViewsTransactionAndThenListsIt() throws Exception {
    CompletableFuture<Void> acting = new CompletableFuture<>();
    CompletableFuture<Outcome> outcome = new CompletableFuture<>();
    Supplier<Outcome> slow =
        () -> {
          acting.complete(null);
          return outcome.join();
        };
    threads.submit(() -> answer(effect(1, 1), slow));
    acting.join();

    Future<Answer> page = threads.submit(() -> answer(new Call.Taken(SOURCE, 2, store(), 0, 9, 9)));
    while (!page.isDone() && sql("SELECT 'a', 'b' FROM pg_locks WHERE NOT granted").isEmpty()) {
      Thread.sleep(10);
    }
    outcome.complete(DONE);
    assertThat(page.get()).isEqualTo(new Page(List.of(new Page.Item(1, DONE)), 9));
  }

  @Test
  void aBlockedActionHoldsUpNoOtherCallForLong() throws Exception {
    CompletableFuture<Outcome> outcome = new CompletableFuture<>();
    Future<Answer> blocked = startAction(effect(1, 1), outcome);
    assertThat(answer(effect(1, 1))).isEqualTo(Refusal.IN_PROGRESS);
    assertThat(answer(new Call.Fence(SOURCE, 2))).isEqualTo(Refusal.UNAVAILABLE);
    assertThat(answer(effect(2, 1), () -> DONE)).isEqualTo(new Answer.Accepted(DONE));

    outcome.complete(DONE);
    assertThat(blocked.get()).isEqualTo(new Answer.Accepted(DONE));
    assertThat(answer(effect(1, 2))).isEqualTo(new Answer.Duplicate(DONE));
  }

  @Test
  void aLockedTableHoldsUpNoCallForLong() throws Exception {
    Call effect = effect(1, 1);
    try (Connection other = database.getConnection();
        Statement statement = other.createStatement()) {
      statement.execute("BEGIN; LOCK TABLE semel_effect");
      assertThat(answer(effect)).isEqualTo(Refusal.UNAVAILABLE);
    }
  }

  @Test
  void anEffectThatIsGivenUpWhileItsActionRunsStaysClosed() throws Exception {
    CompletableFuture<Outcome> outcome = new CompletableFuture<>();
    Future<Answer> late = startAction(effect(1, 1), outcome);
    answer(new Call.Closed(SOURCE, 1, store(), Ranges.of(1, 1), null, 1));
    assertThat(answer(effect(1, 1))).isEqualTo(Refusal.CLOSED);
    outcome.complete(DONE);
    late.get();
    assertThat(answer(effect(1, 1))).isEqualTo(Refusal.CLOSED);
    assertThat(answer(new Call.Taken(SOURCE, 1, store(), 0, 9, 9)))
        .isEqualTo(new Page(List.of(), 9));
  }

  @Test
  void aRenewalPassesARunningActionAndReachesEveryProcess() throws Exception {
    // A process's first call ends every lease, and so does each other process's next call.
    now();
    JdbcReceiver other = JdbcReceiver.open(database);
    other.answer(new Call.Fence(SOURCE, 1), transaction -> DONE);
    ClockTime ended = now();
    CompletableFuture<Outcome> outcome = new CompletableFuture<>();
    ClockTime soon = new ClockTime(ended.clock(), ended.millis() + 600_000);
    Future<Answer> running = startAction(leased(1, 1, soon), outcome);
    assertThat(answer(new Call.Fence(SOURCE, 1, inAnHour()))).isInstanceOf(Answer.Position.class);
    outcome.complete(DONE);
    running.get();

    answer(new Call.Fence(SOURCE, 2, inAnHour()));
    assertThat(other.answer(leased(2, 2, ended), transaction -> DONE))
        .isEqualTo(new Answer.Accepted(DONE));
  }

  @Test
  void aRestartOfTheServerEndsEveryLease() throws Exception {
    ClockTime lease = inAnHour();
    answer(new Call.Fence(SOURCE, 1, lease));
    postgres.crash();
    postgres.start();
    assertThat(answer(leased(1, 1, lease))).isEqualTo(Refusal.LEASE_EXPIRED);
  }

  @Test
  void tablesFromBeforeLeasesOpenWhole() throws Exception {
    String store = store();
    answer(effect(1, 2), () -> DONE);
    sql("DROP TABLE semel_lease");
    restart();
    assertThat(answer(new Call.Fence(SOURCE, 1))).isEqualTo(new Answer.StaleView(2));
    assertThat(answer(new Call.Fence(SOURCE, 2))).isEqualTo(new Answer.Position(store, 1));
    assertThat(answer(leased(1, 2, inAnHour()))).isEqualTo(new Answer.Duplicate(DONE));
  }

  @Test
  void tablesOfANewerFormatAreRefused() throws Exception {
    sql("UPDATE semel_store SET format = 2");
    assertThatThrownBy(this::restart).hasMessageContaining("format 2");
  }

  @Test
  void twoProcessesChargeOnceAlthoughOneIsKilled() throws Exception {
    int[] ports = {startService(), startService()};
    String store = store();
    Map<String, String> answered = new HashMap<>();
    int fromKilled = 0;
    int unanswered = 0;
    for (int wave = 0; wave < 10; wave++) {
      Map<Integer, List<CompletableFuture<HttpResponse<String>>>> races = new HashMap<>();
      for (int sequence = 16 * wave + 1; sequence <= 16 * wave + 16; sequence++) {
        races.put(
            sequence, List.of(post(ports[0], store, sequence), post(ports[1], store, sequence)));
      }
      if (wave == 5) {
        races.get(16 * wave + 1).get(0).join();
        services.get(0).destroyForcibly();
      }
      for (int sequence : races.keySet()) {
        HttpResponse<String> survivor = races.get(sequence).get(1).join();
        assertThat(survivor.statusCode()).isEqualTo(201);
        answered.put("order " + sequence, survivor.body());
        HttpResponse<String> other = races.get(sequence).get(0).exceptionally(e -> null).join();
        if (other == null) {
          unanswered++;
        } else {
          fromKilled++;
          assertThat(other.body()).isEqualTo(survivor.body());
        }
      }
    }
    assertThat(fromKilled).isGreaterThan(80);
    assertThat(unanswered).isGreaterThanOrEqualTo(64);
    assertThat(charges()).hasSize(160).containsExactlyInAnyOrderElementsOf(answered.entrySet());
  }

  /** Returns once the call's action is running. It ends when it is given its outcome. */
  private Future<Answer> startAction(Call call, CompletableFuture<Outcome> outcome) {
    CompletableFuture<Void> acting = new CompletableFuture<>();
    Supplier<Outcome> action =
        () -> {
          acting.complete(null);
          return outcome.join();
        };
    Future<Answer> result = threads.submit(() -> answer(call, action));
    acting.orTimeout(1, MINUTES).join();
    return result;
  }

  private int startService() throws IOException {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    String classPath = System.getProperty("java.class.path");
    Process service =
        new ProcessBuilder(java, "-cp", classPath, ChargingService.class.getName(), url)
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    services.add(service);
    return Integer.parseInt(service.inputReader(UTF_8).readLine());
  }

  private CompletableFuture<HttpResponse<String>> post(int port, String store, int sequence) {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/charges"))
            .version(HttpClient.Version.HTTP_1_1)
            .header("authorization", "Bearer " + ChargingService.TOKEN)
            .header("semel-effect", new EffectId(SOURCE, sequence).toString())
            .headers("semel-view", "1", "semel-store", store)
            .POST(HttpRequest.BodyPublishers.ofString("order " + sequence))
            .build();
    return http.sendAsync(request, HttpResponse.BodyHandlers.ofString());
  }

  private static Outcome charge(Connection transaction) throws SQLException {
    try (Statement statement = transaction.createStatement()) {
      statement.execute("INSERT INTO charge (what) VALUES ('order')");
    }
    return DONE;
  }

  private List<Map.Entry<String, String>> charges() throws SQLException {
    return sql("SELECT what, number FROM charge");
  }

  /** Runs a statement, and gives the first two columns of any rows. */
  private List<Map.Entry<String, String>> sql(String text) throws SQLException {
    List<Map.Entry<String, String>> pairs = new ArrayList<>();
    try (Connection connection = database.getConnection();
        Statement statement = connection.createStatement()) {
      if (statement.execute(text)) {
        for (ResultSet rows = statement.getResultSet(); rows.next(); ) {
          pairs.add(Map.entry(rows.getString(1), rows.getString(2)));
        }
      }
    }
    return pairs;
  }
}
