package dev.semel.outbox.send;

import dev.semel.base.ByteWriter;
import dev.semel.base.Digests;
import dev.semel.format.effect.EffectProgress;
import dev.semel.format.effect.EffectRow;
import dev.semel.outbox.effect.DestinationState;
import dev.semel.outbox.effect.OpenEffect;
import dev.semel.outbox.effect.OpenEffect.Doubt;
import dev.semel.primary.port.DestinationChannel;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.port.Result;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupReply.Claimed;
import dev.semel.primary.request.GroupReply.Claimed.Standing;
import dev.semel.primary.request.GroupRequest.ClaimKey;
import dev.semel.primary.state.DecisionLog;
import java.nio.ByteBuffer;
import java.util.UUID;
import java.util.function.Consumer;

/**
 * Claims the keys that handlers choose. A provider takes any call with a known key for a repeat, so
 * a different call must not be sent with it, and an equal call's effect may have acted already.
 */
public record ChosenKeys(PrimaryPorts ports, DecisionLog log, DestinationState destinationState) {
  /** Begins the reason of an effect that is unknown because of its key. */
  private static final String TAKEN = "it was not sent, because its idempotency key belongs to";

  /** Whether the effect is unknown because its key belongs to a different call. */
  public static boolean isTaken(EffectRow row) {
    return row.progress() instanceof EffectProgress.Unknown(String why) && why.startsWith(TAKEN);
  }

  /** Runs {@code send} once the call may be made, or else gives {@code instead} the reason. */
  void beforeCall(OpenEffect effect, Runnable send, Consumer<Result.Unsent> instead) {
    claim(
        effect,
        reply -> {
          if (!(reply instanceof Claimed(Standing standing, String first))) {
            instead.accept(
                new Result.Unsent("the group that keeps its chosen key has not answered", false));
          } else if (standing == Standing.TAKEN) {
            instead.accept(
                new Result.Unsent(
                    TAKEN
                        + " a different call, of effect "
                        + first
                        + "; give each action its own key",
                    true));
          } else {
            send.run();
          }
        });
  }

  /**
   * Runs {@code judge} once it is known whether an equal call has claimed the key since. Such a
   * call may have overtaken this one, which makes a refusal mean only "in progress".
   */
  void beforeRefusal(OpenEffect effect, Runnable judge) {
    claim(
        effect,
        reply -> {
          if (reply instanceof Claimed) {
            judge.run();
          } else {
            beforeRefusal(effect, judge);
          }
        });
  }

  private void claim(OpenEffect effect, Consumer<GroupReply> then) {
    DestinationChannel channel = destinationState.channel();
    ByteBuffer key =
        hash(new ByteWriter().text(channel.origin()).text(effect.row().intent().idempotencyKey()));
    ByteBuffer call =
        hash(
            new ByteWriter()
                .text(channel.address())
                .text(effect.row().intent().head())
                .bytes(effect.body));
    ports.claim(
        new ClaimKey(
            new UUID(key.getLong(), key.getLong()),
            call.getLong(),
            effect.toString(),
            channel.destination().keyMemory().toSeconds()),
        reply -> {
          if (reply instanceof Claimed claimed && claimed.standing() == Standing.SHARED) {
            effect.addDoubt(Doubt.UNANSWERED);
          }
          if (!log.isStopped()) {
            then.accept(reply);
          }
        });
  }

  private static ByteBuffer hash(ByteWriter text) {
    return ByteBuffer.wrap(Digests.sha256().digest(text.toArray()));
  }
}
