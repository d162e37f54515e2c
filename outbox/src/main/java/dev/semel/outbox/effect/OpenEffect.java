package dev.semel.outbox.effect;

import static java.util.Objects.requireNonNull;

import dev.semel.base.Invariant;
import dev.semel.calls.CallEvent;
import dev.semel.calls.CallRules;
import dev.semel.calls.CallState;
import dev.semel.format.destination.DestinationKind;
import dev.semel.format.effect.EffectId;
import dev.semel.format.effect.EffectProgress;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.format.effect.Shape;
import dev.semel.outbox.limit.Permit;
import dev.semel.primary.port.Destination;
import org.jspecify.annotations.Nullable;

/**
 * An open effect in memory. Its {@link CallState} says what may become of it, and only {@link
 * CallRules} changes that. Exactly one part of its destination queue holds it at a time, and its
 * {@link Stage} says which. It halts the node at an event that cannot happen in either.
 */
public final class OpenEffect {

  /** An effect with this many attempts will probably fail again. */
  private static final int ATTEMPTS_WHEN_STUCK = 4;

  private static final int[] NO_HASHES = {};

  private final DestinationState destinationState;
  public final long sequence;

  // These parts of the row never change. It is out of the cache when a call or a scan needs them.
  public final long commandId;
  public final boolean hasHandler;

  public boolean hasTerms;
  public final String path;
  public final byte[] body;
  public final @Nullable Shape shape;

  /** Whether its service would act on a second call, so that a lost answer leaves it unknown. */
  public final boolean isUnrepeatable;

  private CallState state;
  private EffectRow row;
  private boolean answered;
  private long op;
  private int bytes;
  private Stage stage = Stage.NEW;
  private int attempts;
  private long dueNanos;
  private @Nullable Permit permit;
  private boolean reloaded;
  private boolean waitedInLine;

  private boolean recovered;
  private boolean retriesHandler;
  private volatile long calledNanos;
  private String detail = "";
  private boolean mayHaveBeenSeenUndone = true;
  private int[] rowHashes = NO_HASHES;
  private @Nullable LiveChain chain;

  /** One that this view emits, with its first mark or with none, and that no lost history had. */
  public OpenEffect(DestinationState destinationState, long sequence, EffectRow row, long op) {
    this(
        destinationState,
        sequence,
        row,
        op,
        row.progress() instanceof EffectProgress.Marked mark
            ? CallRules.after(CallState.UNSENT, new CallEvent.Marking(mark))
            : CallState.UNSENT);
  }

  public OpenEffect(
      DestinationState destinationState, long sequence, EffectRow row, long op, CallState state) {
    this.state = state;
    this.destinationState = destinationState;
    this.sequence = sequence;
    this.row = row;
    this.op = op;
    answered = row.progress() instanceof EffectProgress.Answered;
    commandId = row.commandId();
    hasHandler = row.intent().hasHandler();
    hasTerms = row.intent().terms() != null;
    path = row.intent().path();
    body = row.intent().body();
    shape = row.shapeAsSent();
    Destination destination = destinationState.channel().destination();
    isUnrepeatable =
        destination.kind() != DestinationKind.FENCED && !destination.honoursKey(row.intent());
  }

  public CallState state() {
    return state;
  }

  /** Tells the rules what has happened to its call. The caller logs its progress. */
  public void tell(CallEvent event) {
    state = CallRules.after(state, event);
  }

  /** Notes that this view has just emitted it. */
  public void onEmitted(long nowNanos) {
    expect(Stage.NEW);
    mayHaveBeenSeenUndone = false;
    dueNanos = nowNanos;
  }

  /** Notes what its handler will need: the rows that it is likely to read, and its chain. */
  public void prepareHandler(int[] likelyRowHashes, @Nullable LiveChain liveChain) {
    rowHashes = likelyRowHashes;
    chain = liveChain;
  }

  /**
   * Notes that it comes from the store or the log, after this many attempts. Its row may show more:
   * a mark that there was one, and a due time that it keeps failing.
   */
  public void onLoaded(int knownAttempts) {
    expect(Stage.NEW);
    long dueMillis = EffectProgress.dueMillisOf(row.progress());
    boolean failing =
        dueMillis == EffectProgress.DUE_AT_ONCE || (dueMillis != 0 && knownAttempts == 0);
    int shown =
        failing ? ATTEMPTS_WHEN_STUCK : row.progress() instanceof EffectProgress.Marked ? 1 : 0;
    attempts = Math.max(knownAttempts, shown);
  }

  /** Notes that this primary had set it aside in the store. */
  public void onReloaded(String why) {
    expect(Stage.NEW);
    detail = why;
    reloaded = true;
  }

  public void queue() {
    moveTo(Stage.QUEUED);
  }

  /** Notes that its retry waits behind all others that are due. */
  public void onInLine() {
    expect(Stage.QUEUED);
    waitedInLine = true;
  }

  public void check() {
    moveTo(Stage.CHECKING);
  }

  public void awaitMark() {
    moveTo(Stage.MARKING);
  }

  /** Takes the permit for its next call. */
  public void onPermitted(Permit granted) {
    permit = granted;
  }

  public void onCallEnded(long nowNanos) {
    expect(Stage.IN_FLIGHT);
    dueNanos = nowNanos;
  }

  /** Counts an attempt. */
  public void startCall() {
    moveTo(Stage.IN_FLIGHT);
    tell(CallEvent.Fact.SENT);
    reloaded = false;
    attempts++;
  }

  /** Notes that its call is made, or written to a third party. Any thread may call this. */
  public void onCalled(long nowNanos) {
    calledNanos = nowNanos;
  }

  /**
   * The receiver has reserved it. The next call is the second half of the same attempt, and waits
   * for {@code countOp}. This adds no doubt, since no copy of the first call has that count.
   */
  public void onReserved(long countOp) {
    expect(Stage.IN_FLIGHT);
    op = Math.max(op, countOp);
    attempts--;
  }

  public void backOff(long untilNanos) {
    moveTo(Stage.BACKING_OFF);
    dueNanos = untilNanos;
  }

  public void park() {
    moveTo(Stage.PARKED);
  }

  /** Leaves it backing off for longer. */
  public void waitOn(long untilNanos) {
    expect(Stage.BACKING_OFF);
    dueNanos = untilNanos;
  }

  /** Goes to its handler. {@code again} is whether its answer is a pending outcome. */
  public void handle(boolean again) {
    moveTo(Stage.HANDLING);
    Invariant.check(state.phase() instanceof CallState.Answered, "a handler gets an answer");
    retriesHandler |= again;
  }

  public void onHandlerFailed(String why) {
    expect(Stage.HANDLING);
    attempts++;
    detail = why;
  }

  public void close() {
    moveTo(Stage.CLOSED);
  }

  /** A take-over has found its answer at the receiver. */
  public void onRecovered(long nowNanos) {
    expect(Stage.CHECKING);
    recovered = true;
    dueNanos = nowNanos;
  }

  public boolean isRecovered() {
    return recovered;
  }

  /** Notes that an operator has been shown that it has not acted. */
  public void onSeenUndone() {
    mayHaveBeenSeenUndone = true;
  }

  /** Sets the reason that operators see for its wait. */
  public void explain(String why) {
    detail = why;
  }

  /** Takes the row that the {@link ProgressLog} has logged. */
  void amend(EffectRow next, long nextOp) {
    Invariant.check(stage != Stage.CLOSED, "a closed effect has no row");
    Invariant.check(
        !isAnswered() || next.progress() instanceof EffectProgress.Answered,
        "a logged answer is never taken back");
    attempts = !isAnswered() && next.progress() instanceof EffectProgress.Answered ? 0 : attempts;
    row = next;
    hasTerms = next.intent().terms() != null;
    answered = next.progress() instanceof EffectProgress.Answered;
    op = nextOp;
  }

  /** Measures it again, and returns how much it has grown. */
  int remeasure() {
    int before = bytes;
    bytes = row.openBytes();
    return bytes - before;
  }

  public EffectRow row() {
    return row;
  }

  /** The op of the entry that last changed the row. The effect is not sent until that commits. */
  public long op() {
    return op;
  }

  /** The size at which its table has counted it. */
  public int bytes() {
    return bytes;
  }

  /** Those of its call, or of its handler once its answer is logged. */
  public int attempts() {
    return attempts;
  }

  public boolean keepsFailing() {
    return attempts >= ATTEMPTS_WHEN_STUCK;
  }

  /** If so, its later retries pass no others, so that each effect has one in every round. */
  public boolean hasWaitedInLine() {
    return waitedInLine;
  }

  /** When its wait ends if it is set aside. Otherwise, when it was emitted or its call ended. */
  public long dueNanos() {
    return dueNanos;
  }

  /** The permit of its present or last call. Null if this primary has made none. */
  public @Nullable Permit permit() {
    return permit;
  }

  /** The same, if this primary has marked or sent it. */
  public Permit heldPermit() {
    return requireNonNull(permit);
  }

  /** Whether it was read back from the store for a retry, and has had no call since. */
  public boolean isReloaded() {
    return reloaded;
  }

  /** Whether it has been queued for its handler as a pending outcome, and not as a new answer. */
  public boolean retriesHandler() {
    return retriesHandler;
  }

  /** What its handler is to be given. Its call or a take-over must have found that. */
  public ServiceAnswer answer() {
    return ((CallState.Answered) state.phase()).answer();
  }

  public long calledNanos() {
    return calledNanos;
  }

  public String detail() {
    return detail;
  }

  /**
   * Whether an operator may have seen that it had not acted. That can be ruled out only while it
   * has been in this primary's memory since it was emitted.
   */
  public boolean mayHaveBeenSeenUndone() {
    return mayHaveBeenSeenUndone;
  }

  /** The hashes of rows that its handler is likely to read. They are only a hint. */
  public int[] rowHashes() {
    return rowHashes;
  }

  /** Null unless it has a handler, and has been in memory since its command ran. */
  public @Nullable LiveChain chain() {
    return chain;
  }

  public Stage stage() {
    return stage;
  }

  /** Changes the stage, and halts the node if that is not a step that an effect can take. */
  private void moveTo(Stage next) {
    if (!next.mayFollow(stage)) {
      Invariant.check(false, "effect " + this + " cannot go from " + stage + " to " + next);
    }
    stage = next;
  }

  private void expect(Stage expected) {
    if (stage != expected) {
      Invariant.check(false, "effect " + this + " is " + expected + ", and not " + stage);
    }
  }

  /** Makes sure that a cancellation in the open entry is followed by no first call. */
  public void callOff() {
    if (!state.isInDoubt() && (stage == Stage.MARKING || stage == Stage.IN_FLIGHT)) {
      destinationState.callOff(sequence);
    }
  }

  /** The number of its destination. */
  public int destination() {
    return destinationState.channel().number();
  }

  /** Whether its answer is in the log. */
  public boolean isAnswered() {
    return answered;
  }

  /** See {@link EffectRow#isKeptRefusal}. This never changes while a table holds the effect. */
  public boolean isKeptRefusal() {
    return answered && row.isKeptRefusal();
  }

  public boolean isUnknown() {
    return state.phase() instanceof CallState.Unknown;
  }

  public boolean needsOperator() {
    return isKeptRefusal() || isUnknown();
  }

  public EffectId id() {
    return destinationState.channel().effectId(sequence);
  }

  @Override
  public String toString() {
    return id().toString();
  }
}
