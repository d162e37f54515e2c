package dev.semel.receiver;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Runs transactions on a connection of the service's, and leaves it as it was found. Many pools
 * reset nothing, and PgBouncer shares a session between clients, so auto-commit is put back and
 * every other setting is made for one transaction only.
 *
 * <p>No statement gets a name in the session, since behind PgBouncer that name may stand for
 * another client's statement. The driver's own {@code commit} and {@code rollback} use names that
 * the service may have given them before, so both are sent as text.
 */
final class JdbcTransaction implements AutoCloseable {
  private static final String READ_COMMITTED = "SET TRANSACTION ISOLATION LEVEL READ COMMITTED";

  private final Connection connection;
  private final PrepareThreshold threshold;
  private final boolean foundAutoCommit;
  private final int foundPrepareThreshold;
  private boolean open;

  JdbcTransaction(Connection connection, PrepareThreshold threshold) throws SQLException {
    this.connection = connection;
    this.threshold = threshold;
    this.foundAutoCommit = connection.getAutoCommit();
    if (foundAutoCommit) {
      connection.setAutoCommit(false);
    } else {
      requireNoOpenTransaction(connection);
    }
    this.foundPrepareThreshold = threshold.exchange(connection, 0);
  }

  /** Each statement must see what committed while the one before it waited for a lock. */
  void begin() throws SQLException {
    open = true;
    execute(READ_COMMITTED);
  }

  /**
   * Returns the commit's warning, if any. That is the only sign that its wait for a synchronous
   * standby was cancelled, so the session may not hide it.
   */
  @Nullable SQLWarning commit() throws SQLException {
    SQLWarning warning = execute("SET LOCAL client_min_messages = warning; COMMIT");
    open = false;
    return warning;
  }

  /**
   * Begins a transaction unless one is open, runs a statement that gives a row, and commits, all in
   * one round trip. So no row stays locked while a message travels.
   */
  <T> T commitWith(
      String sql, Duration lockWait, Statements.RowReader<T> reader, Object... arguments)
      throws SQLException {
    open = true;
    String whole =
        "%s; SET LOCAL lock_timeout = %s; %s; COMMIT"
            .formatted(READ_COMMITTED, lockWait.toMillis(), sql);
    T result = new Statements(connection).firstRow(whole, reader, arguments);
    open = false;
    return result;
  }

  void rollback() throws SQLException {
    execute("ROLLBACK");
    open = false;
  }

  /**
   * Rolls back whatever is not committed. If that fails the connection is destroyed, since turning
   * auto-commit on, or the next borrower, would commit half an effect.
   */
  @Override
  public void close() throws SQLException {
    try {
      if (open) {
        rollback();
      }
      threshold.exchange(connection, foundPrepareThreshold);
      connection.setAutoCommit(foundAutoCommit);
    } catch (SQLException | RuntimeException e) {
      try {
        connection.abort(Runnable::run);
      } catch (SQLException | RuntimeException abortFailure) {
        e.addSuppressed(abortFailure);
      }
      throw e;
    }
  }

  private @Nullable SQLWarning execute(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
      return statement.getWarnings();
    }
  }

  /** JDBC cannot be asked this, but it refuses to set the read-only mode within a transaction. */
  private static void requireNoOpenTransaction(Connection connection) throws SQLException {
    try {
      connection.setReadOnly(connection.isReadOnly());
    } catch (SQLException e) {
      throw new SQLException(
          "the receiver needs a connection that is not already in a transaction",
          e.getSQLState(),
          e);
    }
  }
}
