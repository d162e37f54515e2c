package dev.semel.outbox.effect;

import dev.semel.base.ByteWriter;
import dev.semel.base.Digests;
import dev.semel.format.FeatureLevel;
import dev.semel.format.effect.EffectField;
import dev.semel.format.effect.EffectProgress;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.Intent;
import dev.semel.primary.port.Destination;
import dev.semel.primary.port.DestinationChannel;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.port.Result;
import dev.semel.primary.request.GroupReply.Claimed;
import dev.semel.primary.request.GroupReply.Claimed.Fate;
import dev.semel.primary.request.GroupReply.Claimed.Standing;
import dev.semel.primary.request.GroupRequest.ClaimKey;
import dev.semel.primary.request.GroupRequest.ClaimKey.Purpose;
import dev.semel.primary.state.DecisionLog;
import dev.semel.primary.state.Waiter;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Claims the keys that handlers choose. A provider takes any call with a known key for a repeat, so
 * a different call must not be sent with it, and an equal call's effect may have acted already.
 */
public record ChosenKeys(
    PrimaryPorts ports, DecisionLog log, DestinationState destinationState, ProgressLog progress) {
  /** Begins the reason of an effect that is unknown because of its key. */
  private static final String TAKEN = "it was not sent, because its idempotency key belongs to";

  /** Why a cancelled effect can be neither withdrawn nor sent. */
  public static final String UNSETTLED =
      "it is cancelled and was not sent, but another effect with its key may have acted";

  private static final String UNANSWERED = "the group that keeps its chosen key has not answered";

  /** Whether the effect is unknown because its key belongs to a different call. */
  public static boolean isTaken(EffectRow row) {
    return row.progress() instanceof EffectProgress.Unknown(String why) && why.startsWith(TAKEN);
  }

  /** Runs {@code send} once the call may be made, or else gives {@code instead} the reason. */
  public void beforeCall(OpenEffect effect, Runnable send, Consumer<Result.Unsent> instead) {
    Purpose purpose =
        effect.row().repeats() > 0
            ? Purpose.REPEAT
            : effect.key().hasReleased() && !effect.isInDoubt() ? Purpose.RELEASE : Purpose.CALL;
    ask(
        effect,
        purpose,
        claimed -> {
          if (claimed == null) {
            instead.accept(new Result.Unsent(UNANSWERED, false));
          } else if (purpose == Purpose.RELEASE && effect.key().isUnsettled()) {
            instead.accept(new Result.Unsent(UNSETTLED, true));
          } else if (claimed.standing() == Standing.TAKEN && purpose != Purpose.RELEASE) {
            instead.accept(
                new Result.Unsent(
                    TAKEN
                        + " a different call, address or account, of effect "
                        + claimed.first()
                        + "; give each action its own key",
                    true));
          } else {
            send.run();
          }
        });
  }

  /**
   * Runs {@code judge} once it is known whether an equal call has claimed the key since. Such a
   * call may have overtaken this one, which makes a refusal mean only "in progress", and a
   * duplicate its own.
   */
  public void beforeVerdict(OpenEffect effect, Purpose purpose, Runnable judge) {
    ask(
        effect,
        purpose,
        claimed -> {
          if (claimed != null) {
            judge.run();
          } else {
            beforeVerdict(effect, purpose, judge);
          }
        });
  }

  /**
   * Gives a cancelled effect's key back. Tells {@code then} false if it must ask again later, since
   * another holder may yet act or give up.
   */
  public void release(OpenEffect effect, Consumer<Boolean> then) {
    ask(
        effect,
        Purpose.RELEASE,
        claimed -> {
          KeyStanding key = effect.key();
          if (claimed == null) {
            effect.explain(UNANSWERED);
          } else if (key.awaitsReport()
              && destinationState.time().likelyMillis() < key.expiresMillis()) {
            effect.explain("it is cancelled, and waits for the end of another effect with its key");
          } else {
            key.onReleased();
          }
          then.accept(key.hasReleased());
        });
  }

  /** Tells the key's group at once of a verdict that the provider will repeat. */
  public void onVerdict(OpenEffect effect, boolean succeeded) {
    // After doubt, a refusal is a verdict only if it is a replay.
    if (succeeded || effect.isActionInDoubt()) {
      reportsOf(effect, Purpose.ANSWERED).forEach(this::report);
    } else {
      effect.onRefused();
    }
  }

  /**
   * Tells it of another end once that has committed. Until then the next primary could call again.
   */
  public void onClosing(OpenEffect effect) {
    Purpose purpose = effect.key().lastReport();
    if (purpose == null) {
      return;
    }
    List<ClaimKey> reports = reportsOf(effect, purpose);
    log.await(
        new Waiter() {
          @Override
          public void release() {
            reports.forEach(ChosenKeys.this::report);
          }

          @Override
          public void abandon(boolean mayCommit) {
            // It stays a holder, which errs towards doubt.
          }
        });
  }

  private List<ClaimKey> reportsOf(OpenEffect effect, Purpose purpose) {
    DestinationChannel channel = destinationState.channel();
    return channel.destination().origins().stream()
        .map(origin -> claim(channel, origin, effect.sequence, effect.row(), purpose))
        .toList();
  }

  private void report(ClaimKey claim) {
    if (!log.isStopped() && knowsPurposes()) {
      ports.claim(
          claim,
          reply -> {
            if (!(reply instanceof Claimed)) {
              report(claim);
            }
          });
    }
  }

  /**
   * The question whether another effect may have done this one's action. Any thread may call it.
   */
  public static ClaimKey question(DestinationChannel channel, long sequence, EffectRow row) {
    return claim(channel, channel.origin(), sequence, row, Purpose.READ);
  }

  /** Answers such a question, with yes if the key's group does not. */
  public void mayBeShared(ClaimKey question, Consumer<Boolean> then) {
    if (!knowsPurposes()) {
      then.accept(true);
      return;
    }
    ports.claim(
        question,
        reply -> {
          if (!log.isStopped()) {
            then.accept(
                !(reply instanceof Claimed claimed) || claimed.standing() == Standing.SHARED);
          }
        });
  }

  /**
   * Reads the key of an effect that must wait, since another effect's claim may end before this
   * one's turn comes. {@code fetch} gives the effect again if it is still open.
   */
  public void lookAhead(OpenEffect effect, Consumer<Consumer<OpenEffect>> fetch) {
    if (!knowsPurposes()) {
      return;
    }
    ports.claim(
        question(destinationState.channel(), effect.sequence, effect.row()),
        reply -> {
          if (!log.isStopped()
              && reply instanceof Claimed claimed
              && claimed.standing() == Standing.SHARED) {
            fetch.accept(open -> logEnd(open, claimed.expiresMillis()));
          }
        });
  }

  /** Once the key has expired, a missing claim may only have ended, and proves nothing. */
  public boolean wasSharedToItsEnd(EffectRow row) {
    long endMillis = row.fields().number(EffectField.SHARED_KEY_END);
    return endMillis != 0
        && row.repeats() == 0
        && endMillis <= destinationState.time().likelyMillis();
  }

  private void hear(OpenEffect effect, Claimed claimed) {
    if (wasSharedToItsEnd(effect.row())) {
      effect
          .key()
          .onAnswer(true, effect.row().fields().number(EffectField.SHARED_KEY_END), Fate.UNTOLD);
      return;
    }
    boolean shared = claimed.standing() == Standing.SHARED;
    effect.key().onAnswer(shared, claimed.expiresMillis(), claimed.fate());
    logEnd(effect, shared ? claimed.expiresMillis() : 0);
  }

  private void logEnd(OpenEffect effect, long endMillis) {
    EffectRow row = effect.row();
    if (endMillis != Long.MAX_VALUE
        && endMillis != row.fields().number(EffectField.SHARED_KEY_END)
        && row.repeats() == 0
        && effect.stage() != OpenEffect.Stage.CLOSED
        && !effect.isAnswered()) {
      progress.amend(
          effect, row.withFields(row.fields().with(EffectField.SHARED_KEY_END, endMillis)));
    }
  }

  /** If not, any question about a key would claim it. */
  public boolean knowsPurposes() {
    return Math.min(log.featureLevel(), ports.peersLevel()) >= FeatureLevel.RECORDED_DOUBTS;
  }

  /**
   * An application cannot choose which of a destination's URLs it gets, so all their hosts count.
   */
  private void ask(OpenEffect effect, Purpose purpose, Consumer<@Nullable Claimed> then) {
    List<String> origins = destinationState.channel().destination().origins();
    askAt(
        origins,
        effect,
        purpose,
        null,
        claimed -> {
          if (claimed != null) {
            hear(effect, claimed);
          }
          then.accept(claimed);
        });
  }

  /** Passes on the gravest of the answers, or null if one is missing. */
  private void askAt(
      List<String> origins,
      OpenEffect effect,
      Purpose purpose,
      @Nullable Claimed gravest,
      Consumer<@Nullable Claimed> then) {
    if (origins.isEmpty() || (gravest != null && gravest.standing() == Standing.TAKEN)) {
      then.accept(gravest);
      return;
    }
    send(
        claim(
            destinationState.channel(), origins.getFirst(), effect.sequence, effect.row(), purpose),
        purpose == Purpose.RELEASE || knowsPurposes(),
        claimed -> {
          if (claimed == null) {
            then.accept(null);
            return;
          }
          boolean isGraver =
              gravest == null || claimed.standing().compareTo(gravest.standing()) > 0;
          askAt(
              origins.subList(1, origins.size()),
              effect,
              purpose,
              isGraver ? claimed : gravest,
              then);
        });
  }

  /**
   * The key's group may be on nodes of an earlier release that this one does not hear. They read
   * only the old form, which claims the key, and whose answer lacks the time that a shared key
   * needs.
   */
  private void send(ClaimKey claim, boolean withUse, Consumer<@Nullable Claimed> then) {
    Purpose purpose = Objects.requireNonNull(claim.use()).purpose();
    ports.claim(
        withUse ? claim : new ClaimKey(claim.key(), claim.call(), claim.effect(), claim.seconds()),
        reply -> {
          if (log.isStopped()) {
            return;
          } else if (reply instanceof Claimed claimed) {
            then.accept(claimed);
          } else if (withUse && purpose != Purpose.RELEASE) {
            send(
                claim,
                false,
                old -> {
                  if (old == null) {
                    then.accept(null);
                  } else {
                    sendAgain(claim, old, then);
                  }
                });
          } else {
            then.accept(null);
          }
        });
  }

  /** The group has answered the old form, and may only have been down before. */
  private void sendAgain(ClaimKey claim, Claimed old, Consumer<@Nullable Claimed> then) {
    ports.claim(
        claim,
        reply -> {
          if (!log.isStopped()) {
            then.accept(
                reply instanceof Claimed claimed
                    ? claimed
                    : old.standing() == Standing.SHARED ? null : old);
          }
        });
  }

  private static ClaimKey claim(
      DestinationChannel channel, String origin, long sequence, EffectRow row, Purpose purpose) {
    Destination destination = channel.destination();
    Intent intent = row.intent();
    ByteBuffer key = hash(new ByteWriter().text(origin).text(intent.idempotencyKey()));
    ByteBuffer call =
        hash(new ByteWriter().text(channel.address()).text(intent.head()).bytes(intent.body()));
    long request = hash(new ByteWriter().text(intent.head()).bytes(intent.body())).getLong();
    // It is short, so that a copy of the log cannot confirm a guess at a strong secret.
    int account =
        hash(new ByteWriter().text(channel.address()).int64(destination.account().getAsLong()))
                .getInt()
            | 1;
    long sinceMillis = row.progress() instanceof EffectProgress.Marked mark ? mark.wallMillis() : 0;
    return new ClaimKey(
        new UUID(key.getLong(), key.getLong()),
        call.getLong(),
        channel.effectId(sequence).toString(),
        destination.keyMemory().toSeconds(),
        new ClaimKey.Use(
            purpose, request, account, sinceMillis, destination.keyLifetime().toMillis()));
  }

  private static ByteBuffer hash(ByteWriter text) {
    return ByteBuffer.wrap(Digests.sha256().digest(text.toArray()));
  }
}
