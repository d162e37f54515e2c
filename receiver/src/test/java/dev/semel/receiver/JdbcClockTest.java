package dev.semel.receiver;

import static dev.semel.receiver.ReceiverContract.DONE;
import static dev.semel.receiver.ReceiverContract.SOURCE;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.receiver.Answer.Position;
import dev.semel.receiver.Answer.Refusal;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.postgresql.ds.PGSimpleDataSource;

/** Leases on a database whose clock is set back. A function of the test's stands for that clock. */
@Tag("external")
@Timeout(value = 3, unit = MINUTES)
class JdbcClockTest {
  @RegisterExtension static final Postgres postgres = new Postgres();

  private final PGSimpleDataSource database = new PGSimpleDataSource();
  private JdbcReceiver receiver;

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
    for (int call = 0; call < 2 * processes.length; call++) {
      receiver = processes[call % processes.length];
      leaseOf(0);
    }
    Position lease = leaseOf(60_000);

    for (int i = 0; i < processes.length; i++) {
      receiver = processes[i];
      assertThat(answer(effect(1 + i, lease))).isEqualTo(new Answer.Accepted(DONE));
    }
  }

  /** Build e92b62ad names the clock by the server's start, and looks only at the group's row. */
  @Test
  void leasesPassBothWaysBetweenThisBuildAndAnOlderOne() throws SQLException {
    leaseOf(0);
    setClockBack("1 hour");
    Position ours = leaseOf(60_000);
    String start =
        sql("SELECT to_hex((extract(epoch FROM pg_postmaster_start_time()) * 1e6)::bigint)");
    long endMillis = ours.clock().millis();

    Position theirs = new Position(ours.store(), 0, new ClockTime(start, endMillis - 1));
    assertThat(answer(effect(1, theirs))).isEqualTo(new Answer.Accepted(DONE));
    assertThat(answer(effect(2, ours))).isEqualTo(new Answer.Accepted(DONE));
    assertThat(
            sql("SELECT clock || '.' || end_millis FROM semel_lease WHERE grp = " + SOURCE.group()))
        .isEqualTo(start + '.' + endMillis);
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
    return "CREATE OR REPLACE FUNCTION public.clock_timestamp() RETURNS timestamptz"
        + " RETURN pg_catalog.clock_timestamp() - interval '%s'".formatted(interval);
  }

  private String sql(String text) throws SQLException {
    try (Connection connection = database.getConnection()) {
      return Postgres.sql(connection, text);
    }
  }
}
