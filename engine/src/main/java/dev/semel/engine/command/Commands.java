package dev.semel.engine.command;

import dev.semel.api.Refusal;
import dev.semel.api.Transaction;
import dev.semel.app.Decision;
import dev.semel.app.Handlers;
import dev.semel.app.json.MalformedInput;
import dev.semel.app.json.ValueJson;
import dev.semel.base.ByteWriter;
import dev.semel.engine.purge.Purge;
import dev.semel.engine.purge.Purges;
import dev.semel.format.AppKey;
import dev.semel.format.CommandId;
import dev.semel.format.effect.EffectId;
import dev.semel.format.effect.Lineage;
import dev.semel.outbox.Outbox;
import dev.semel.primary.port.Limits;
import dev.semel.primary.report.Counters;
import dev.semel.primary.report.Counters.Event;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupReply.Problem;
import dev.semel.primary.request.GroupRequest;
import dev.semel.primary.state.DecisionLog;
import dev.semel.primary.state.GroupClock;
import dev.semel.primary.state.PendingState;
import dev.semel.primary.state.RowRef;
import dev.semel.primary.state.Waiter;
import dev.semel.rows.Row;
import dev.semel.vsr.port.PrimaryLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs each command once: its idempotency record commits with its decisions, and answers every
 * repeat.
 */
final class Commands {
  private static final int OK = 200;

  /** A client that waits for effects waits far longer than one that waits for a commit. */
  private static final int SETTLEMENTS_PER_WAITING_REQUEST = 8;

  /** A larger reply's record gets a buffer of its own, which no group keeps. */
  private static final int MOST_REUSED_BYTES = 1 << 10;

  private final PrimaryLog primaryLog;
  private final DecisionAdmission admission;
  private final Limits limits;
  private final Counters counters;
  private final DecisionLog log;
  private final GroupClock clock;
  private final PendingState pending;
  private final Outbox outbox;
  private final Runner runner;
  private final Twins twins;
  private final Purges purges;
  private final SettlementWaits settlements;
  private final Answers answers;
  private final HandlerFailures failures;
  private final ByteWriter encoded = new ByteWriter();
  private long count;

  Commands(
      PrimaryLog primaryLog,
      DecisionAdmission admission,
      Limits limits,
      Counters counters,
      DecisionLog log,
      GroupClock clock,
      PendingState pending,
      Outbox outbox,
      Runner runner,
      Twins twins,
      Purges purges,
      SettlementWaits settlements,
      Answers answers,
      HandlerFailures failures) {

    this.primaryLog = primaryLog;
    this.admission = admission;
    this.limits = limits;
    this.counters = counters;
    this.log = log;
    this.clock = clock;
    this.pending = pending;
    this.outbox = outbox;
    this.runner = runner;
    this.twins = twins;
    this.purges = purges;
    this.settlements = settlements;
    this.answers = answers;
    this.failures = failures;
  }

  long count() {
    return count;
  }

  void submit(GroupRequest.Command request, GroupApplications apps, Consumer<GroupReply> then) {
    new Attempt(request, apps, then).run();
  }

  /**
   * One request. It starts afresh after each fetch, since other commands may have run meanwhile.
   */
  private final class Attempt implements Trigger.OfCommand, Runnable {
    private final GroupRequest.Command request;
    private final GroupApplications apps;
    private final Consumer<GroupReply> then;
    private final AppKey appKey;
    private final byte[] body;
    private List<String> spellings;
    private String eventId;
    private final Restarts restarts = new Restarts();

    /** The command that last ran under this idempotency key, if only its keys are still in use. */
    private long earlierCommandId;

    /** Its idempotency record's row under each spelling, as the present run has found them. */
    private List<RowRef> recordRefs = List.of();

    private Handlers.@Nullable Command<?> declared;
    private Fingerprint fingerprint = Fingerprint.NONE;

    Attempt(GroupRequest.Command request, GroupApplications apps, Consumer<GroupReply> then) {
      this.request = request;
      this.apps = apps;
      Handlers app = apps.get(request.app());
      this.then = then;
      this.appKey =
          app == null ? AppKey.of(request.app(), request.key()) : app.appKey(request.key());
      this.body = ValueJson.normalize(request.body());
      this.eventId = request.idempotencyKey();
      this.spellings =
          request.isEvent()
              ? List.of(IdempotencyKeys.nameOfEvent(request.idempotencyKey()))
              : pending.mayHoldVersion1Rows()
                  ? IdempotencyKeys.spellings(request.idempotencyKey())
                  : List.of(IdempotencyKeys.name(request.idempotencyKey()));
    }

    @Override
    public void run() {
      if (request.settleMillis() > 0
          && (settlements.waiting() >= SETTLEMENTS_PER_WAITING_REQUEST * limits.waitingRequests()
              || !answers.hasRoomToSettle())) {
        answers.refuse("too many clients of this group wait for effects", then);
        return;
      }
      if (!request.eventParts().isEmpty() && !tryChooseEventId()) {
        return;
      }
      recordRefs =
          spellings.size() == 1
              ? List.of(findRecord(spellings.getFirst()))
              : spellings.stream().map(this::findRecord).toList();
      byte[] idempotencyRecord = null;
      for (int i = 0; i < recordRefs.size(); i++) {
        RowRef ref = recordRefs.get(i);
        if (!ref.isLoaded()) {
          pending.whenLoaded(ref, recordRefs, this, then);
          return;
        }
        // Release 1.0.0 may have run a command under each spelling. The one that was sent counts.
        byte[] found = pending.read(ref);
        if (found != null
            && (idempotencyRecord == null || spellings.get(i).equals(request.idempotencyKey()))) {
          idempotencyRecord = found;
        }
      }
      IdempotencyRecord stored =
          idempotencyRecord == null
              ? null
              : IdempotencyRecord.decode(idempotencyRecord, outbox.destinations()::effectId);
      if (stored != null && !clock.hasExpired(stored.answerBucket())) {
        Purge purge = purges.of(appKey);
        repeat(purge != null && purge.hides(recordRefs.getFirst().key) ? stored.purged() : stored);
        return;
      }
      earlierCommandId = stored == null ? CommandId.NONE : stored.commandId();

      // Only now, since the command may have run under an earlier jar.
      Handlers app = apps.get(request.app());
      declared = app == null ? null : app.command(request.name());
      if (declared == null) {
        GroupReply.Failure lack = apps.lacks(request.app(), "command", request.name());
        fail(lack.problem(), lack.detail());
        return;
      }
      String overload = admission.whyNotRun(declared);
      if (overload == null) {
        execute(declared);
      } else {
        answers.refuse(overload, then);
      }
    }

    private RowRef findRecord(String name) {
      return pending.find(appKey.idempotencyRecord(name));
    }

    /**
     * Of the events whose fields join to one ID, the first keeps it, which is where earlier
     * releases look. Each other adds its parts. Returns false if it must wait for a row.
     */
    private boolean tryChooseEventId() {
      List<String> ids =
          List.of(request.idempotencyKey(), request.idempotencyKey() + "#" + request.eventParts());
      List<RowRef> rows =
          ids.stream().map(id -> findRecord(IdempotencyKeys.nameOfEvent(id))).toList();
      for (RowRef row : rows) {
        if (!row.isLoaded()) {
          pending.whenLoaded(row, rows, this, then);
          return false;
        }
      }
      byte[] first = pending.read(rows.getFirst());
      boolean isLater =
          pending.read(rows.getLast()) != null
              || (first != null
                  && IdempotencyRecord.decode(first, outbox.destinations()::effectId)
                      .fingerprint()
                      .isOfAnotherEvent(request.eventParts()));
      eventId = isLater ? ids.getLast() : ids.getFirst();
      spellings = List.of(IdempotencyKeys.nameOfEvent(eventId));
      return true;
    }

    private void repeat(IdempotencyRecord stored) {
      boolean isPurged = stored.kind() == IdempotencyRecord.Kind.PURGED;
      if (isPurged && request.isEvent()) {
        // A provider would deliver it again after a 410, or stop delivering any.
        answers.toPurgedEvent(then);
      } else if (isPurged) {
        fail(
            Problem.PURGED,
            "this command has been answered, and its answer was purged with its key");
      } else if (request.isEvent() || stored.fingerprint().matches(request.name(), body)) {
        answers.toRepeat(appKey, stored, request.settleMillis(), then);
      } else {
        fail(Problem.KEY_REUSED, "this idempotency key was used with another command or body");
      }
    }

    /** It waits as a read does: a later primary, with another jar, may have run the command. */
    private void fail(Problem problem, String detail) {
      log.await(Waiter.ofRead(new GroupReply.Failure(problem, detail), then));
    }

    private void execute(Handlers.Command<?> command) {
      fingerprint = request.isEvent() ? Fingerprint.NONE : Fingerprint.of(request.name(), body);
      HandlerRun run = runner.begin(appKey, body, command.destinations(), restarts);
      run.continuesTrace(request.trace());
      run.answersIn(recordRefs.getFirst());
      if (request.isEvent()) {
        run.transaction().handlesEvent(eventId);
      }
      runner.run(run, this);
    }

    @Override
    public Object apply(Transaction transaction) {
      return Objects.requireNonNull(declared).run(transaction);
    }

    @Override
    public String handlerName() {
      return request.name();
    }

    @Override
    public void onNeedsRow(RowRef row, List<RowRef> keep) {
      pending.whenLoaded(
          row, Stream.concat(recordRefs.stream(), keep.stream()).toList(), this, then);
    }

    @Override
    public void onMalformed(MalformedInput malformed) {
      fail(Problem.MALFORMED, String.valueOf(malformed.getMessage()));
    }

    @Override
    public void onFailed(Throwable cause) {
      log.await(Waiter.ofRead(failures.failed(request.app(), request.name(), cause), then));
    }

    @Override
    public void onRefused(Refusal refusal, byte[] reply) {
      if (request.isEvent()) {
        // An event may have come early, so its next delivery must run the handler again.
        answers.toQuery(refusal.status(), reply, then);
      } else if (admission.hasRoomForRefusal(DecisionAdmission.Source.of(request))) {
        decide(
            needsId() ? clock.nextCommandId() : CommandId.NONE, refusal.status(), List.of(), reply);
      } else {
        onHeldBack(DecisionAdmission.SHORT_OF_ROOM);
      }
    }

    @Override
    public @Nullable String whyNot(Decision<RowRef> decision) {
      return admission.whyNot(DecisionAdmission.Source.of(request), decision);
    }

    @Override
    public void onHeldBack(String why) {
      answers.refuse(why, then);
    }

    /**
     * A later run of a command gets an ID even with no effects, to keep the next one's keys new.
     */
    @Override
    public boolean needsId() {
      return earlierCommandId != CommandId.NONE;
    }

    @Override
    public Lineage rootOf(HandlerRun run) {
      Lineage root =
          ActionKeys.rootOf(
              log.secret(),
              recordRefs.getFirst().key,
              fingerprint,
              earlierCommandId,
              TimerRoots.periodSeconds(limits, outbox),
              clock.seconds());
      run.mayHaveTwin(twins.ofCommand());
      // No key of a forked chain is trusted to recur.
      return run.followOns() != null && twins.mayPeriodDiffer()
          ? root.with(true, root.earlier(), root.call())
          : root;
    }

    @Override
    public void onDecided(HandlerRun run) {
      List<EffectId> ids = new ArrayList<>(run.calls().size());
      for (int i = 0; i < run.calls().size(); i++) {
        ids.add(run.calls().get(i).id());
      }
      decide(run.commandId(), OK, ids, run.decision().reply());
    }

    private void decide(long commandId, int status, List<EffectId> effects, byte[] reply) {
      long op = primaryLog.lastOp() + 1;
      long answerBucket = clock.bucketFor(limits.idempotencyRetention());
      // The command may run again after its retention. If a provider still knew its keys, it would
      // take the new calls for repeats. So the record stays for that long, to give them other keys.
      boolean outlasts =
          commandId != CommandId.NONE
              && outbox.keyMemory().compareTo(limits.idempotencyRetention()) > 0;
      long bucket = outlasts ? clock.bucketFor(outbox.keyMemory()) : answerBucket;
      IdempotencyRecord stored =
          new IdempotencyRecord(
              request.isEvent() ? Fingerprint.ofEvent(request.eventParts()) : fingerprint,
              op,
              commandId,
              status,
              effects,
              reply,
              outlasts ? answerBucket : Row.PERMANENT);
      ByteWriter out = reply.length <= MOST_REUSED_BYTES ? encoded : new ByteWriter();
      out.truncate(0);
      stored.writeTo(out);
      pending.write(recordRefs.getFirst(), out.array(), 0, out.size(), bucket);
      count++;
      counters.count(Event.COMMAND);
      answers.toCommand(appKey, stored, false, request.settleMillis(), then);
      log.sealIfFull();
    }
  }
}
