package dev.semel.receiver;

import static dev.semel.receiver.Postgres.sql;
import static dev.semel.receiver.ReceiverContract.DONE;
import static dev.semel.receiver.ReceiverContract.SOURCE;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.net.URL;
import java.net.URLClassLoader;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import javax.sql.DataSource;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.core.BaseConnection;

/** The receiver on a pool of one connection, which the pool hands on without resetting it. */
@Tag("external")
@Timeout(value = 3, unit = MINUTES)
class JdbcPoolTest {
  private static final String SETTINGS =
      """
      SELECT concat_ws(' ', current_setting('transaction_isolation'),
        current_setting('lock_timeout'), current_setting('synchronous_commit'))
      """;

  @RegisterExtension static final Postgres postgres = new Postgres();

  private String url;
  private Connection real;
  private boolean rollbackFails;

  @AfterEach
  void disconnect() throws SQLException {
    real.close();
  }

  @ParameterizedTest
  @CsvSource({
    "true,never",
    "false,never",
    "true,conservative",
    "true,always",
    "true,always&cleanupSavepoints=true"
  })
  void everyPathLeavesTheConnectionAsItWas(boolean autoCommit, String autosave) throws Exception {
    DataSource pool = pool("&autosave=" + autosave);
    sql(real, "SET default_transaction_isolation = serializable; SET lock_timeout = '7min'");
    real.setAutoCommit(autoCommit);
    String found = state();
    assertThat(found).isEqualTo(autoCommit + " IDLE serializable 7min off 5");

    JdbcReceiver receiver = JdbcReceiver.open(pool);
    assertThat(state()).isEqualTo(found);
    String store = store(receiver);
    Call[] calls = {
      effect(1, 2, store),
      effect(1, 2, store),
      effect(2, 1, store),
      effect(2, 2, "another"),
      new Call.Effect(new EffectId(SOURCE, 2), 2, store, 0, new ClockTime("another", 1), 0),
      new Call.Taken(SOURCE, 2, store, 0, 9, 9),
      new Call.Closed(SOURCE, 3, store, Ranges.of(1, 1))
    };
    for (Call call : calls) {
      receiver.answer(call, JdbcPoolTest::charge);
      assertThat(state()).as("after %s", call).isEqualTo(found);
    }
    for (Throwable failure : new Throwable[] {new SQLException(), new Error(), new IOException()}) {
      assertThatThrownBy(() -> receiver.answer(effect(2, 3, store), chargeAndThrow(failure)))
          .isSameAs(failure);
      assertThat(state()).as("after %s", failure).isEqualTo(found);
    }
    assertThat(committedCharges()).isEqualTo("1");
  }

  @Test
  void anActionRunsAtReadCommittedWithTheServicesOwnLockTimeout() throws Exception {
    JdbcReceiver receiver = JdbcReceiver.open(pool(""));
    sql(real, "SET default_transaction_isolation = serializable; SET lock_timeout = '7min'");
    assertThat(
            receiver.answer(
                effect(1, 2, store(receiver)), tx -> Outcome.of(200, sql(tx, SETTINGS))))
        .isEqualTo(new Answer.Accepted(Outcome.of(200, "read committed 7min on")));
  }

  @Test
  void aTransactionThatIsAlreadyOpenIsNeitherCommittedNorRolledBack() throws Exception {
    JdbcReceiver receiver = JdbcReceiver.open(pool(""));
    real.setAutoCommit(false);
    charge(real);
    assertThatThrownBy(() -> store(receiver)).hasMessageContaining("already in a transaction");
    assertThat(committedCharges()).isEqualTo("0");
    real.commit();
    assertThat(committedCharges()).isEqualTo("1");
  }

  @Test
  void aConnectionThatCannotRollBackIsDestroyedAndCommitsNothing() throws Exception {
    JdbcReceiver receiver = JdbcReceiver.open(pool(""));
    Call call = effect(1, 1, store(receiver));
    JdbcReceiver.Action action =
        transaction -> {
          charge(transaction);
          rollbackFails = true;
          throw new SQLException("broken");
        };
    assertThatThrownBy(() -> receiver.answer(call, action)).hasMessage("broken");
    assertThat(real.isClosed()).isTrue();
    assertThat(committedCharges()).isEqualTo("0");
  }

  /** PgBouncer may give each transaction another session, where a name means another statement. */
  @Test
  void noStatementIsKnownToTheSessionByAName() throws Exception {
    JdbcReceiver receiver = JdbcReceiver.open(pool(""));
    String store = store(receiver);
    for (int call = 0; call < 20; call++) {
      receiver.answer(
          effect(1 + call / 2, 1, store),
          transaction -> {
            try (PreparedStatement insert =
                transaction.prepareStatement("INSERT INTO charge VALUES ('order')")) {
              insert.executeUpdate();
            }
            return DONE;
          });
    }
    assertThat(sql(real, "SELECT string_agg(statement, '; ') FROM pg_prepared_statements"))
        .isNull();
    assertThat(committedCharges()).isEqualTo("10");
  }

  @Test
  void aTriggersWarningAtTheCommitFailsNoCall() throws Exception {
    JdbcReceiver receiver = JdbcReceiver.open(pool(""));
    sql(
        real,
        """
        CREATE FUNCTION warn() RETURNS trigger LANGUAGE plpgsql
          AS $$ BEGIN RAISE WARNING 'low stock'; RETURN NULL; END $$;
        CREATE CONSTRAINT TRIGGER warn AFTER INSERT ON charge INITIALLY DEFERRED
          FOR EACH ROW EXECUTE FUNCTION warn()
        """);

    assertThat(receiver.answer(effect(1, 1, store(receiver)), JdbcPoolTest::charge))
        .isEqualTo(new Answer.Accepted(DONE));
  }

  @Test
  void theNameThatTheServicesOwnCommitGotIsNotUsed() throws Exception {
    JdbcReceiver receiver = JdbcReceiver.open(pool(""));
    real.setAutoCommit(false);
    charge(real);
    real.commit();
    real.setAutoCommit(true);
    String name = sql(real, "SELECT name FROM pg_prepared_statements WHERE statement = 'COMMIT'");
    sql(real, "DO $$ BEGIN EXECUTE 'DEALLOCATE \"%s\"'; END $$".formatted(name));
    sql(real, "PREPARE \"%s\" AS SELECT".formatted(name));

    receiver.answer(effect(1, 1, store(receiver)), JdbcPoolTest::charge);

    assertThat(committedCharges()).isEqualTo("2");
  }

  /** An application server keeps the driver in a module that the service need not see. */
  @Test
  void theLibraryNeedNotSeeTheDriversClasses() throws Exception {
    DataSource pool = pool("");
    URL[] library = {JdbcReceiver.class.getProtectionDomain().getCodeSource().getLocation()};
    try (URLClassLoader service =
        new URLClassLoader(library, ClassLoader.getPlatformClassLoader())) {
      service
          .loadClass(JdbcReceiver.class.getName())
          .getMethod("open", DataSource.class)
          .invoke(null, pool);
    }

    assertThat(sql(real, "SELECT count(*) FROM semel_store")).isEqualTo("1");
    assertThat(state()).endsWith(" 5");
  }

  private DataSource pool(String options) throws SQLException {
    url = postgres.newDatabase();
    real = DriverManager.getConnection(url + options);
    sql(real, "CREATE TABLE charge (what text)");
    Connection lent =
        proxy(
            Connection.class,
            (proxy, method, arguments) -> {
              if (rollbackFails && method.getName().matches("rollback|createStatement")) {
                throw new SQLException("cannot roll back");
              }
              try {
                return method.getName().equals("close") ? null : method.invoke(real, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });
    return proxy(DataSource.class, (proxy, method, arguments) -> lent);
  }

  private String state() throws SQLException {
    String state =
        real.getAutoCommit() + " " + real.unwrap(BaseConnection.class).getTransactionState();
    String settings = sql(real, SETTINGS);
    if (!real.getAutoCommit()) {
      real.rollback();
    }
    return state + " " + settings + " " + real.unwrap(BaseConnection.class).getPrepareThreshold();
  }

  private String committedCharges() throws SQLException {
    try (Connection other = DriverManager.getConnection(url)) {
      return sql(other, "SELECT count(*) FROM charge");
    }
  }

  private static String store(JdbcReceiver receiver) throws SQLException {
    return ((Answer.Position) receiver.answer(new Call.Fence(SOURCE, 1), tx -> DONE)).store();
  }

  private static Call effect(long sequence, long view, String store) {
    return new Call.Effect(new EffectId(SOURCE, sequence), view, store, 0);
  }

  private static Outcome charge(Connection transaction) throws SQLException {
    sql(transaction, "INSERT INTO charge VALUES ('order')");
    return DONE;
  }

  /** Throws even a checked exception that the action does not declare, as Kotlin code may. */
  private static JdbcReceiver.Action chargeAndThrow(Throwable failure) {
    return transaction -> {
      charge(transaction);
      return JdbcPoolTest.<RuntimeException>raise(failure);
    };
  }

  @SuppressWarnings("unchecked")
  private static <T extends Throwable> Outcome raise(Throwable failure) throws T {
    throw (T) failure;
  }

  static <T> T proxy(Class<T> type, InvocationHandler handler) {
    ClassLoader loader = JdbcPoolTest.class.getClassLoader();
    return type.cast(Proxy.newProxyInstance(loader, new Class<?>[] {type}, handler));
  }
}
