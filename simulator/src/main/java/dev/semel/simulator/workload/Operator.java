package dev.semel.simulator.workload;

import dev.semel.engine.port.Answer;
import dev.semel.engine.report.EffectReport;
import dev.semel.engine.request.Reply;
import dev.semel.engine.request.Request;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.history.History;
import dev.semel.simulator.history.Provider;
import dev.semel.simulator.world.Rare;
import dev.semel.simulator.world.World;
import java.util.ArrayList;
import java.util.List;

/** Looks at each group's open effects now and then, and settles those that are unknown. */
public final class Operator {
  /** The outcome that the operator gives. No service gives it. */
  public static final int RESOLVED_STATUS = 410;

  private static final int PAGE = 50;
  private static final int TRIES = 4;

  private final World world;
  private final History history;
  private final Front front;

  /** What each group listed last, and when it was asked. */
  private final List<Listing> listings = new ArrayList<>();

  private record Listing(long askedNanos, List<EffectReport> effects) {}

  public Operator(World world, History history, Front front) {
    this.world = world;
    this.history = history;
    this.front = front;
  }

  public void start() {
    for (int group = 0; group < front.groups(); group++) {
      listings.add(new Listing(-1, List.of()));
      lookLater(group);
    }
  }

  /** Why the groups are not known to have had no open effect since then; empty if they are. */
  public List<String> openSince(long nanos) {
    for (int group = 0; group < listings.size(); group++) {
      Listing listing = listings.get(group);
      if (!listing.effects().isEmpty()) {
        return List.of("group " + group + " still lists " + listing.effects().getFirst());
      }
      if (listing.askedNanos() < nanos) {
        return List.of("group " + group + " has not listed its effects");
      }
    }
    return List.of();
  }

  private void lookLater(int group) {
    world.after(world.dice().millis(200, 800), () -> look(group));
  }

  private void look(int group) {
    long askedNanos = world.now();
    front.send(
        group,
        new Request.ListEffects(null, /* stuckOnly= */ false, null, PAGE),
        null,
        TRIES,
        reply -> {
          if (reply instanceof Reply.Effects listed) {
            listings.set(group, new Listing(askedNanos, listed.effects()));
            listed.effects().forEach(effect -> treat(group, effect));
          }
        });
    lookLater(group);
  }

  private void treat(int group, EffectReport effect) {
    boolean fenced = Provider.named(effect.destination()).isFenced();
    if (effect.state() == EffectReport.State.REFUSED) {
      front.send(
          group, new Request.DiscardEffect(effect.id(), effect.state()), null, TRIES, _ -> {});
    } else if (effect.state() == EffectReport.State.UNKNOWN && !fenced) {
      history.record(new Event.Resolving(effect.id()));
      Answer answer = new Answer(false, RESOLVED_STATUS, new byte[0]);
      front.send(
          group,
          new Request.ResolveEffect(effect.id(), answer, null, 0),
          null,
          TRIES,
          _ -> world.reached(Rare.UNKNOWN_EFFECT_RESOLVED));
    } else if (fenced && world.dice().chance(0.02)) {
      // Only a fenced effect is safe to retry without knowing whether it happened.
      front.send(group, new Request.RetryEffect(effect.id()), null, TRIES, _ -> {});
    }
  }
}
