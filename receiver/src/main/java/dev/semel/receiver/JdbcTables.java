package dev.semel.receiver;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.StringJoiner;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The SQL for the fences and effects of a {@link JdbcReceiver}, on one connection. */
final class JdbcTables {
  private static final int FORMAT = 1;

  /**
   * What every call is checked against.
   *
   * @param fence the highest view that the group has shown, or -1 if it has no row yet
   * @param leaseEndMillis the end of the latest lease that the call's view has shown, or 0
   */
  record Gate(
      String identity, long fence, long highest, ClockWatch.Reading reading, long leaseEndMillis) {}

  /** Whether an effect's sequence is closed, the time, and the end of its group's lease. */
  record EffectState(boolean closed, long nowMillis, long leaseEndMillis) {}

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

  private final Statements statements;
  private final Duration lockWait;

  /** The session's own lock_timeout, as the current transaction found it. */
  private String foundLockTimeout = "0";

  JdbcTables(Statements statements, Duration lockWait) {
    this.statements = statements;
    this.lockWait = lockWait;
  }

  void createIfAbsent() throws SQLException {
    lock("pg_advisory_xact_lock", 0);
    if (isAbsent("semel_store")) {
      statements.update(SCHEMA);
      statements.update("INSERT INTO semel_store VALUES (?, ?)", FORMAT, StoreIdentity.random());
    }
    int format = statements.one("SELECT format FROM semel_store", row -> row.getInt(1));
    if (format != FORMAT) {
      throw new SQLException(
          "the semel tables have format %d, and this version reads only format %d"
              .formatted(format, FORMAT));
    }
    // Version 1.0.0 made no such table, and its processes can go on running beside one.
    if (isAbsent("semel_lease")) {
      try {
        statements.update(JdbcLeases.SCHEMA);
      } catch (SQLException e) {
        String advice = "open the receiver once as a role that may create the table semel_lease";
        throw new SQLException(e.getMessage() + "; " + advice, e.getSQLState(), e);
      }
    }
  }

  /** Advisory locks queue fairly, whereas a row's sharers could keep a fence waiting for ever. */
  Gate shareGate(Call call, LongSupplier nanos) throws SQLException {
    Source source = call.source();
    lock("pg_advisory_xact_lock_shared", lockKey(source));
    String fence = "coalesce((SELECT view FROM semel_fence WHERE cluster = ? AND grp = ?), -1)";
    long askedNanos = nanos.getAsLong();
    return statements.one(
        "SELECT identity, %s, %s, %s, %s, %s, %s FROM semel_store"
            .formatted(
                fence,
                HIGHEST,
                JdbcLeases.CLOCK,
                JdbcLeases.NOW_MILLIS,
                JdbcLeases.END_MILLIS,
                JdbcLeases.DRIFTS),
        row ->
            new Gate(
                row.getString(1),
                row.getLong(2),
                row.getLong(3),
                new ClockWatch.Reading(
                    new ClockTime(row.getString(4), row.getLong(5)),
                    row.getLong(7),
                    askedNanos,
                    nanos.getAsLong()),
                row.getLong(6)),
        source.cluster(),
        source.group(),
        source.toString(),
        source.toString(),
        JdbcLeases.endArguments(call));
  }

  void raiseFence(Source source, long view) throws SQLException {
    lock("pg_advisory_xact_lock", lockKey(source));
    statements.update(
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
    statements.query(
        "SELECT %s FROM semel_fence WHERE cluster = ? AND grp = ? FOR KEY SHARE"
            .formatted(SYNCHRONOUS_COMMIT),
        ResultSet::next,
        source.cluster(),
        source.group());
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
    return statements.update(sql, source, sequence, call.fingerprint(), source, sequence) == 1;
  }

  /** An effect that was closed while its action ran leaves a row until the next close. */
  @Nullable TakenEffect findOpen(EffectId id) throws SQLException {
    return statements.<@Nullable TakenEffect>query(
        "SELECT fingerprint, status, body FROM semel_effect WHERE source = ? AND sequence = ?"
            + " AND NOT "
            + CLOSED
            + " @> sequence",
        rows -> rows.next() ? new TakenEffect(rows.getInt("fingerprint"), outcome(rows)) : null,
        id.source().toString(),
        id.sequence(),
        id.source().toString());
  }

  EffectState effectState(Call.Effect call) throws SQLException {
    return statements.one(
        "SELECT %s @> ?, %s, %s".formatted(CLOSED, JdbcLeases.NOW_MILLIS, JdbcLeases.END_MILLIS),
        row -> new EffectState(row.getBoolean(1), row.getLong(2), row.getLong(3)),
        call.source().toString(),
        call.id().sequence(),
        JdbcLeases.endArguments(call));
  }

  /** How long an action waits for the service's own locks is for the service to say. */
  void restoreLockTimeout() throws SQLException {
    statements.query(
        "SELECT set_config('lock_timeout', ?, true)", ResultSet::next, foundLockTimeout);
  }

  void storeOutcome(EffectId id, Outcome outcome) throws SQLException {
    String sql =
        """
        UPDATE semel_effect SET status = ?, body = ?
        WHERE source = ? AND sequence = ? AND status IS NULL
        """;
    if (statements.update(
            sql, outcome.status(), outcome.body(), id.source().toString(), id.sequence())
        != 1) {
      throw new SQLException("the action for effect " + id + " rolled its transaction back");
    }
  }

  /** The driver fetches every row of a result, so the query itself bounds the page's bytes. */
  Answer.Page page(Call.Taken call) throws SQLException {
    PageBuilder page = new PageBuilder(call);
    return statements.query(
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
    return statements.one(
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
    statements.update(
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
        statements.one(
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
    return statements.one("SELECT to_regclass(?::text) IS NULL", row -> row.getBoolean(1), table);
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
}
