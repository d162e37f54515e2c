package dev.semel.outbox.effect;

import dev.semel.format.FeatureLevel;
import dev.semel.primary.request.GroupReply.Claimed.Fate;
import dev.semel.primary.request.GroupReply.Claimed.Standing;
import dev.semel.primary.request.GroupRequest.ClaimKey;
import dev.semel.primary.request.GroupRequest.ClaimKey.Purpose;
import java.util.List;
import java.util.function.Consumer;

/** Makes an operator's decision on an effect wait for the equal calls that hold its chosen key. */
public record EqualCalls(ChosenKeys keys) {
  /**
   * Tells {@code then} whether an operator must first settle an equal call, which may yet act. That
   * is asked only if the provider ignores the key, since a repeat would then act as well. Holders
   * take turns in the order of their claims, and a repeat claims before it is accepted, so at most
   * one may be sent and none waits for another that waits for it.
   */
  public void awaitsEqualCall(OpenEffect effect, boolean isRepeat, Consumer<Boolean> then) {
    if (keys.level() < FeatureLevel.ASKED_HOLDERS || !keys.actsAtEachCall(effect)) {
      then.accept(false);
      return;
    }
    List<ClaimKey> hosts = keys.claimsAs("", effect, Purpose.READ);
    awaitsTurn(
        effect,
        isRepeat,
        hosts,
        "",
        waits -> {
          if (waits || !isRepeat || ChosenKeys.isTaken(effect.row())) {
            then.accept(waits);
            return;
          }
          keys.askAll(
              keys.claims(effect, Purpose.REPEAT),
              claimed -> {
                if (claimed == null) {
                  then.accept(true);
                } else {
                  awaitsTurn(effect, isRepeat, hosts, "", then);
                }
              });
        });
  }

  /**
   * A question in nobody's name gets the first holder's, or the first claimant's if none is left. A
   * resolution asks the hosts only up to one where the effect is first. Beyond that one it could
   * wait for an effect that waits for it, and then neither could be settled.
   */
  private void awaitsTurn(
      OpenEffect effect,
      boolean isRepeat,
      List<ClaimKey> hosts,
      String left,
      Consumer<Boolean> then) {
    if (hosts.isEmpty()) {
      then.accept(false);
      return;
    }
    String self = effect.id().toString();
    keys.askAll(
        hosts.subList(0, 1),
        claimed -> {
          if (claimed == null
              || (!isRepeat
                  && claimed.standing() == Standing.SHARED
                  && claimed.first().equals(self))) {
            then.accept(claimed == null);
            return;
          } else if (claimed.standing() != Standing.SHARED
              || (claimed.fate() != Fate.OPEN && claimed.fate() != Fate.REFUSED)
              || List.of(self, left).contains(claimed.first())) {
            awaitsTurn(effect, isRepeat, hosts.subList(1, hosts.size()), "", then);
            return;
          }
          keys.leaveIfClosed(
              effect,
              claimed.first(),
              hasLeft -> {
                if (hasLeft) {
                  awaitsTurn(effect, isRepeat, hosts, claimed.first(), then);
                } else {
                  then.accept(true);
                }
              });
        });
  }
}
