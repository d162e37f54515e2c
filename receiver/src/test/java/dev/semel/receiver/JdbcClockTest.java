package dev.semel.receiver;

import static dev.semel.receiver.JdbcPoolTest.proxy;
import static dev.semel.receiver.ReceiverContract.DONE;
import static dev.semel.receiver.ReceiverContract.SOURCE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.receiver.Answer.Position;
import dev.semel.receiver.Answer.Refusal;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import javax.sql.DataSource;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.postgresql.ds.PGSimpleDataSource;

/**
 * Leases on a database whose clock is stepped or slewed. A function of the test's stands for that
 * clock.
 */
@Tag("external")
@Timeout(value = 3, unit = MINUTES)
class JdbcClockTest {
  @RegisterExtension static final Postgres postgres = new Postgres();

  private static final String CLOCK_IS =
      "CREATE OR REPLACE FUNCTION public.clock_timestamp() RETURNS timestamptz RETURN ";

  private final PGSimpleDataSource database = new PGSimpleDataSource();

  /** By process, what its poller would run since it has seen drift. */
  private final Map<Integer, DriftPoller.Poll> polls = new ConcurrentSkipListMap<>();

  private JdbcReceiver receiver;
  private long ownMillis;
  private long databaseMillis = 1_000_000;
  private long roundTripMillis;
  private int roundTrips;

  @BeforeEach
  void open() throws SQLException {
    database.setUrl(postgres.newDatabase() + "&currentSchema=public,pg_catalog");
    setClockBack("0");
    receiver = JdbcReceiver.open(database);
  }

  @Test
  void aLeaseThatHasEndedStaysEndedForEveryProcess() throws SQLException {
    Call late = effect(1, leaseOf(0));
    setClockBack("1 hour");

    assertThat(answer(late)).isEqualTo(Refusal.LEASE_EXPIRED);
    receiver = JdbcReceiver.open(database);
    assertThat(answer(late)).isEqualTo(Refusal.LEASE_EXPIRED);
    assertThat(answer(effect(1, leaseOf(60_000)))).isEqualTo(new Answer.Accepted(DONE));
  }

  @Test
  void aProcessThatStartsAfterwardsKnowsThatALeaseHasEnded() throws SQLException {
    Call late = effect(1, leaseOf(0));
    setClockBack("1 hour");
    receiver = JdbcReceiver.open(database);

    assertThat(answer(late)).isEqualTo(Refusal.LEASE_EXPIRED);
  }

  @Test
  void aProcessThatWasIdleWhileTheClockWasAheadKnowsThatALeaseHasEnded() throws SQLException {
    JdbcReceiver idle = receiver;
    leaseOf(0);
    setClockBack("-20 seconds");
    receiver = JdbcReceiver.open(database);
    Call late = effect(1, leaseOf(0));
    setClockBack("0");

    receiver = idle;
    assertThat(answer(late)).isEqualTo(Refusal.LEASE_EXPIRED);
  }

  @Test
  void aStepWhileACallTakesItsEffectLengthensNoLease() throws SQLException {
    Call late = effect(1, leaseOf(-1_000));
    sql(
        """
        CREATE FUNCTION step() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN %s; RETURN NEW; END $$;
        CREATE TRIGGER step BEFORE INSERT ON semel_effect FOR EACH ROW EXECUTE FUNCTION step()
        """
            .formatted(clockSetBackBy("1 hour")));

    assertThat(answer(late)).isEqualTo(Refusal.LEASE_EXPIRED);
  }

  @Test
  void processesThatHaveMetHonourEachOthersLeases() throws SQLException {
    JdbcReceiver[] processes = {receiver, JdbcReceiver.open(database), JdbcReceiver.open(database)};
    meet(processes);
    Position lease = leaseOf(60_000);

    for (int i = 0; i < processes.length; i++) {
      receiver = processes[i];
      assertThat(answer(effect(1 + i, lease))).isEqualTo(new Answer.Accepted(DONE));
    }
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.9, 0.917, 1.083, 1.1})
  void aClockWithinATenthOfTheTrueRateEndsNoLeaseEarly(double rate) throws SQLException {
    JdbcReceiver[] processes = startOnSetClocks(4);
    long sequence = 0;
    for (int renewal = 0; renewal < 6; renewal++) {
      Position lease = leaseOf(1_000);
      for (int call = 0; call < 12; call++) {
        pass(50, Math.round(50 * rate));
        receiver = processes[call % processes.length];
        assertThat(answer(effect(++sequence, lease))).isEqualTo(new Answer.Accepted(DONE));
      }
    }
  }

  @Test
  void processesThatAreSeldomCalledTakeEffectsAgainAfterOneCallEach() throws SQLException {
    JdbcReceiver[] processes = startOnSetClocks(8);
    pass(1_000, 1_083);
    Answer last = null;
    for (int attempt = 0; attempt < processes.length; attempt++) {
      receiver = processes[2 * attempt % processes.length];
      Position lease = leaseOf(1_000);
      pass(200, 217);
      for (DriftPoller.Poll poll : polls.values()) {
        poll.run();
      }
      receiver = processes[(2 * attempt + 1) % processes.length];
      last = answer(effect(1 + attempt, lease));
    }

    assertThat(last).isEqualTo(new Answer.Accepted(DONE));
  }

  @Test
  void aProcessThatPollsADistantDatabaseEndsNoMoreLeases() throws SQLException {
    assertThatPollsEndNoLease(40);
  }

  @Test
  @ExpectedToFail("Known issue: slewed-clock-stops-distant-receivers")
  void aProcessThatPollsADatabaseOnAnotherContinentEndsNoMoreLeases() throws SQLException {
    assertThatPollsEndNoLease(150);
  }

  private void assertThatPollsEndNoLease(long distanceMillis) throws SQLException {
    startOnSetClocks(1, distantDatabase(1.083));
    pass(1_000, 1_083);
    String identity = leaseOf(0).clock().clock();

    roundTripMillis = distanceMillis;
    for (int poll = 0; poll < 20; poll++) {
      pass(100, 108);
      for (DriftPoller.Poll each : polls.values()) {
        each.run();
      }
    }
    roundTripMillis = 0;

    assertThat(leaseOf(0).clock().clock()).isEqualTo(identity);
  }

  @Test
  void aCallThatCannotFollowTheClockIsRefused() throws SQLException {
    startOnSetClocks(1, distantDatabase(100));
    roundTripMillis = 40;

    assertThat(answer(new Call.Fence(SOURCE, 1))).isEqualTo(Refusal.UNAVAILABLE);
  }

  /** Time passes before each statement, and the clock's row must not be locked meanwhile. */
  private DataSource distantDatabase(double rate) {
    return proxy(
        DataSource.class,
        (pool, borrow, none) -> {
          Connection connection = database.getConnection();
          return proxy(
              Connection.class,
              (lent, method, arguments) -> {
                if (roundTripMillis > 0 && method.getName().endsWith("Statement")) {
                  assertThat(++roundTrips).as("round trips").isLessThan(200);
                  pass(roundTripMillis, Math.round(roundTripMillis * rate));
                  sql("SELECT clock FROM semel_lease WHERE cluster = -1 FOR UPDATE NOWAIT");
                }
                return method.invoke(connection, arguments);
              });
        });
  }

  @Test
  void aProcessThatWasIdleWhileAStepUndidADriftKnowsThatALeaseHasEnded() throws SQLException {
    JdbcReceiver idle = startOnSetClocks(2)[0];
    for (int call = 0; call < 50; call++) {
      pass(200, 220);
      leaseOf(0);
    }
    Call late = effect(1, leaseOf(1_000));
    pass(1_112, 112);

    receiver = idle;
    assertThat(answer(late)).isEqualTo(Refusal.LEASE_EXPIRED);
  }

  /** A new primary waits 1,112 ms for this lease. Another process keeps reading the clock. */
  @ParameterizedTest
  @ValueSource(ints = {0, 100, 115, 125})
  void smallStepsBackLengthenNoLeasePastANewPrimarysWait(int millisIn139) throws SQLException {
    JdbcReceiver other = startOnSetClocks(2)[0];
    pass(200, 235);
    Call late = effect(1, leaseOf(1_000));
    receiver = other;
    pass(0, -70);
    for (int call = 0; call < 8; call++) {
      leaseOf(0);
      pass(139, millisIn139);
    }

    assertThat(answer(late)).isEqualTo(Refusal.LEASE_EXPIRED);
  }

  /** Starts processes that have met, and whose clocks move only in {@link #pass}. */
  private JdbcReceiver[] startOnSetClocks(int count) throws SQLException {
    return startOnSetClocks(count, database);
  }

  private JdbcReceiver[] startOnSetClocks(int count, DataSource pool) throws SQLException {
    pass(0, 0);
    JdbcReceiver[] processes = new JdbcReceiver[count];
    for (int i = 0; i < count; i++) {
      int process = i;
      processes[i] =
          JdbcReceiver.open(
              pool, () -> MILLISECONDS.toNanos(ownMillis), poll -> polls.put(process, poll));
    }
    meet(processes);
    return processes;
  }

  private void meet(JdbcReceiver[] processes) throws SQLException {
    for (int call = 0; call < 2 * processes.length; call++) {
      receiver = processes[call % processes.length];
      leaseOf(0);
    }
  }

  private void pass(long millis, long onTheDatabase) throws SQLException {
    ownMillis += millis;
    databaseMillis += onTheDatabase;
    sql(CLOCK_IS + "to_timestamp(0) + interval '%d milliseconds'".formatted(databaseMillis));
  }

  private Position leaseOf(long millis) throws SQLException {
    Position shown = (Position) answer(new Call.Fence(SOURCE, 1));
    return new Position(
        shown.store(), 0, new ClockTime(shown.clock().clock(), shown.clock().millis() + millis));
  }

  private static Call effect(long sequence, Position lease) {
    return new Call.Effect(new EffectId(SOURCE, sequence), 1, lease.store(), 0, lease.clock(), 0);
  }

  private Answer answer(Call call) throws SQLException {
    return receiver.answer(call, transaction -> DONE);
  }

  private void setClockBack(String interval) throws SQLException {
    sql(clockSetBackBy(interval));
  }

  private static String clockSetBackBy(String interval) {
    return CLOCK_IS + "pg_catalog.clock_timestamp() - interval '%s'".formatted(interval);
  }

  private String sql(String text) throws SQLException {
    try (Connection connection = database.getConnection()) {
      return Postgres.sql(connection, text);
    }
  }
}
