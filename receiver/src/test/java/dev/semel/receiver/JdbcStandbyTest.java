package dev.semel.receiver;

import static dev.semel.receiver.ReceiverContract.DONE;
import static dev.semel.receiver.ReceiverContract.SOURCE;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.postgresql.ds.PGSimpleDataSource;

/** The receiver on a database whose synchronous standby is away. */
@Tag("external")
@Timeout(value = 3, unit = MINUTES)
class JdbcStandbyTest {
  private static final String WAITING = "FROM pg_stat_activity WHERE wait_event = 'SyncRep'";

  @RegisterExtension static final Postgres postgres = new Postgres();

  private final PGSimpleDataSource database = new PGSimpleDataSource();
  private final ExecutorService threads = Executors.newCachedThreadPool();

  @AfterEach
  void stopThreads() {
    threads.shutdownNow();
  }

  @Test
  void nothingIsReportedThatTheStandbyLacks() throws Exception {
    database.setUrl(postgres.newDatabase() + "&options=-c%20client_min_messages=error");
    JdbcReceiver receiver = JdbcReceiver.open(database);
    Call fence = new Call.Fence(SOURCE, 0);
    String store = ((Answer.Position) receiver.answer(fence, transaction -> DONE)).store();
    Call effect = new Call.Effect(new EffectId(SOURCE, 1), 0, store, 0);
    finds("ALTER SYSTEM SET synchronous_standby_names = 'away'");
    postgres.crash();
    postgres.start();

    // A commit whose wait is cut short stays visible, and its statement succeeds with a warning.
    Future<Answer> first = answerOnceTheStandbyIsBack(receiver, effect);
    cancelEveryWait(first);
    assertThatThrownBy(first::get).hasCauseInstanceOf(SQLException.class);
    assertThat(finds("SELECT FROM semel_effect")).isTrue();

    for (Call call : List.of(fence, new Call.Taken(SOURCE, 0, store, 0, 9, 9))) {
      Future<Answer> control = answerOnceTheStandbyIsBack(receiver, call);
      cancelEveryWait(control);
      assertThatThrownBy(control::get).hasCauseInstanceOf(SQLException.class);
    }
    Future<Answer> repeat = answerOnceTheStandbyIsBack(receiver, effect);
    finds("ALTER SYSTEM RESET synchronous_standby_names");
    finds("SELECT pg_reload_conf()");
    assertThat(repeat.get()).isEqualTo(new Answer.Duplicate(DONE));
  }

  private Future<Answer> answerOnceTheStandbyIsBack(JdbcReceiver receiver, Call call)
      throws Exception {
    Future<Answer> answer = threads.submit(() -> receiver.answer(call, transaction -> DONE));
    while (!answer.isDone() && !finds("SELECT " + WAITING)) {
      Thread.sleep(10);
    }
    assertThat(answer).as("the answer to %s", call).isNotDone();
    return answer;
  }

  private void cancelEveryWait(Future<Answer> answer) throws Exception {
    while (!answer.isDone()) {
      finds("SELECT pg_cancel_backend(pid) " + WAITING);
      Thread.sleep(100);
    }
  }

  /** Runs a statement, and says whether it gave a row. */
  private boolean finds(String sql) throws SQLException {
    try (Connection connection = database.getConnection();
        Statement statement = connection.createStatement()) {
      return statement.execute(sql) && statement.getResultSet().next();
    }
  }
}
