package dev.semel.outbox.effect;

import dev.semel.base.ByteWriter;
import dev.semel.base.Digests;
import dev.semel.format.FeatureLevel;
import dev.semel.format.destination.AlarmCause;
import dev.semel.format.destination.DestinationField;
import dev.semel.format.destination.DestinationRecord;
import dev.semel.format.destination.DestinationRecord.Stuck;
import dev.semel.format.destination.Hold;
import dev.semel.format.destination.Holds;
import dev.semel.format.destination.ReceiverRecord;
import dev.semel.outbox.limit.AddressState;
import dev.semel.primary.port.DestinationChannel;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.port.Result;
import dev.semel.primary.state.DecisionLog;
import java.util.EnumMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** One destination's latest record, which may not have committed, and its last error. */
public final class DestinationState {
  /** The calls to a fenced receiver that carry no effect. */
  public enum ControlCall {
    FENCE,
    TAKEN,
    CLOSED
  }

  private static final long VIEWS_AN_EPOCH = 1L << Integer.SIZE;

  private static final String ACCOUNT = " (account ";

  private final PrimaryPorts ports;
  private final DecisionLog log;
  private final AddressState address;
  private final LastReplies lastReplies = new LastReplies();
  private final StoppedCalls stoppedCalls = new StoppedCalls();
  private DestinationRecord record;
  private long recordOp;
  private long stuckOp;

  /**
   * No call shows a lifted view until this op may leave. So later views are lifted too, and a
   * cluster that a take-over has shut out cannot rise above its successor.
   */
  private long liftOp;

  private DestinationChannel channel;

  private String lastError = "";
  private Consumer<AlarmCause> onAlarm = _ -> {};
  private LongConsumer onCalledOff = _ -> {};

  // What keyScope last made, and of which account.
  private String keyScope;
  private long account;

  /** The end of the wait that the reply to each kind of control call has asked for, if any has. */
  private final Map<ControlCall, Long> controlDueNanos = new EnumMap<>(ControlCall.class);

  public DestinationState(
      PrimaryPorts ports,
      DecisionLog log,
      DestinationChannel channel,
      AddressState address,
      DestinationRecord record) {
    this.ports = ports;
    this.log = log;
    this.address = address;
    this.record = record;
    this.channel = channel;
    this.keyScope = channel.address();
    // The view that logged a lift may have ended before the archive had it.
    boolean isLifted = record.fields().number(DestinationField.VIEW_LIFT) != 0;
    liftOp = isLifted && record.restore().isPending() ? log.tipOp() : 0;
  }

  public StoppedCalls stoppedCalls() {
    return stoppedCalls;
  }

  public DestinationRecord record() {
    return record;
  }

  public LastReplies lastReplies() {
    return lastReplies;
  }

  public Holds holds() {
    return record.holds();
  }

  /** Every hold but a pause means that the log or the receiver may not know of some calls. */
  public boolean mayLogBeBehind() {
    return holds().without(Hold.PAUSE::equals).stop(Hold.Scope.EFFECTS);
  }

  public DestinationChannel channel() {
    return channel;
  }

  /** What the node knows of the address that this group calls. */
  public AddressState address() {
    return address;
  }

  /**
   * Where a key that is sent now is valid: the address, and a salted hash of the account. The hash
   * is short, so that a copy of the log cannot confirm a guess at a strong secret.
   */
  public String keyScope() {
    long present = channel.destination().account().getAsLong();
    if (present != account) {
      account = present;
      keyScope = withAccount(channel.address());
    }
    return keyScope;
  }

  /**
   * Binds an address of older data, which may be empty or lack the account, to the present ones.
   * The release that stored no address sent no last slash.
   */
  public String bind(String address) {
    String present = keyScope();
    return address.isEmpty()
        ? present.replaceFirst("/$", "")
        : account == 0 || address.contains(ACCOUNT) ? address : withAccount(address);
  }

  /** A last slash stays last. */
  private String withAccount(String address) {
    int hash =
        Digests.sha256(new ByteWriter().int64(log.secret()).int64(account), new byte[0]).getInt();
    return address.replaceFirst("/?$", ACCOUNT + HexFormat.of().toHexDigits(hash) + ")$0");
  }

  /** The account of the last {@link #keyScope}. */
  public long account() {
    return account;
  }

  public void update(DestinationRecord next) {
    log.entry().destination(channel.number(), next);
    recordOp = log.tipOp();
    record = next;
    stoppedCalls.setAll(holds().stop(Hold.Scope.EFFECTS));
    if (!next.receiver().store().equals(channel.store())) {
      channel = channel.with(channel.view(), next.receiver().store());
    }
  }

  /** Logs that the effects of the latest restore have been dealt with. */
  public void endRestore() {
    update(record.withRestore(record.restore().ended()));
  }

  /**
   * Logs new counts, of which each entry takes only the last. They allow or forbid nothing, so
   * calls do not wait for them to commit.
   */
  void updateStuck(Stuck next) {
    if (!next.equals(record.stuck())) {
      record = record.withStuck(next);
      log.entry();
      if (stuckOp != log.tipOp()) {
        stuckOp = log.tipOp();
        log.addAtSeal(entry -> entry.destination(channel.number(), record));
      }
    }
  }

  /** Logs how much the receiver's store has shown. Calls do not wait for that either. */
  public void updateShown(ReceiverRecord receiver) {
    note(record.withReceiver(receiver));
  }

  private void note(DestinationRecord next) {
    if (!next.equals(record)) {
      record = next;
      log.entry().destination(channel.number(), record);
    }
  }

  /**
   * Whether the latest record has committed, and no hold stops control calls. A pause does not
   * count here, because it stops only effects.
   */
  public boolean allowsCalls() {
    return !holds().stop(Hold.Scope.ALL_BUT_FENCES) && log.mayLeave(recordOp);
  }

  /**
   * Stops all calls until an operator clears the alarm: going on could repeat or lose an action.
   */
  public void halt(String why) {
    raise(why, AlarmCause.RECEIVER_WENT_BACK);
  }

  /** Halts because the receiver knows of calls that this log lacks. */
  public void haltForRollback(String sign) {
    String advice =
        record.isRetired()
            ? "; the archive was incomplete, so restore this cluster again with --incomplete"
            : "; restore this cluster with --incomplete, or declare the destination under a new name";
    raise(sign + advice, AlarmCause.LOG_WENT_BACK);
  }

  /** Halts with the alarm of another number of this name, so that one command clears both. */
  public void haltWith(DestinationRecord other) {
    if (!record.halted()) {
      update(coded(AlarmCause.RELAYED).withHold(Hold.ALARM, other.alarm()));
    }
  }

  private void raise(String why, AlarmCause cause) {
    if (!record.halted()) {
      record = coded(cause);
      hold(Hold.ALARM, why);
      onAlarm.accept(cause);
    }
  }

  /** The record with the fields that describe a new alarm. */
  private DestinationRecord coded(AlarmCause cause) {
    long issued = log.entry().issued(channel.number());
    DestinationRecord next =
        record.withFields(record.fields().with(DestinationField.ISSUED_AT_ALARM, issued + 1));
    return log.featureLevel() >= FeatureLevel.STORED_EFFECTS ? next.withAlarmCause(cause) : next;
  }

  public void whenAlarmIsRaised(Consumer<AlarmCause> action) {
    onAlarm = action;
  }

  public void whenCalledOff(LongConsumer action) {
    onCalledOff = action;
  }

  void callOff(long sequence) {
    onCalledOff.accept(sequence);
  }

  /** Logs a hold, unless one of its kind stands already. */
  public void hold(Hold hold, String why) {
    if (!holds().has(hold)) {
      update(record.withHold(hold, why));
      String verb = hold == Hold.ALARM ? " halted" : " holds";
      ports.warn(
          "group " + channel.group() + verb + " destination " + record.name() + ": " + why, null);
    }
  }

  public void onReply() {
    address.onReply();
  }

  /** Records a failed call, halts the destination if it raised an alarm, and returns the reason. */
  public String onFailure(Result.Failure failure) {
    switch (failure) {
      case Result.Failed failed -> {
        lastError = failed.why();
        address.onFailure(failed.status(), ports.nanos());
      }
      case Result.StaleView stale -> onStaleView(stale.knownView());
      case Result.Alarm alarm -> {
        lastError = alarm.why();
        if (alarm.provesRollback()) {
          haltForRollback(lastError);
        } else {
          halt(lastError);
        }
      }
    }
    return lastError;
  }

  /**
   * Usually a later view of this log has fenced the receiver, and then nothing that this view logs
   * can commit. So a lift commits only if the fence is another history's.
   */
  private void onStaleView(long knownView) {
    lastError = "the receiver knows the later view " + knownView;
    long behind = knownView - channel.view();
    if (behind <= 0) {
      return; // The call was made before the views were lifted.
    }
    if (record.restore().isPending() && knownView < Long.MAX_VALUE / 2) {
      // Whole epochs give the same lift to all destinations that share a receiver.
      long rise = Math.ceilDiv(behind, VIEWS_AN_EPOCH) * VIEWS_AN_EPOCH;
      long lift = record.fields().number(DestinationField.VIEW_LIFT) + rise;
      update(record.withFields(record.fields().with(DestinationField.VIEW_LIFT, lift)));
      liftOp = recordOp;
      channel = channel.with(channel.view() + rise, channel.store());
    }
  }

  /** Records a failed control call. None of its kind is made for as long as its reply asks. */
  public void onControlFailure(ControlCall call, Result.Failure failure) {
    onFailure(failure);
    if (failure instanceof Result.Failed failed && failed.retryAfterMillis() > 0) {
      long waitNanos = TimeUnit.MILLISECONDS.toNanos(failed.retryAfterMillis());
      controlDueNanos.put(call, ports.nanos() + waitNanos);
    }
  }

  public boolean allows(ControlCall call, long nowNanos) {
    Long dueNanos = controlDueNanos.get(call);
    return (dueNanos == null || nowNanos - dueNanos >= 0) && (liftOp == 0 || log.mayLeave(liftOp));
  }

  /** Ends those waits, because an operator wants calls made now. */
  public void endControlWaits() {
    controlDueNanos.clear();
  }

  public String lastError() {
    return lastError;
  }

  public boolean isUnreachable() {
    return address.isUnreachable(ports.nanos());
  }
}
