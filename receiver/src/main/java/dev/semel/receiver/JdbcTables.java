package dev.semel.receiver;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** The SQL behind a {@link JdbcReceiver}, on one connection. */
final class JdbcTables {
  private static final int FORMAT = 1;

  /**
   * What every call is checked against.
   *
   * @param fence the highest view that the group has shown, or -1 if it has no row yet
   * @param leaseEndMillis the end of the latest lease that the call's view has shown, or 0
   */
  record Gate(String identity, long fence, long highest, ClockTime now, long leaseEndMillis) {}

  /** Whether an effect's sequence is closed, and whether its group's lease is still running. */
  record EffectState(boolean closed, boolean leased) {}

  private interface RowReader<T extends @Nullable Object> {
    T read(ResultSet rows) throws SQLException;
  }

  private static final String SCHEMA =
      """
      CREATE TABLE semel_store (format int NOT NULL, identity text NOT NULL);
      CREATE TABLE semel_fence (
        cluster bigint, grp int, view bigint NOT NULL,
        PRIMARY KEY (cluster, grp));
      CREATE TABLE semel_source (
        source text PRIMARY KEY, highest_closed bigint NOT NULL, closed int8multirange NOT NULL);
      CREATE TABLE semel_effect (
        source text, sequence bigint, fingerprint int NOT NULL, status int, body bytea,
        PRIMARY KEY (source, sequence));
      """;

  /** A lease ends with its server's clock, so the table is unlogged and a renewal needs no sync. */
  private static final String LEASE_SCHEMA =
      """
      CREATE UNLOGGED TABLE semel_lease (
        cluster bigint, grp int, view bigint NOT NULL, clock text NOT NULL, end_millis bigint NOT NULL,
        PRIMARY KEY (cluster, grp))
      """;

  private static final String SERVER_START =
      "to_hex((extract(epoch FROM pg_postmaster_start_time()) * 1000000)::bigint)";

  /**
   * The clock's identity is the database server's start time, so that no lease is valid at a
   * replica that takes over. Once the clock has been set back, it is in a row of no group.
   */
  private static final String CLOCK =
      "coalesce((SELECT clock FROM semel_lease WHERE cluster = -1 AND grp = -1 AND starts_with(clock, "
          + SERVER_START
          + ")), "
          + SERVER_START
          + ")";

  private static final String NOW_MILLIS =
      "floor(extract(epoch FROM clock_timestamp()) * 1000)::bigint";

  /**
   * The end of a lease; its parameters are a cluster, a group and a view. A lease on another clock
   * counts as none.
   */
  private static final String LEASE_END_MILLIS =
      "coalesce((SELECT end_millis FROM semel_lease"
          + " WHERE cluster = ? AND grp = ? AND view = ? AND clock = "
          + CLOCK
          + "), 0)";

  /**
   * The highest sequence ever taken; its parameters are the source, twice. It is computed, because
   * a stored value would make all of a source's effects queue for one row.
   */
  private static final String HIGHEST =
      """
      greatest(
        0,
        (SELECT highest_closed FROM semel_source WHERE source = ?),
        (SELECT max(sequence) FROM semel_effect WHERE source = ?))
      """;

  /** A source's closed ranges; its parameter is the source. */
  private static final String CLOSED =
      "coalesce((SELECT closed FROM semel_source WHERE source = ?), '{}')";

  /** The first half of each advisory lock's key, to keep clear of the service's own locks. */
  private static final int LOCK_SPACE = 0x53454d4c; // "SEML"

  /** No reply may precede its sync, even where the database's default is otherwise. */
  private static final String SYNCHRONOUS_COMMIT =
      """
      CASE current_setting('synchronous_commit')
        WHEN 'off' THEN set_config('synchronous_commit', 'on', true) END
      """;

  private final Connection connection;
  private final Duration lockWait;

  /** The session's own lock_timeout, as the current transaction found it. */
  private String foundLockTimeout = "0";

  JdbcTables(Connection connection, Duration lockWait) {
    this.connection = connection;
    this.lockWait = lockWait;
  }

  void createIfAbsent() throws SQLException {
    lock("pg_advisory_xact_lock", 0);
    if (isAbsent("semel_store")) {
      update(SCHEMA);
      update("INSERT INTO semel_store VALUES (?, ?)", FORMAT, StoreIdentity.random());
    }
    int format = one("SELECT format FROM semel_store", row -> row.getInt(1));
    if (format != FORMAT) {
      throw new SQLException(
          "the semel tables have format %d, and this version reads only format %d"
              .formatted(format, FORMAT));
    }
    // Version 1.0.0 made no such table, and its processes can go on running beside one.
    if (isAbsent("semel_lease")) {
      try {
        update(LEASE_SCHEMA);
      } catch (SQLException e) {
        String advice = "open the receiver once as a role that may create the table semel_lease";
        throw new SQLException(e.getMessage() + "; " + advice, e.getSQLState(), e);
      }
    }
  }

  /** Advisory locks queue fairly, whereas a row's sharers could keep a fence waiting for ever. */
  Gate shareGate(Source source, long view) throws SQLException {
    lock("pg_advisory_xact_lock_shared", lockKey(source));
    String fence = "coalesce((SELECT view FROM semel_fence WHERE cluster = ? AND grp = ?), -1)";
    return one(
        "SELECT identity, %s, %s, %s, %s, %s FROM semel_store"
            .formatted(fence, HIGHEST, CLOCK, NOW_MILLIS, LEASE_END_MILLIS),
        row ->
            new Gate(
                row.getString(1),
                row.getLong(2),
                row.getLong(3),
                new ClockTime(row.getString(4), row.getLong(5)),
                row.getLong(6)),
        source.cluster(),
        source.group(),
        source.toString(),
        source.toString(),
        source.cluster(),
        source.group(),
        view);
  }

  void raiseFence(Source source, long view) throws SQLException {
    lock("pg_advisory_xact_lock", lockKey(source));
    update(
        """
        INSERT INTO semel_fence VALUES (?, ?, ?)
        ON CONFLICT (cluster, grp) DO UPDATE SET view = greatest(semel_fence.view, excluded.view)
        """,
        source.cluster(),
        source.group(),
        view);
  }

  /**
   * A restart of the database shows commits that its synchronous standby still lacks. Locking a row
   * writes to the database's log, so that this transaction's commit waits until the standby has
   * that, and with it all that the transaction has read. This lock excludes no other call.
   */
  void makeCommitWait(Source source) throws SQLException {
    query(
        "SELECT %s FROM semel_fence WHERE cluster = ? AND grp = ? FOR KEY SHARE"
            .formatted(SYNCHRONOUS_COMMIT),
        ResultSet::next,
        source.cluster(),
        source.group());
  }

  /** Gives the clock a new identity, which ends every lease. */
  void renameClock() throws SQLException {
    update(
        """
        INSERT INTO semel_lease VALUES (-1, -1, 0, %s || '-' || left(gen_random_uuid()::text, 8), 0)
        ON CONFLICT (cluster, grp) DO UPDATE SET clock = excluded.clock
        """
            .formatted(SERVER_START));
  }

  /** The view must be the fence, and the lease must be on the server's clock. */
  void extendLease(Source source, long view, ClockTime lease) throws SQLException {
    update(
        """
        INSERT INTO semel_lease AS old VALUES (?, ?, ?, ?, ?)
        ON CONFLICT (cluster, grp) DO UPDATE
        SET view = excluded.view, clock = excluded.clock, end_millis = excluded.end_millis
        WHERE (old.view, old.clock) <> (excluded.view, excluded.clock)
          OR old.end_millis < excluded.end_millis
        """,
        source.cluster(),
        source.group(),
        view,
        lease.clock(),
        lease.millis());
  }

  /**
   * Takes the ID unless it is taken or closed, first waiting for a transaction that is taking it.
   */
  boolean insert(Call.Effect call) throws SQLException {
    String source = call.source().toString();
    long sequence = call.id().sequence();
    String sql =
        "INSERT INTO semel_effect SELECT ?, ?, ? WHERE NOT "
            + CLOSED
            + " @> ? ON CONFLICT DO NOTHING";
    return update(sql, source, sequence, call.fingerprint(), source, sequence) == 1;
  }

  /** An effect that was closed while its action ran leaves a row until the next close. */
  @Nullable TakenEffect findOpen(EffectId id) throws SQLException {
    return this.<@Nullable TakenEffect>query(
        "SELECT fingerprint, status, body FROM semel_effect WHERE source = ? AND sequence = ?"
            + " AND NOT "
            + CLOSED
            + " @> sequence",
        rows -> rows.next() ? new TakenEffect(rows.getInt("fingerprint"), outcome(rows)) : null,
        id.source().toString(),
        id.sequence(),
        id.source().toString());
  }

  EffectState effectState(EffectId id, long view) throws SQLException {
    return one(
        "SELECT " + CLOSED + " @> ?, " + NOW_MILLIS + " < " + LEASE_END_MILLIS,
        row -> new EffectState(row.getBoolean(1), row.getBoolean(2)),
        id.source().toString(),
        id.sequence(),
        id.source().cluster(),
        id.source().group(),
        view);
  }

  /** How long an action waits for the service's own locks is for the service to say. */
  void restoreLockTimeout() throws SQLException {
    query("SELECT set_config('lock_timeout', ?, true)", ResultSet::next, foundLockTimeout);
  }

  void storeOutcome(EffectId id, Outcome outcome) throws SQLException {
    String sql =
        """
        UPDATE semel_effect SET status = ?, body = ?
        WHERE source = ? AND sequence = ? AND status IS NULL
        """;
    if (update(sql, outcome.status(), outcome.body(), id.source().toString(), id.sequence()) != 1) {
      throw new SQLException("the action for effect " + id + " rolled its transaction back");
    }
  }

  /** The driver fetches every row of a result, so the query itself bounds the page's bytes. */
  Answer.Page page(Call.Taken call) throws SQLException {
    PageBuilder page = new PageBuilder(call);
    return query(
        """
        SELECT sequence, status, body FROM (
          SELECT *, sum(octet_length(body)) OVER (
            ORDER BY sequence ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING) AS bytes_before
          FROM semel_effect
          WHERE source = ? AND sequence > ? AND sequence <= ? AND NOT %s @> sequence
          ORDER BY sequence LIMIT ?) listed
        WHERE coalesce(bytes_before, 0) < ? ORDER BY sequence
        """
            .formatted(CLOSED),
        rows -> {
          boolean room = true;
          while (room && rows.next()) {
            room = page.add(rows.getLong("sequence"), outcome(rows));
          }
          return page.build();
        },
        call.source().toString(),
        call.after(),
        call.through(),
        call.source().toString(),
        Math.min(call.limit(), PageBuilder.MAX_ITEMS),
        PageBuilder.MAX_BODY_BYTES);
  }

  /** Whether each of the sequences is taken or closed. One statement cannot see half a close. */
  boolean knowsAll(Source source, Ranges sequences) throws SQLException {
    return one(
        """
        WITH asked AS MATERIALIZED (SELECT ?::int8multirange - %s AS open)
        SELECT (SELECT coalesce(sum(upper(span) - lower(span)), 0) FROM unnest(open) span) = (
          SELECT count(*) FROM semel_effect
          WHERE source = ? AND sequence >= lower(open) AND sequence < upper(open) AND open @> sequence)
        FROM asked
        """
            .formatted(CLOSED),
        row -> row.getBoolean(1),
        multirange(sequences),
        source.toString(),
        source.toString());
  }

  void close(Source source, Ranges ranges) throws SQLException {
    update(
        """
        WITH asked AS (SELECT ?::text AS source, ?::int8multirange AS closed),
        forgotten AS (
          DELETE FROM semel_effect e USING asked
          WHERE e.source = asked.source AND e.sequence < upper(asked.closed)
            AND asked.closed @> e.sequence
          RETURNING e.sequence)
        INSERT INTO semel_source
        SELECT source, (SELECT coalesce(max(sequence), 0) FROM forgotten), closed FROM asked
        ON CONFLICT (source) DO UPDATE SET
          highest_closed = greatest(semel_source.highest_closed, excluded.highest_closed),
          closed = semel_source.closed + excluded.closed
        """,
        source.toString(),
        multirange(ranges));
  }

  /** Every transaction begins here. Each step of the query needs the row of the one before it. */
  private void lock(String function, int key) throws SQLException {
    foundLockTimeout =
        one(
            """
            WITH found AS MATERIALIZED (SELECT current_setting('lock_timeout') AS timeout),
            bounded AS MATERIALIZED (SELECT timeout, set_config('lock_timeout', ?, true) FROM found)
            SELECT timeout, %s(?, ?), %s FROM bounded
            """
                .formatted(function, SYNCHRONOUS_COMMIT),
            row -> row.getString(1),
            lockWait.toMillis() + "ms",
            LOCK_SPACE,
            key);
  }

  private boolean isAbsent(String table) throws SQLException {
    return one("SELECT to_regclass(?::text) IS NULL", row -> row.getBoolean(1), table);
  }

  private static String multirange(Ranges ranges) {
    StringJoiner multirange = new StringJoiner(",", "{", "}");
    for (int i = 0; i < ranges.count(); i++) {
      multirange.add("[" + ranges.first(i) + "," + ranges.last(i) + "]");
    }
    return multirange.toString();
  }

  /** Two groups with one key merely wait for each other's fences. */
  private static int lockKey(Source source) {
    return Long.hashCode(source.cluster()) + source.group();
  }

  private static @Nullable Outcome outcome(ResultSet row) throws SQLException {
    byte[] body = row.getBytes("body");
    return body == null ? null : new Outcome(row.getInt("status"), body);
  }

  private <T> T one(String sql, RowReader<T> reader, Object... arguments) throws SQLException {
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

  private <T extends @Nullable Object> T query(String sql, RowReader<T> reader, Object... arguments)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql);
        ResultSet rows = bind(statement, arguments).executeQuery()) {
      return reader.read(rows);
    }
  }

  private int update(String sql, Object... arguments) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      return bind(statement, arguments).executeUpdate();
    }
  }

  private static PreparedStatement bind(PreparedStatement statement, Object[] arguments)
      throws SQLException {
    for (int i = 0; i < arguments.length; i++) {
      statement.setObject(i + 1, arguments[i]);
    }
    return statement;
  }
}
