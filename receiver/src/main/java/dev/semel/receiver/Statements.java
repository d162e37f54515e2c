package dev.semel.receiver;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/**
 * Runs statements on one connection. An argument that is an {@code Object[]} stands for several.
 */
record Statements(Connection connection) {
  interface RowReader<T extends @Nullable Object> {
    T read(ResultSet rows) throws SQLException;
  }

  /** For a query that gives a row as long as the store has its own. */
  <T> T one(String sql, RowReader<T> reader, Object... arguments) throws SQLException {
    return query(
        sql,
        rows -> {
          if (!rows.next()) {
            throw new SQLException("the table semel_store has been emptied");
          }
          return reader.read(rows);
        },
        arguments);
  }

  <T extends @Nullable Object> T query(String sql, RowReader<T> reader, Object... arguments)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql);
        ResultSet rows = bind(statement, arguments).executeQuery()) {
      return reader.read(rows);
    }
  }

  /** Sends several statements in one round trip, and reads the first row that they give. */
  <T> T firstRow(String sql, RowReader<T> reader, Object... arguments) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      boolean hasRows = bind(statement, arguments).execute();
      while (!hasRows && statement.getUpdateCount() != -1) {
        hasRows = statement.getMoreResults();
      }
      try (ResultSet rows = statement.getResultSet()) {
        if (rows == null || !rows.next()) {
          throw new SQLException("the statements gave no row");
        }
        return reader.read(rows);
      }
    }
  }

  int update(String sql, Object... arguments) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      return bind(statement, arguments).executeUpdate();
    }
  }

  private static PreparedStatement bind(PreparedStatement statement, Object[] arguments)
      throws SQLException {
    int index = 1;
    for (Object argument : arguments) {
      for (Object value :
          argument instanceof Object[] several ? several : new Object[] {argument}) {
        statement.setObject(index++, value);
      }
    }
    return statement;
  }
}
