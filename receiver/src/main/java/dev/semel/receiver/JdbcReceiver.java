package dev.semel.receiver;

import dev.semel.receiver.Answer.Refusal;
import dev.semel.receiver.ClockWatch.Pace;
import dev.semel.receiver.DriftPoller.Poll;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;

/**
 * Fences and deduplicates in the service's own PostgreSQL database (version 14 or later), so that
 * an effect's ID, the service's action and the outcome commit together or not at all. Any number of
 * threads and processes may share the database, whose clock times the leases. Every method blocks,
 * but never for long on a lock, and each connection goes back to its pool as it came.
 *
 * <p>Connections must come from PostgreSQL's own JDBC driver, through any pool, and must not be in
 * a transaction. One that cannot roll back is aborted. The service may share its pool, or PgBouncer
 * in transaction mode. No named statement is prepared while the receiver has a connection, so only
 * the service's other transactions need {@code prepareThreshold=0} behind a PgBouncer that does not
 * track them.
 *
 * <p>{@code synchronous_commit = off} is overridden. With synchronous replication, a reply waits
 * until the standby has all that it reports.
 *
 * <p>Open one receiver for the life of a process. Each ends all leases at its first call, and
 * whenever the database's clock jumps or drifts by over 40 ms; the sender renews them at once. Keep
 * the round trip to the database under 80 ms, or effects wait whenever that clock drifts.
 *
 * <p>While an action blocks, a retry of its effect waits for it, and so does a new primary's fence,
 * with that group's calls behind it. After at most 2 s they get {@code in-progress} or 503, and the
 * sender asks again. The action runs under the session's own timeouts.
 *
 * <p>Processes with a library of feature level 3 or earlier, as in release 1.0.0, must all stop
 * before one with this library starts. {@link #open} needs the right to create its tables. Later
 * libraries may run side by side.
 */
public final class JdbcReceiver {
  /** What the service does for one effect. */
  public interface Action {
    /**
     * Acts within the transaction, which runs at READ COMMITTED and must be left open. If this
     * throws, everything is rolled back and the effect can be sent again.
     */
    Outcome perform(Connection transaction) throws SQLException;
  }

  /** Processes that start together take turns to look for the tables. */
  private static final Duration LOCK_WAIT_AT_START = Duration.ofSeconds(30);

  private static final String LOCK_NOT_AVAILABLE = "55P03";

  /** A call that cannot follow the clock is refused, or it would go on ending leases for ever. */
  private static final int MAX_CLOCK_CHANGES_PER_CALL = 10;

  /**
   * An era of the clock in which this process has ended every lease. Any that runs in it now was
   * therefore made while the watch was following the clock.
   */
  private record Era(String name, ClockWatch watch) {}

  private final DataSource database;
  private final PrepareThreshold threshold;
  private final LongSupplier nanos;
  private final Consumer<Poll> onDrift;
  private final LockWait lockWait = new LockWait(System::nanoTime);
  private volatile @Nullable Era joined;

  /** Creates the {@code semel_*} tables and the store's identity, unless they exist. */
  public static JdbcReceiver open(DataSource database) throws SQLException {
    return open(database, System::nanoTime, new DriftPoller());
  }

  /** As above, with the monotonic clock on which the database's is followed, and a poller. */
  static JdbcReceiver open(DataSource database, LongSupplier nanos, Consumer<Poll> onDrift)
      throws SQLException {
    try (Connection connection = database.getConnection()) {
      PrepareThreshold threshold = PrepareThreshold.of(connection);
      try (JdbcTransaction transaction = new JdbcTransaction(connection, threshold)) {
        transaction.begin();
        new JdbcTables(new Statements(connection), LOCK_WAIT_AT_START).createIfAbsent();
        transaction.commit();
      }
      return new JdbcReceiver(database, threshold, nanos, onDrift);
    }
  }

  private JdbcReceiver(
      DataSource database, PrepareThreshold threshold, LongSupplier nanos, Consumer<Poll> onDrift) {
    this.nanos = nanos;
    this.onDrift = onDrift;
    this.database = database;
    this.threshold = threshold;
  }

  /**
   * Answers a call once its transaction has committed. The action runs only if the call takes an
   * effect's ID. When this throws, reply with a plain 5xx and the sender will try again.
   */
  public Answer answer(Call call, Action action) throws SQLException {
    try (Connection connection = database.getConnection();
        JdbcTransaction transaction = new JdbcTransaction(connection, threshold)) {
      Statements statements = new Statements(connection);
      JdbcTables tables = new JdbcTables(statements, lockWait.limit());
      JdbcLeases leases = new JdbcLeases(statements, transaction, lockWait.limit());
      try {
        Answer known = decideWithoutService(call, tables, leases, transaction);
        if (known != null) {
          if (reportsWhatIsStored(known)) {
            commitOnTheStandbyToo(call, tables, transaction);
          }
          return known;
        }
      } catch (SQLException e) {
        return afterLockTimeout(e, Refusal.UNAVAILABLE);
      }
      tables.restoreLockTimeout();
      Outcome outcome = action.perform(connection);
      tables.storeOutcome(((Call.Effect) call).id(), outcome);
      if (transaction.commit() != null) {
        // The warning may be a trigger's. A commit that fires none tells whether all is durable.
        transaction.begin();
        commitOnTheStandbyToo(call, tables, transaction);
      }
      return new Answer.Accepted(outcome);
    }
  }

  private static void commitOnTheStandbyToo(
      Call call, JdbcTables tables, JdbcTransaction transaction) throws SQLException {
    tables.makeCommitWait(call.source());
    SQLWarning warning = transaction.commit();
    if (warning != null) {
      throw new SQLException("the commit may not be durable: " + warning.getMessage(), warning);
    }
  }

  /**
   * Null means that the open transaction has taken the call's effect. The call's view is then the
   * fence, and stays so until that transaction ends: calls share their group's lock, and raising
   * the fence waits to have it alone.
   */
  private @Nullable Answer decideWithoutService(
      Call call, JdbcTables tables, JdbcLeases leases, JdbcTransaction transaction)
      throws SQLException {
    ClockTime lease = call.lease();
    int clockChanges = 0;
    while (clockChanges < MAX_CLOCK_CHANGES_PER_CALL) {
      transaction.begin();
      // This is read first, or the gate could show leases from before another thread joined.
      Era era = joined;
      JdbcTables.Gate gate = tables.shareGate(call, nanos);
      String clock = gate.reading().time().clock();
      if (!call.isFor(gate.identity())) {
        return Refusal.WRONG_STORE;
      }
      if (call.view() < gate.fence()) {
        return new Answer.StaleView(gate.fence());
      }
      ClockWatch watch = followClock(era, gate.reading(), leases);
      if (watch == null) {
        clockChanges++;
        continue;
      }
      if (call.view() > gate.fence()) {
        // Two callers that kept their shares while waiting for the whole lock would deadlock.
        transaction.rollback();
        transaction.begin();
        tables.raiseFence(call.source(), call.view());
        transaction.commit();
      } else if (lease != null
          && lease.clock().equals(clock)
          && lease.millis() > gate.leaseEndMillis()) {
        // This commits by itself, so that the lease's row is not locked while an action runs.
        leases.extend(call.source(), call.view(), lease);
        transaction.commit();
      } else if (call instanceof Call.Effect effect) {
        return effect.acknowledged() > gate.highest()
            ? Refusal.RESTORED
            : take(effect, tables, watch, gate.reading());
      } else {
        return control(call, gate, tables);
      }
    }
    return Refusal.UNAVAILABLE;
  }

  /**
   * Returns the watch by which leases can be judged, or null if it has first had to commit a
   * change.
   *
   * @param era the one that had been joined before the reading was taken
   */
  private @Nullable ClockWatch followClock(
      @Nullable Era era, ClockWatch.Reading reading, JdbcLeases leases) throws SQLException {
    Pace pace = era == null ? Pace.LOST : era.watch().follow(reading);
    if (era != null && pace != Pace.STEADY && !era.watch().sawStep()) {
      onDrift.accept(this::pollClock);
    }
    if (era == null || pace == Pace.LOST) {
      join(leases.renameClock(true), new ClockWatch(reading));
    } else if (pace == Pace.DRIFTED) {
      leases.announceDrift();
      era.watch().restartFrom(reading);
    } else if (!era.name().equals(JdbcLeases.eraOf(reading.time().clock()))) {
      join(leases.renameClock(false), era.watch());
    } else {
      return era.watch();
    }
    return null;
  }

  /** Follows the clock as a call would. Each round trip here counts towards being idle. */
  private void pollClock() throws SQLException {
    try (Connection connection = database.getConnection();
        JdbcTransaction transaction = new JdbcTransaction(connection, threshold)) {
      JdbcLeases leases = new JdbcLeases(new Statements(connection), transaction, lockWait.limit());
      Era era = joined;
      followClock(era, leases.readClock(nanos), leases);
    }
  }

  /** The clock's new identity must have committed. Only then have the earlier leases ended. */
  private void join(String clock, ClockWatch watch) {
    joined = new Era(JdbcLeases.eraOf(clock), watch);
  }

  private @Nullable Answer take(
      Call.Effect call, JdbcTables tables, ClockWatch watch, ClockWatch.Reading checked)
      throws SQLException {
    boolean inserted;
    try {
      inserted = tables.insert(call);
    } catch (SQLException e) {
      return afterLockTimeout(e, Refusal.IN_PROGRESS);
    }
    if (!inserted) {
      TakenEffect earlier = tables.findOpen(call.id());
      return earlier == null ? Refusal.CLOSED : earlier.answerRepeat(call);
    }
    // Both are asked after the insert, which may have waited. Meanwhile a close may have removed
    // the earlier row, the lease may have ended, or the clock may have been set back.
    JdbcTables.EffectState effectState = tables.effectState(call);
    if (effectState.closed()) {
      return Refusal.CLOSED;
    }
    long nowMillis = watch.leaseTimeMillis(checked, effectState.nowMillis(), nanos.getAsLong());
    return call.lease() == null || nowMillis < effectState.leaseEndMillis()
        ? null
        : Refusal.LEASE_EXPIRED;
  }

  /** A refusal settles no effect, and its transaction is rolled back. */
  private static boolean reportsWhatIsStored(Answer answer) {
    return !(answer instanceof Refusal || answer instanceof Answer.StaleView);
  }

  private static Answer control(Call call, JdbcTables.Gate gate, JdbcTables tables)
      throws SQLException {
    if (call instanceof Call.Taken taken) {
      return tables.page(taken);
    }
    if (call instanceof Call.Closed closed) {
      if (!tables.knowsAll(closed.source(), closed.accepted())) {
        return Refusal.RESTORED;
      }
      tables.close(closed.source(), closed.ranges());
    }
    return new Answer.Position(gate.identity(), gate.highest(), gate.reading().time());
  }

  /** Gives the answer if the failure is a wait for a lock that ran out, and else throws it. */
  private Answer afterLockTimeout(SQLException failure, Answer answer) throws SQLException {
    if (!LOCK_NOT_AVAILABLE.equals(failure.getSQLState())) {
      throw failure;
    }
    lockWait.onTimeout();
    return answer;
  }
}
