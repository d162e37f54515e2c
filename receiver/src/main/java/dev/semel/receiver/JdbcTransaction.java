package dev.semel.receiver;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;

/**
 * Runs transactions on a connection of the service's, and leaves it as it was found. Many pools
 * reset nothing, and PgBouncer shares a session between clients, so auto-commit is put back and
 * every other setting is made for one transaction only.
 */
final class JdbcTransaction implements AutoCloseable {
  private final Connection connection;
  private final boolean foundAutoCommit;

  JdbcTransaction(Connection connection) throws SQLException {
    this.connection = connection;
    this.foundAutoCommit = connection.getAutoCommit();
    if (foundAutoCommit) {
      connection.setAutoCommit(false);
    } else {
      requireNoOpenTransaction(connection);
    }
  }

  /** Each statement must see what committed while the one before it waited for a lock. */
  void begin() throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute("SET TRANSACTION ISOLATION LEVEL READ COMMITTED");
    }
  }

  void commit() throws SQLException {
    connection.commit();
  }

  void rollback() throws SQLException {
    connection.rollback();
  }

  /**
   * Rolls back whatever is not committed. If that fails the connection is destroyed, since turning
   * auto-commit on, or the next borrower, would commit half an effect.
   */
  @Override
  public void close() throws SQLException {
    try {
      if (!connection.getAutoCommit()) {
        connection.rollback();
      }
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
