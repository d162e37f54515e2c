package dev.semel.receiver;

import java.sql.SQLException;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * The SQL for the leases of a {@link JdbcReceiver}, and for the identity of their clock.
 *
 * <p>That identity is {@code START-ERA-TURN}, and any change to it ends every lease. START is the
 * database server's start time, so that no lease is valid at a replica that takes over. A process
 * that has no earlier reading, or has lost track of the clock, begins a new era. Each other process
 * then takes a turn, since it cannot tell what the clock showed when that era's leases were made.
 */
final class JdbcLeases {
  /** A lease ends with its server's clock, so the table is unlogged and a renewal needs no sync. */
  static final String SCHEMA =
      """
      CREATE UNLOGGED TABLE semel_lease (
        cluster bigint, grp int, view bigint NOT NULL, clock text NOT NULL, end_millis bigint NOT NULL,
        PRIMARY KEY (cluster, grp))
      """;

  private static final String START =
      "to_hex((extract(epoch FROM pg_postmaster_start_time()) * 1000000)::bigint)";

  private static final String RANDOM_PART = "'-' || left(gen_random_uuid()::text, 8)";

  /** The clock's identity, which is kept in a row of no group. */
  static final String CLOCK =
      """
      coalesce((SELECT clock FROM semel_lease
        WHERE cluster = -1 AND grp = -1 AND starts_with(clock, %1$s)), %1$s)
      """
          .formatted(START);

  /** How often a process has seen the clock drift. The count is in the identity's row. */
  static final String DRIFTS =
      "coalesce((SELECT view FROM semel_lease WHERE cluster = -1 AND grp = -1), 0)";

  static final String NOW_MILLIS = "floor(extract(epoch FROM clock_timestamp()) * 1000)::bigint";

  /**
   * The end of the latest lease that covers a call; its parameters are {@link #endArguments}. It is
   * 0 if the call's own lease is on another clock, since the store may have been restored
   * meanwhile.
   */
  static final String END_MILLIS =
      """
      coalesce((SELECT end_millis FROM semel_lease
        WHERE cluster = ? AND grp = ? AND view = ? AND clock = ? AND clock = %s), 0)
      """
          .formatted(CLOCK);

  private final Statements statements;
  private final JdbcTransaction transaction;
  private final Duration lockWait;

  JdbcLeases(Statements statements, JdbcTransaction transaction, Duration lockWait) {
    this.transaction = transaction;
    this.lockWait = lockWait;
    this.statements = statements;
  }

  static Object[] endArguments(Call call) {
    Source source = call.source();
    ClockTime lease = call.lease();
    String clock = lease == null ? "" : lease.clock();
    return new Object[] {source.cluster(), rowOf(source), call.view(), clock};
  }

  /** The identity without its turn. */
  static String eraOf(String identity) {
    return identity.substring(0, identity.lastIndexOf('-') + 1);
  }

  /** Reads the clock in one round trip, and commits. */
  ClockWatch.Reading readClock(LongSupplier nanos) throws SQLException {
    long askedNanos = nanos.getAsLong();
    return transaction.commitWith(
        "SELECT %s, %s, %s".formatted(CLOCK, NOW_MILLIS, DRIFTS),
        lockWait,
        row ->
            new ClockWatch.Reading(
                new ClockTime(row.getString(1), row.getLong(2)),
                row.getLong(3),
                askedNanos,
                nanos.getAsLong()));
  }

  /** Begins an era, or takes a turn in the current one. Commits, and returns the new identity. */
  String renameClock(boolean newEra) throws SQLException {
    return transaction.commitWith(
        """
        INSERT INTO semel_lease AS old VALUES (-1, -1, 0, %1$s || %2$s || %2$s, 0)
        ON CONFLICT (cluster, grp) DO UPDATE SET clock = CASE
          WHEN ? OR NOT starts_with(old.clock, %1$s) THEN excluded.clock
          ELSE left(old.clock, -9) || %2$s END
        RETURNING clock
        """
            .formatted(START, RANDOM_PART),
        lockWait,
        row -> row.getString(1),
        newEra);
  }

  /** Tells the other processes that the clock drifts, and commits. This ends no lease. */
  void announceDrift() throws SQLException {
    // The query gives a row even if a crash of the database has emptied the table.
    transaction.commitWith(
        """
        WITH counted AS (UPDATE semel_lease SET view = view + 1 WHERE cluster = -1 AND grp = -1)
        SELECT true
        """,
        lockWait,
        row -> row.getBoolean(1));
  }

  /** The view must be the fence, and the lease must be on the server's clock. */
  void extend(Source source, long view, ClockTime lease) throws SQLException {
    statements.update(
        """
        INSERT INTO semel_lease AS old VALUES (?, ?, ?, ?, ?)
        ON CONFLICT (cluster, grp) DO UPDATE
        SET view = excluded.view, clock = excluded.clock, end_millis = excluded.end_millis
        WHERE (old.view, old.clock) <> (excluded.view, excluded.clock)
          OR old.end_millis < excluded.end_millis
        """,
        source.cluster(),
        rowOf(source),
        view,
        lease.clock(),
        lease.millis());
  }

  /**
   * A lease's {@code grp}. Processes with earlier libraries share the table, and look there too.
   */
  private static int rowOf(Source source) {
    return -1 - source.group();
  }
}
