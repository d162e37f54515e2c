package dev.semel.receiver;

import static dev.semel.receiver.ReceiverContract.DONE;
import static dev.semel.receiver.ReceiverContract.SOURCE;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.receiver.Answer.Position;
import dev.semel.receiver.Answer.Refusal;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junitpioneer.jupiter.ExpectedToFail;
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
  @ExpectedToFail("Known issue: database-clock-set-back")
  void aProcessThatStartsAfterwardsKnowsThatALeaseHasEnded() throws SQLException {
    Call late = effect(1, leaseOf(0));
    setClockBack("1 hour");
    receiver = JdbcReceiver.open(database);

    assertThat(answer(late)).isEqualTo(Refusal.LEASE_EXPIRED);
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
    try (Connection connection = database.getConnection();
        Statement statement = connection.createStatement()) {
      statement.execute(
          "CREATE OR REPLACE FUNCTION public.clock_timestamp() RETURNS timestamptz"
              + " RETURN pg_catalog.clock_timestamp() - interval '%s'".formatted(interval));
    }
  }
}
