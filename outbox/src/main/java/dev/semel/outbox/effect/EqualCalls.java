package dev.semel.outbox.effect;

import dev.semel.format.FeatureLevel;
import dev.semel.primary.port.Result;
import dev.semel.primary.request.GroupReply.Claimed;
import dev.semel.primary.request.GroupReply.Claimed.Fate;
import dev.semel.primary.request.GroupReply.Claimed.Standing;
import dev.semel.primary.request.GroupReply.HolderFound.Activity;
import dev.semel.primary.request.GroupRequest;
import dev.semel.primary.request.GroupRequest.ClaimKey;
import dev.semel.primary.request.GroupRequest.ClaimKey.Purpose;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes an operator's decision on an effect wait for the equal calls that hold its chosen key, at
 * each of its hosts. A group that does not answer makes it wait too.
 */
public record EqualCalls(ChosenKeys keys) {
  /**
   * What equal calls mean for a change.
   *
   * @param mayHaveActed whether another effect may have done the action of one that is not unknown
   * @param objection why the change must not be made now, or null
   */
  public record Finding(boolean mayHaveActed, @Nullable String objection) {}

  /** A question in this name gets the first holder's, or the first claimant's if none is left. */
  private static final String NOBODY = "";

  /**
   * A walk over a key's holders starts again when the one that it has reached leaves. An earlier
   * release leads it in a circle, so it ends after this many.
   */
  private static final int MOST_STEPS = 40;

  private static final Set<Activity> ENDED = Set.of(Activity.CLOSED, Activity.ANSWERED);

  private static final String NOT_ITS_TURN =
      "an equal call that holds its key may have acted or may still act; resolve that effect first, or look at the service's records when it has ended";

  private static final String DONE =
      "the service has answered an equal call, and ignores its key, so a repeat would act again; look at the service's records, and resolve this effect";

  /** Why an effect whose key is another call's cannot be repeated. */
  public static final String TAKEN =
      "its key belongs to a different call, or to an equal one that may have acted at another address or account; look at the service's records there too, make the call yourself under another key if it is still wanted, and resolve this effect";

  private static final String UNANSWERED =
      "the group that keeps its chosen key must be asked about equal calls, and cannot answer; try again when that group is up and upgraded";

  /** Only a repeat changes what is known of the key. */
  public void ask(OpenEffect effect, GroupRequest.EffectChange change, Consumer<Finding> then) {
    if (change instanceof GroupRequest.RepeatEffect) {
      claimForRepeat(effect, why -> then.accept(new Finding(false, why)));
      return;
    }
    boolean givesUp =
        change instanceof GroupRequest.ResolveEffect resolve && !resolve.answer().succeeded();
    List<ClaimKey> hosts = givesUp ? hostsOf(effect) : List.of();
    keys.mayBeShared(
        effect.isUnknown() ? List.of() : keys.claims(effect, Purpose.READ),
        shared ->
            askHolders(
                effect,
                effect.isUnknown(),
                hosts,
                NOBODY,
                0,
                why -> then.accept(new Finding(shared, why))));
  }

  /**
   * Asks each holder after {@code last} whether it is calling.
   *
   * @param awaitsAll whether to wait for one that will call too. Only an unknown effect may, so
   *     that no two wait for each other.
   */
  private void askHolders(
      OpenEffect effect,
      boolean awaitsAll,
      List<ClaimKey> hosts,
      String last,
      int steps,
      Consumer<@Nullable String> then) {
    if (hosts.isEmpty()) {
      then.accept(null);
      return;
    }
    keys.askAll(
        List.of(hosts.getFirst().inNameOf(last)),
        claimed -> {
          if (claimed == null || steps == MOST_STEPS) {
            then.accept(UNANSWERED);
            return;
          }
          String next = claimed.first();
          if (claimed.standing() != Standing.SHARED || List.of(NOBODY, last).contains(next)) {
            askHolders(effect, awaitsAll, hosts.subList(1, hosts.size()), NOBODY, 0, then);
            return;
          } else if (next.equals(effect.id().toString())) {
            askHolders(effect, awaitsAll, hosts, next, steps + 1, then);
            return;
          }
          keys.find(
              next,
              activity -> {
                if (activity == Activity.CALLING) {
                  then.accept(
                      "the equal call of effect "
                          + next
                          + " may be running; look at the service's records when it has ended, and pause the destination if it never rests");
                } else if (activity == Activity.WAITING && awaitsAll) {
                  then.accept(
                      "the equal call of effect "
                          + next
                          + " is still to be made; resolve that effect first, or look at the service's records when it has ended");
                } else {
                  askHolders(effect, awaitsAll, hosts, next, steps + 1, then);
                }
              });
        });
  }

  /**
   * The operator's word holds as of now, so the key's lifetime starts again here and at no attempt.
   * If the provider ignores the key, each repeat would act. Holders then take turns in the order of
   * their claims, and a repeat claims before it is accepted, so at most one may be sent. Otherwise
   * the claim may take the key to another address or account, so no holder may be calling.
   */
  private void claimForRepeat(OpenEffect effect, Consumer<@Nullable String> then) {
    if (!keys.knowsPurposes()) {
      then.accept(null);
      return;
    }
    Consumer<@Nullable Claimed> onClaimed =
        claimed -> {
          if (claimed == null) {
            then.accept(UNANSWERED);
          } else if (claimed.standing() == Standing.TAKEN) {
            then.accept(TAKEN);
          } else {
            awaitOthers(effect, then);
          }
        };
    awaitOthers(
        effect,
        why -> {
          if (why == null) {
            keys.ask(effect, Purpose.REPEAT, onClaimed);
          } else {
            then.accept(why);
          }
        });
  }

  private void awaitOthers(OpenEffect effect, Consumer<@Nullable String> then) {
    if (keys.actsAtEachCall(effect)) {
      awaitTurn(effect, ENDED, hostsOf(effect), NOBODY, then);
    } else {
      askHolders(effect, false, hostsOf(effect), NOBODY, 0, then);
    }
  }

  /**
   * See {@link ChosenKeys#beforeCall}. A repeat must still have its turn at each attempt, because a
   * host may have been added since, at which an equal call came first. It passes none that has
   * ended there, since the operator's word is older than that call.
   */
  public void beforeCall(OpenEffect effect, Runnable send, Consumer<Result.Unsent> instead) {
    keys.beforeCall(
        effect,
        effect.row().repeats() == 0 ? send : () -> sendInTurn(effect, send, instead),
        instead);
  }

  private void sendInTurn(OpenEffect effect, Runnable send, Consumer<Result.Unsent> instead) {
    effect.key().setClaiming(true);
    awaitTurn(
        effect,
        Set.of(),
        effect.sharesKey() && keys.actsAtEachCall(effect) ? hostsOf(effect) : List.of(),
        NOBODY,
        why -> {
          effect.key().setClaiming(false);
          if (why == null) {
            send.run();
          } else {
            instead.accept(new Result.Unsent(why, !why.equals(UNANSWERED)));
          }
        });
  }

  private List<ClaimKey> hostsOf(OpenEffect effect) {
    return keys.level() >= FeatureLevel.ASKED_HOLDERS
        ? keys.claimsAs(NOBODY, effect, Purpose.READ)
        : List.of();
  }

  /** A first holder whose activity is among {@code passed} is made to leave. */
  private void awaitTurn(
      OpenEffect effect,
      Set<Activity> passed,
      List<ClaimKey> hosts,
      String left,
      Consumer<@Nullable String> then) {
    if (hosts.isEmpty()) {
      then.accept(null);
      return;
    }
    keys.askAll(
        hosts.subList(0, 1),
        claimed -> {
          if (claimed == null) {
            then.accept(UNANSWERED);
          } else if (claimed.standing() == Standing.SHARED && claimed.fate() == Fate.ANSWERED) {
            then.accept(DONE);
          } else if (claimed.standing() != Standing.SHARED
              || claimed.fate() == Fate.UNTOLD
              || List.of(effect.id().toString(), left).contains(claimed.first())) {
            awaitTurn(effect, passed, hosts.subList(1, hosts.size()), NOBODY, then);
          } else {
            keys.leaveIf(
                passed,
                effect,
                claimed.first(),
                hasLeft -> {
                  if (hasLeft) {
                    awaitTurn(effect, passed, hosts, claimed.first(), then);
                  } else {
                    then.accept(NOT_ITS_TURN);
                  }
                });
          }
        });
  }
}
