package dev.semel.simulator.workload;

import dev.semel.primary.report.EffectReport;
import dev.semel.primary.report.EffectReport.State;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.simulator.history.EmittedEffect;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.history.History;
import dev.semel.simulator.history.Provider;
import dev.semel.simulator.history.Resolution;
import dev.semel.simulator.service.ProviderLedger;
import dev.semel.simulator.service.ProviderLedger.Finding;
import dev.semel.simulator.world.Prng;
import dev.semel.simulator.world.Rare;
import dev.semel.simulator.world.World;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/**
 * An honest operator. It lists each group's open effects now and then, looks one up in the
 * service's records some time later, and decides by what it finds. It does not remember which
 * effects it is already deciding, so its decisions race with each other, and it sends some twice.
 */
public final class FakeOperator {
  private static final int PAGE = 50;
  private static final int TRIES = 4;

  private final World world;
  private final Prng prng;
  private final History history;
  private final FakeClient client;
  private final ProviderLedger ledger;

  /** What each group listed last, and when it was asked. */
  private final List<Listing> listings = new ArrayList<>();

  /** How often it gives up an effect or an outcome that Semel is still working on. */
  private double giveUpChance;

  private Predicate<EffectReport> mayStayOpen = _ -> false;

  private record Listing(long askedNanos, List<EffectReport> effects) {}

  public FakeOperator(World world, History history, FakeClient client, ProviderLedger ledger) {
    this.world = world;
    this.prng = world.prng();
    this.history = history;
    this.client = client;
    this.ledger = ledger;
  }

  public void start() {
    giveUpChance = prng.oneOf(0.0, 0.0, 0.03, 0.3);
    for (int group = 0; group < client.groups(); group++) {
      listings.add(new Listing(-1, List.of()));
      listLater(group);
    }
  }

  /** From now on it does only what needs an operator, so that it cannot hide a stall. */
  public void stopInterfering() {
    giveUpChance = 0;
  }

  /**
   * Some nodes will never answer again. It cannot remove them, so what they may yet send stays
   * open. So does a call that has not acted, and whose deadline its group's clocks cannot decide.
   */
  public void onNodesGone(BiPredicate<Integer, Long> isUndecidable) {
    mayStayOpen =
        effect ->
            awaitsASilentNode(effect)
                || (!effect.mayHaveActed()
                    && !effect.notAfter().isEmpty()
                    && isUndecidable.test(
                        effect.id().group(), Instant.parse(effect.notAfter()).toEpochMilli()));
  }

  /** Why the groups are not known to have had no open effect since then; empty if they are. */
  public List<String> openSince(long nanos) {
    for (int group = 0; group < listings.size(); group++) {
      Listing listing = listings.get(group);
      List<EffectReport> open = listing.effects().stream().filter(mayStayOpen.negate()).toList();
      if (!open.isEmpty()) {
        return List.of("group " + group + " still lists " + open.getFirst());
      }
      if (listing.askedNanos() < nanos) {
        return List.of("group " + group + " has not listed its effects");
      }
    }
    return List.of();
  }

  private void listLater(int group) {
    world.after(prng.millis(200, 800), () -> list(group));
  }

  private void list(int group) {
    long askedNanos = world.now();
    client.send(
        group,
        new GroupRequest.ListEffects(null, /* stuckOnly= */ false, null, PAGE),
        null,
        TRIES,
        reply -> {
          if (reply instanceof GroupReply.Effects listed) {
            listings.set(group, new Listing(askedNanos, listed.effects()));
            listed
                .effects()
                .forEach(seen -> world.after(prng.millis(1, 1_500), () -> handle(seen)));
          }
        });
    if (world.stuckRuns().count() > 0) {
      client.send(group, new GroupRequest.ListBars(), null, TRIES, reply -> lift(group, reply));
    }
    listLater(group);
  }

  /** A fenced effect, or one that has had no call, needs no former primary. */
  private static boolean awaitsASilentNode(EffectReport effect) {
    return effect.mayHaveActed()
        && !Provider.named(effect.destination()).isFenced()
        && effect.detail().contains("have been silent since");
  }

  private void lift(int group, GroupReply reply) {
    if (reply instanceof GroupReply.BarList(var bars) && !bars.isEmpty() && prng.chance(0.2)) {
      GroupRequest lift = new GroupRequest.LiftBar(prng.pick(bars).id());
      client.send(group, lift, null, TRIES, _ -> world.reached(Rare.BAR_LIFTED));
    }
  }

  private void handle(EffectReport seen) {
    State state = seen.state();
    Finding finding = ledger.lookUp(EmittedEffect.numberIn(seen.path()));
    boolean misnamed = Provider.named(seen.destination()).mistakenName().equals(seen.destination());
    if (state == State.REFUSED || (state == State.OUTCOME_PENDING && prng.chance(giveUpChance))) {
      send(seen, new GroupRequest.DiscardEffect(seen.id(), state), Rare.EFFECT_DISCARDED);
    } else if (state == State.UNKNOWN) {
      settle(seen, finding);
    } else if (misnamed || prng.chance(giveUpChance)) {
      resolve(seen, resolutionOf(finding, Resolution.GIVEN_UP), Rare.OPEN_EFFECT_GIVEN_UP);
    } else if (prng.chance(0.02)) {
      send(seen, new GroupRequest.RetryEffect(seen.id()), Rare.EFFECT_RETRIED);
    }
  }

  /** Semel has said that it makes no more calls for this effect, so the records are final. */
  private void settle(EffectReport seen, Finding finding) {
    if (finding == Finding.NOTHING && prng.nextBoolean()) {

      send(
          seen,
          new GroupRequest.RepeatEffect(seen.id(), seen.repeats()),
          Rare.UNKNOWN_EFFECT_REPEATED);
    } else if (finding != Finding.UNDER_WAY) {
      resolve(seen, resolutionOf(finding, Resolution.REFUSED), Rare.UNKNOWN_EFFECT_RESOLVED);
    }
  }

  private static Resolution resolutionOf(Finding finding, Resolution withoutVerdict) {
    return switch (finding) {
      case DONE -> Resolution.SUCCEEDED;
      case DECLINED -> Resolution.REFUSED;
      case NOTHING, UNDER_WAY -> withoutVerdict;
    };
  }

  private void resolve(EffectReport seen, Resolution resolution, Rare branch) {
    State expected = prng.chance(0.7) ? seen.state() : null;
    send(
        seen,
        new GroupRequest.ResolveEffect(seen.id(), resolution.answer(), expected, seen.repeats()),
        branch);
  }

  private void send(EffectReport seen, GroupRequest.EffectChange change, Rare branch) {
    history.record(new Event.Deciding(EmittedEffect.numberIn(seen.path()), change));
    Runnable send =
        () -> client.send(seen.id().group(), change, null, TRIES, reply -> count(reply, branch));
    send.run();
    if (prng.chance(0.2)) {
      world.after(prng.millis(1, 3_000), send);
    }
  }

  private void count(GroupReply reply, Rare branch) {
    if (reply instanceof GroupReply.Effects) {
      world.reached(branch);
    } else if (reply instanceof GroupReply.Failure failure
        && failure.problem() == GroupReply.Problem.CONFLICT) {
      world.reached(Rare.STALE_DECISION_REFUSED);
    }
  }
}
