package dev.semel.peers.postgres;

import dev.semel.peers.app.PeerIntent;
import dev.semel.peers.app.Results;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Objects;

/**
 * One partition's tables, on its own connection. Partitions share no table, so they never wait for
 * each other's rows or pages.
 */
final class PartitionTables {
  private static final String SCHEMA =
      """
      CREATE TABLE partition_# (owner int NOT NULL, batches bigint NOT NULL);
      INSERT INTO partition_# VALUES (pg_backend_pid(), 0);
      CREATE TABLE record_# (name text PRIMARY KEY, value bytea NOT NULL) WITH (fillfactor = 90);
      CREATE TABLE outbox_# (
        id bigint PRIMARY KEY, key text, path text, handler text, context text, body bytea);
      """;

  /** Even a batch of reads writes, so that its commit proves that this is still the primary. */
  private static final String CHANGE =
      """
      WITH updated AS (
        UPDATE record_# SET value = new.value FROM unnest(?::text[], ?::bytea[]) new (name, value)
        WHERE record_#.name = new.name),
      acknowledged AS (DELETE FROM outbox_# WHERE id = ANY (?))
      UPDATE partition_# SET batches = batches + 1 WHERE owner = pg_backend_pid()
      """;

  private final Connection connection;
  private final PreparedStatement select;
  private final PreparedStatement change;
  private final CopyRows newRecords;
  private final CopyRows newEffects;

  PartitionTables(Connection connection, int partition) throws SQLException {
    this.connection = connection;
    String number = Integer.toString(partition);
    try (Statement create = connection.createStatement()) {
      create.execute(SCHEMA.replace("#", number));
    }
    connection.setAutoCommit(false);
    select =
        connection.prepareStatement(
            "SELECT name, value FROM record_" + number + " WHERE name = ANY (?)");
    change = connection.prepareStatement(CHANGE.replace("#", number));
    newRecords = new CopyRows("record_" + number);
    newEffects = new CopyRows("outbox_" + number);
  }

  void fetch(List<String> rows, PostgresRowCache cache) throws SQLException {
    if (rows.isEmpty()) {
      return;
    }
    select.setObject(1, rows.toArray(String[]::new));
    try (ResultSet found = select.executeQuery()) {
      while (found.next()) {
        cache.found(found.getString(1), found.getBytes(2));
      }
    }
  }

  /** Writes a whole batch in one transaction. */
  void commit(PostgresRowCache cache, Results results) throws SQLException {
    change.setObject(1, cache.updates.keySet().toArray(String[]::new));
    change.setObject(2, cache.updates.values().toArray(byte[][]::new));
    change.setObject(3, results.closed().stream().mapToLong(PeerIntent::id).toArray());
    if (change.executeUpdate() != 1) {
      throw new SQLException("another writer has taken this partition");
    }
    cache.inserts.forEach((row, value) -> newRecords.row(2).add(row).add(value));
    newRecords.send(connection);
    for (PeerIntent intent : results.opened()) {
      newEffects.row(6).add(intent.id()).add(intent.key()).add(intent.effect().path());
      newEffects.add(Objects.toString(intent.effect().handler(), ""));
      newEffects.add(intent.effect().context()).add(intent.body());
    }
    newEffects.send(connection);
    connection.commit();
  }
}
