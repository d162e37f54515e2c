package dev.semel.outbox.effect;

import dev.semel.format.FeatureLevel;
import dev.semel.format.effect.EffectId;
import dev.semel.format.effect.EffectProgress;
import dev.semel.format.effect.EffectRow;
import dev.semel.primary.port.Destination;
import dev.semel.primary.port.DestinationChannel;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.port.Result;
import dev.semel.primary.request.GroupReply.Claimed;
import dev.semel.primary.request.GroupReply.Claimed.Fate;
import dev.semel.primary.request.GroupReply.Claimed.Standing;
import dev.semel.primary.request.GroupReply.HolderFound;
import dev.semel.primary.request.GroupReply.HolderFound.Activity;
import dev.semel.primary.request.GroupRequest.ClaimKey;
import dev.semel.primary.request.GroupRequest.ClaimKey.Purpose;
import dev.semel.primary.request.GroupRequest.FindHolder;
import dev.semel.primary.state.DecisionLog;
import dev.semel.primary.state.Waiter;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Claims the keys that handlers choose. A provider takes any call with a known key for a repeat, so
 * a different call must not be sent with it, and an equal call's effect may have acted already.
 */
public record ChosenKeys(PrimaryPorts ports, DecisionLog log, DestinationState destinationState) {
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
    Purpose purpose = Purpose.CALL;
    if (effect.key().hasReleased() && !effect.isInDoubt() && effect.row().repeats() == 0) {
      purpose = Purpose.RELEASE;
    } else if (mayStandAside(effect) && actsAtEachCall(effect)) {
      purpose = Purpose.ALONE;
    }
    claim(effect, purpose, send, instead);
  }

  private boolean mayStandAside(OpenEffect effect) {
    return !effect.isInDoubt()
        && effect.row().repeats() == 0
        && level() >= FeatureLevel.ASKED_HOLDERS;
  }

  boolean actsAtEachCall(OpenEffect effect) {
    Destination destination = destinationState.channel().destination();
    return !destination.honoursKey(effect.row().intent())
        && destination.replies().isPost(effect.shape);
  }

  private void claim(
      OpenEffect effect, Purpose purpose, Runnable send, Consumer<Result.Unsent> instead) {
    effect.key().setClaiming(true);
    ask(
        effect,
        purpose,
        claimed -> {
          effect.key().setClaiming(false);
          if (claimed == null) {
            instead.accept(new Result.Unsent(UNANSWERED, false));
          } else if (purpose == Purpose.RELEASE && effect.key().isUnsettled()) {
            instead.accept(new Result.Unsent(UNSETTLED, true));
          } else if (claimed.standing() != Standing.TAKEN || purpose == Purpose.RELEASE) {
            send.run();
          } else if (effect.row().repeats() > 0) {
            // Unlike a call that is taken, it can be repeated again, which may take the key along.
            instead.accept(
                new Result.Unsent(
                    "its key is now held for a different call, address or account", true));
          } else if (purpose == Purpose.CALL
              && claimed.fate() == Fate.OPEN
              && mayStandAside(effect)) {
            claim(effect, Purpose.ALONE, () -> instead.accept(afterMove(effect, claimed)), instead);
          } else {
            instead.accept(taken(claimed));
          }
        });
  }

  /**
   * Equal calls hold the key for a former address or account. Each that has not acted stands aside,
   * and the last takes the key along, so that the others can share it again.
   */
  private Result.Unsent afterMove(OpenEffect effect, Claimed former) {
    if (awaitsHolder(effect.key())) {
      leaveIfClosed(effect, former.first());
    } else if (effect.sharesKey()) {
      return taken(former);
    }
    return new Result.Unsent("an equal call holds its key for another address or account", false);
  }

  private boolean awaitsHolder(KeyStanding key) {
    return key.awaitsReport() && destinationState.time().likelyMillis() < key.expiresMillis();
  }

  private static Result.Unsent taken(Claimed claimed) {
    return new Result.Unsent(
        TAKEN
            + " a different call, address or account, of effect "
            + claimed.first()
            + "; give each action its own key",
        true);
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
          } else if (awaitsHolder(key)) {
            effect.explain("it is cancelled, and waits for the end of another effect with its key");
            leaveIfClosed(effect, claimed.first());
          } else {
            key.onReleased();
          }
          then.accept(key.hasReleased());
        });
  }

  /** A holder that has closed reports nothing more, whether it had no verdict or that was lost. */
  private void leaveIfClosed(OpenEffect waiting, String holder) {
    if (level() >= FeatureLevel.ASKED_HOLDERS) {
      leaveIf(Set.of(Activity.CLOSED), waiting, holder, _ -> {});
    }
  }

  void leaveIf(Set<Activity> ended, OpenEffect waiting, String holder, Consumer<Boolean> hasLeft) {
    find(
        holder,
        activity -> {
          if (ended.contains(activity)) {
            askAll(claimsAs(holder, waiting, Purpose.LEAVE), it -> hasLeft.accept(it != null));
          } else {
            hasLeft.accept(false);
          }
        });
  }

  /** A holder whose group does not answer may be calling. */
  void find(String holder, Consumer<Activity> then) {
    ports.claim(
        new FindHolder(EffectId.parse(holder)),
        reply -> {
          if (!log.isStopped()) {
            then.accept(reply instanceof HolderFound found ? found.activity() : Activity.CALLING);
          }
        });
  }

  /** Passes on an answer that is shared if there is one, or null if one is missing. */
  void askAll(List<ClaimKey> claims, Consumer<@Nullable Claimed> then) {
    askEach(claims, this::sendAsItIs, Standing.SHARED, null, then);
  }

  List<ClaimKey> claimsAs(String name, OpenEffect effect, Purpose purpose) {
    return claims(effect, purpose).stream().map(own -> own.inNameOf(name)).toList();
  }

  /** Tells the key's group at once of a verdict that the provider will repeat. */
  public void onVerdict(OpenEffect effect, boolean succeeded) {
    // After doubt, a refusal is a verdict only if it is a replay.
    if (succeeded || effect.isActionInDoubt()) {
      claims(effect, Purpose.ANSWERED).forEach(this::report);
    } else {
      effect.onRefused();
    }
  }

  /**
   * Tells it of a refusal once that has committed. Until then the next primary could call again.
   */
  public void onClosing(OpenEffect effect) {
    if (!effect.key().isRefused()) {
      return;
    }
    List<ClaimKey> reports = claims(effect, Purpose.REFUSED);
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
  public List<ClaimKey> question(DestinationChannel channel, long sequence, EffectRow row) {
    return claims(channel, sequence, row, Purpose.READ);
  }

  /** Answers such a question, with yes if the key's group does not. */
  public void mayBeShared(List<ClaimKey> question, Consumer<Boolean> then) {
    if (question.isEmpty() || !knowsPurposes()) {
      then.accept(!question.isEmpty());
      return;
    }
    askAll(question, it -> then.accept(it == null || it.standing() == Standing.SHARED));
  }

  /** If not, any question about a key would claim it. */
  public boolean knowsPurposes() {
    return level() >= FeatureLevel.RECORDED_DOUBTS;
  }

  /** A node that has just started knows no peer's level, which must not switch any check off. */
  int level() {
    int heard = ports.peersLevel();
    return heard == 0 ? log.featureLevel() : Math.min(log.featureLevel(), heard);
  }

  void ask(OpenEffect effect, Purpose purpose, Consumer<@Nullable Claimed> then) {
    askEach(
        claims(effect, purpose),
        this::send,
        // A different call at one host stops a call, but does not undo the action at another.
        purpose == Purpose.RELEASE ? Standing.SHARED : Standing.TAKEN,
        null,
        claimed -> {
          if (claimed != null) {
            boolean shared = claimed.standing() == Standing.SHARED;
            effect.key().onAnswer(shared, claimed.expiresMillis(), claimed.fate());
          }
          then.accept(claimed);
        });
  }

  /** Passes on the gravest of the answers, or null if one is missing. */
  private void askEach(
      List<ClaimKey> claims,
      BiConsumer<ClaimKey, Consumer<@Nullable Claimed>> sender,
      Standing worst,
      @Nullable Claimed gravest,
      Consumer<@Nullable Claimed> then) {
    boolean isWorst = gravest != null && gravest.standing() == worst;
    if (claims.isEmpty() || (isWorst && worst == Standing.TAKEN)) {
      then.accept(gravest);
      return;
    }
    sender.accept(
        claims.getFirst(),
        claimed -> {
          if (claimed == null) {
            then.accept(null);
            return;
          }
          boolean isGraver =
              gravest == null
                  || (!isWorst
                      && claimed.standing() != Standing.SOLE
                      && claimed.standing() != gravest.standing());
          askEach(
              claims.subList(1, claims.size()), sender, worst, isGraver ? claimed : gravest, then);
        });
  }

  /**
   * Nodes that share no group hear each other only once a claim has gone unanswered. If that shows
   * a node which needs the old form, the claim is sent again at once, while the node is heard.
   */
  private void send(ClaimKey claim, Consumer<@Nullable Claimed> then) {
    boolean isOldForm = needsOldForm(claim);
    sendAsItIs(
        isOldForm ? oldForm(claim) : claim,
        claimed -> {
          if (claimed == null && !isOldForm && needsOldForm(claim)) {
            send(claim, then);
          } else {
            then.accept(claimed);
          }
        });
  }

  private void sendAsItIs(ClaimKey claim, Consumer<@Nullable Claimed> then) {
    ports.claim(
        claim,
        reply -> {
          if (!log.isStopped()) {
            then.accept(reply instanceof Claimed claimed ? claimed : null);
          }
        });
  }

  /** A node below level 8 reads no other form. That one always claims the key, and has no age. */
  private boolean needsOldForm(ClaimKey claim) {
    Purpose purpose = Objects.requireNonNull(claim.use()).purpose();
    int level = ports.levelOfGroupFor(claim);
    return level > 0
        && level < FeatureLevel.RECORDED_DOUBTS
        && purpose != Purpose.RELEASE
        && purpose != Purpose.REFUSED;
  }

  private ClaimKey oldForm(ClaimKey claim) {
    long seconds = destinationState.channel().destination().keyMemory().toSeconds();
    return new ClaimKey(claim.key(), claim.call(), claim.effect(), seconds);
  }

  List<ClaimKey> claims(OpenEffect effect, Purpose purpose) {
    return claims(destinationState.channel(), effect.sequence, effect.row(), purpose);
  }

  private List<ClaimKey> claims(
      DestinationChannel channel, long sequence, EffectRow row, Purpose purpose) {
    return new KeyUse(destinationState, channel, sequence, row).claims(purpose);
  }
}
