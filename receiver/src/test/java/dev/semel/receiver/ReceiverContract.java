package dev.semel.receiver;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.receiver.Answer.Page;
import dev.semel.receiver.Answer.Refusal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What every store must do. */
abstract class ReceiverContract {
  static final Source SOURCE = new Source(0xfa85f64c1d23L, 17, 2);
  static final Outcome DONE = Outcome.of(200, "done");

  /** Decides a call, and gives its answer once that is durable. */
  abstract Answer answer(Call call, Supplier<Outcome> action) throws Exception;

  /** Drops everything in memory and opens the store again. */
  abstract void restart() throws Exception;

  abstract int randomSteps();

  @Test
  void aRepeatGetsTheFirstOutcomeAndDoesNotAct() throws Exception {
    Outcome declined = Outcome.of(402, "declined");
    assertThat(answer(effect(1, 1), () -> declined)).isEqualTo(new Answer.Accepted(declined));
    restart();
    assertThat(answer(effect(1, 2))).isEqualTo(new Answer.Duplicate(declined));
  }

  @Test
  void aRepeatWithAnotherBodyIsRefused() throws Exception {
    answer(effect(1, 1), () -> DONE);
    Call other = Call.Effect.of(new EffectId(SOURCE, 1), 1, store(), "other".getBytes(UTF_8));
    assertThat(answer(other)).isEqualTo(Refusal.DIFFERENT_BODY);
  }

  @Test
  void theFenceCoversEveryDestinationOfItsGroupAndNoOtherGroup() throws Exception {
    long view = (1L << 60) + 1;
    answer(effect(1, view), () -> DONE);
    restart();
    assertThat(answer(new Call.Fence(new Source(SOURCE.cluster(), 17, 3), view - 1)))
        .isEqualTo(new Answer.StaleView(view));
    Answer untouched = new Answer.Position(store(), 0);
    assertThat(answer(new Call.Fence(new Source(SOURCE.cluster(), 18, 2), 1))).isEqualTo(untouched);
    assertThat(answer(new Call.Fence(new Source(1, 17, 2), 1))).isEqualTo(untouched);
  }

  @Test
  void aCallForAnotherStoreChangesNothing() throws Exception {
    assertThat(answer(new Call.Effect(new EffectId(SOURCE, 1), 9, "other", 0)))
        .isEqualTo(Refusal.WRONG_STORE);
    assertThat(answer(new Call.Fence(SOURCE, 1))).isEqualTo(new Answer.Position(store(), 0));
  }

  @Test
  void anActionThatThrowsLeavesTheIdFree() throws Exception {
    Supplier<Outcome> failing =
        () -> {
          throw new IllegalStateException("broken");
        };
    assertThatThrownBy(() -> answer(effect(1, 1), failing)).hasMessage("broken");
    assertThat(answer(effect(1, 1), () -> DONE)).isEqualTo(new Answer.Accepted(DONE));
  }

  @Test
  void aPageOfLargeOutcomesStopsEarly() throws Exception {
    for (int sequence = 1; sequence <= 6; sequence++) {
      answer(effect(sequence, 1), () -> new Outcome(200, new byte[Outcome.MAX_BODY_BYTES]));
    }
    restart();
    Page page = (Page) answer(new Call.Taken(SOURCE, 1, store(), 0, 100, 100));
    assertThat(page.items()).extracting(Page.Item::sequence).containsExactly(1L, 2L, 3L, 4L);
    assertThat(page.through()).isEqualTo(4);
  }

  @Test
  void randomCallsAndRestartsMatchAPlainModel() throws Exception {
    Random random = new Random(1);
    Model model = new Model(store());
    Map<Class<?>, Integer> seen = new HashMap<>();
    for (int step = 0; step < randomSteps(); step++) {
      if (random.nextInt(100) == 0) {
        restart();
      }
      Call call = model.randomCall(random, step);
      Outcome outcome = Outcome.of(200 + random.nextInt(400), "x".repeat(random.nextInt(3)));
      Answer answer = answer(call, () -> outcome);
      assertThat(answer).as("step %d: %s", step, call).isEqualTo(model.answer(call, outcome));
      seen.merge(answer.getClass(), 1, Integer::sum);
    }
    // These actions commit with their IDs, so none is reserved.
    assertThat(seen)
        .containsOnlyKeys(
            Stream.of(Answer.class.getPermittedSubclasses())
                .filter(type -> type != Answer.Reserved.class)
                .toList());
  }

  @Test
  void onlyARunningLeaseOfThisClockTakesAnEffect() throws Exception {
    assertThat(answer(leased(1, 1, now()))).isEqualTo(Refusal.LEASE_EXPIRED);
    assertThat(answer(leased(1, 1, new ClockTime("another", inAnHour().millis()))))
        .isEqualTo(Refusal.LEASE_EXPIRED);
    assertThat(answer(new Call.Fence(SOURCE, 1))).isEqualTo(new Answer.Position(store(), 0));
    assertThat(answer(leased(1, 1, inAnHour()), () -> DONE)).isEqualTo(new Answer.Accepted(DONE));
  }

  /** The store may have been restored since, which the sender has yet to check for this source. */
  @Test
  void aRenewalCoversNoCallWhoseLeaseIsFromBeforeARestart() throws Exception {
    Call waiting = leased(1, 1, inAnHour());
    restart();
    answer(new Call.Fence(new Source(SOURCE.cluster(), SOURCE.group(), 9), 1, inAnHour()));

    assertThat(answer(waiting, () -> DONE)).isEqualTo(Refusal.LEASE_EXPIRED);
    assertThat(answer(leased(1, 1, now()), () -> DONE)).isEqualTo(new Answer.Accepted(DONE));
  }

  @Test
  void viewZeroHoldsALeaseAlthoughItNeverRaisedTheFence() throws Exception {
    assertThat(answer(leased(1, 0, inAnHour()), () -> DONE)).isEqualTo(new Answer.Accepted(DONE));
  }

  @Test
  void anEndedLeaseStopsNothingButNewEffects() throws Exception {
    answer(effect(1, 1), () -> DONE);
    ClockTime ended = now();
    Answer position = new Answer.Position(store(), 1);
    assertThat(answer(leased(1, 1, ended))).isEqualTo(new Answer.Duplicate(DONE));
    assertThat(answer(new Call.Fence(SOURCE, 1, ended))).isEqualTo(position);
    assertThat(answer(new Call.Closed(SOURCE, 1, store(), Ranges.of(1, 1), ended, 0)))
        .isEqualTo(position);
    assertThat(answer(leased(1, 1, ended))).isEqualTo(Refusal.CLOSED);
    assertThat(answer(effect(2, 1), () -> DONE)).isEqualTo(new Answer.Accepted(DONE));
  }

  @Test
  void anyCallRenewsTheLeaseOfItsGroupAndViewAlone() throws Exception {
    ClockTime ended = now();
    Source sibling = new Source(SOURCE.cluster(), SOURCE.group(), 9);
    List<Call> renewals =
        List.of(
            new Call.Fence(sibling, 1, inAnHour()),
            new Call.Closed(SOURCE, 2, store(), Ranges.EMPTY, inAnHour(), 0),
            leased(99, 3, inAnHour()));
    for (Call renewal : renewals) {
      long view = renewal.view();
      answer(new Call.Fence(new Source(SOURCE.cluster(), 18, 2), view, inAnHour()));
      assertThat(answer(leased(view, view, ended))).isEqualTo(Refusal.LEASE_EXPIRED);
      answer(new Call.Fence(SOURCE, view - 1, inAnHour()));
      assertThat(answer(leased(view, view, ended))).isEqualTo(Refusal.LEASE_EXPIRED);
      answer(renewal, () -> DONE);
      assertThat(answer(leased(view, view, ended), () -> DONE))
          .isEqualTo(new Answer.Accepted(DONE));
    }
  }

  @Test
  void aCallThatAcknowledgesMoreThanWasTakenFindsARestore() throws Exception {
    answer(effect(5, 1), () -> DONE);
    assertThat(answer(acknowledging(7, 6))).isEqualTo(Refusal.RESTORED);
    assertThat(answer(acknowledging(5, 6))).isEqualTo(Refusal.RESTORED);
    answer(new Call.Closed(SOURCE, 1, store(), Ranges.of(1, 6)));
    restart();
    assertThat(answer(acknowledging(7, 6))).isEqualTo(Refusal.RESTORED);
    assertThat(answer(acknowledging(7, 5), () -> DONE)).isEqualTo(new Answer.Accepted(DONE));
  }

  @Test
  void closingAnAcceptedEffectThatIsMissingFindsARestoreAndClosesNothing() throws Exception {
    answer(effect(1, 1), () -> DONE);
    answer(effect(3, 1), () -> DONE);
    assertThat(answer(new Call.Closed(SOURCE, 1, store(), Ranges.of(1, 3), null, 1)))
        .isEqualTo(Refusal.RESTORED);
    assertThat(answer(effect(1, 1))).isEqualTo(new Answer.Duplicate(DONE));

    Answer position = new Answer.Position(store(), 3);
    assertThat(answer(new Call.Closed(SOURCE, 1, store(), Ranges.of(1, 3), null, 2)))
        .isEqualTo(position);
    assertThat(answer(effect(2, 1))).isEqualTo(Refusal.CLOSED);
    assertThat(answer(new Call.Closed(SOURCE, 1, store(), Ranges.of(1, 3), null, 0)))
        .isEqualTo(position);
  }

  /** The receiver's time. As a lease, it has already ended. */
  ClockTime now() throws Exception {
    return ((Answer.Position) answer(new Call.Fence(new Source(0, 0, 0), 0))).clock();
  }

  ClockTime inAnHour() throws Exception {
    ClockTime now = now();
    return new ClockTime(now.clock(), now.millis() + 3_600_000);
  }

  Call.Effect leased(long sequence, long view, ClockTime lease) throws Exception {
    return Call.Effect.of(
        new EffectId(SOURCE, sequence), view, store(), "body".getBytes(UTF_8), lease, 0);
  }

  private Call.Effect acknowledging(long sequence, long acknowledged) throws Exception {
    return Call.Effect.of(
        new EffectId(SOURCE, sequence), 1, store(), "body".getBytes(UTF_8), null, acknowledged);
  }

  Answer answer(Call call) throws Exception {
    return answer(
        call,
        () -> {
          throw new AssertionError("the service acted on " + call);
        });
  }

  String store() throws Exception {
    return ((Answer.Position) answer(new Call.Fence(new Source(0, 0, 0), 0))).store();
  }

  Call.Effect effect(long sequence, long view) throws Exception {
    return Call.Effect.of(new EffectId(SOURCE, sequence), view, store(), "body".getBytes(UTF_8));
  }

  /** The specification for one source, with no thought for memory. */
  private static final class Model {
    private final String store;
    private final TreeMap<Long, Outcome> taken = new TreeMap<>();
    private final Set<Long> closed = new TreeSet<>();
    private long fence;
    private long highest;

    Model(String store) {
      this.store = store;
    }

    Call randomCall(Random random, int step) {
      long view = Math.max(0, fence + (random.nextInt(10) == 0 ? random.nextInt(3) - 1 : 0));
      long near = 1L + step + random.nextInt(150);
      long far = near + random.nextInt(random.nextInt(20) == 0 ? 140 : 3);
      return switch (random.nextInt(10)) {
        case 0 -> new Call.Fence(SOURCE, view);
        case 1 -> new Call.Closed(SOURCE, view, store, Ranges.of(near, far, far + 2, far + 2));
        case 2 -> new Call.Taken(SOURCE, view, store, near / 2, far, 1 + random.nextInt(200));
        default -> new Call.Effect(new EffectId(SOURCE, near), view, store, 7);
      };
    }

    Answer answer(Call call, Outcome outcome) {
      if (call.view() < fence) {
        return new Answer.StaleView(fence);
      }
      fence = call.view();
      if (call instanceof Call.Effect effect) {
        long sequence = effect.id().sequence();
        if (closed.contains(sequence)) {
          return Refusal.CLOSED;
        }
        highest = Math.max(highest, sequence);
        Outcome earlier = taken.putIfAbsent(sequence, outcome);
        return earlier == null ? new Answer.Accepted(outcome) : new Answer.Duplicate(earlier);
      }
      if (call instanceof Call.Taken ask) {
        List<Page.Item> items = new ArrayList<>();
        for (long sequence : taken.subMap(ask.after(), false, ask.through(), true).keySet()) {
          if (!closed.contains(sequence) && items.size() < ask.limit()) {
            items.add(new Page.Item(sequence, taken.get(sequence)));
          }
        }
        boolean full = items.size() == ask.limit();
        return new Page(items, full ? items.get(items.size() - 1).sequence() : ask.through());
      }
      if (call instanceof Call.Closed close) {
        for (int i = 0; i < close.ranges().count(); i++) {
          for (long s = close.ranges().first(i); s <= close.ranges().last(i); s++) {
            closed.add(s);
          }
        }
      }
      return new Answer.Position(store, highest);
    }
  }
}
