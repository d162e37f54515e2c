package dev.semel.engine.app;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.semel.engine.log.Origin;
import dev.semel.engine.log.Subject;
import dev.semel.engine.outbox.Lane;
import dev.semel.engine.port.EffectId;
import dev.semel.engine.port.Limits;
import dev.semel.engine.report.Counters.Event;
import dev.semel.engine.request.Reply;
import dev.semel.engine.request.Reply.Problem;
import dev.semel.engine.request.Request;
import dev.semel.engine.view.Slot;
import dev.semel.engine.view.ViewContext;
import dev.semel.engine.view.Waiter;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs each command once: its receipt commits with its decisions, and answers every repeat. */
final class Commands {
  private static final int OK = 200;

  /** A client that waits for effects waits far longer than one that waits for a commit. */
  private static final int SETTLEMENTS_PER_WAITING_REQUEST = 8;

  private final AppContext context;
  private final ViewContext view;
  private final Limits limits;
  private final Fetches fetches;
  private final Settlements settlements;
  private final Failures failures;
  private final MessageDigest digest = sha256();
  private long count;

  Commands(AppContext context, Fetches fetches, Settlements settlements, Failures failures) {
    this.context = context;
    this.view = context.view();
    this.limits = view.limits();
    this.fetches = fetches;
    this.settlements = settlements;
    this.failures = failures;
  }

  long count() {
    return count;
  }

  void submit(Request.Command request, Handlers app, Consumer<Reply> then) {
    Handlers.Command<?> declared = app.command(request.name());
    if (declared == null) {
      then.accept(new Reply.Failure(Problem.NOT_FOUND, app.lacks("command", request.name())));
    } else {
      new Attempt(request, app.subject(request.key()), declared, then).run();
    }
  }

  /** One request. It starts afresh after each fetch, since the tip has moved meanwhile. */
  private final class Attempt implements Runnable {
    private final Request.Command request;
    private final Handlers.Command<?> declared;
    private final Consumer<Reply> then;
    private final Subject subject;
    private final byte[] body;
    private final List<String> receiptNames;

    /** The rows that earlier runs were given. */
    private List<Slot> kept = List.of();

    Attempt(
        Request.Command request,
        Subject subject,
        Handlers.Command<?> declared,
        Consumer<Reply> then) {
      this.request = request;
      this.declared = declared;
      this.then = then;
      this.subject = subject;
      this.body = Json.normalize(request.body());
      this.receiptNames = IdempotencyKeys.spellings(request.idempotencyKey());
    }

    @Override
    public void run() {
      if (request.settleMillis() > 0
          && settlements.waiting() >= SETTLEMENTS_PER_WAITING_REQUEST * limits.waitingRequests()) {
        refuse("too many clients of this group wait for effects");
        return;
      }
      List<Slot> receiptSlots = new ArrayList<>(receiptNames.size());
      for (String name : receiptNames) {
        receiptSlots.add(context.tip().find(subject.receipt(name)));
      }
      for (Slot slot : receiptSlots) {
        if (!slot.isLoaded()) {
          await(slot, receiptSlots);
          return;
        }
      }
      byte[] receipt = receiptIn(receiptSlots);
      if (receipt != null) {
        repeat(Receipt.decode(receipt, view.group()));
        return;
      }
      String overload = overload(declared);
      if (overload == null) {
        execute(receiptSlots);
      } else {
        refuse(overload);
      }
    }

    /** Release 1.0.0 may have run a command under each spelling. Each then keeps its answer. */
    private byte @Nullable [] receiptIn(List<Slot> slots) {
      int asSent = receiptNames.indexOf(request.idempotencyKey());
      byte[] receipt = context.tip().read(slots.get(asSent));
      return receipt != null ? receipt : context.tip().read(slots.get(slots.size() - 1 - asSent));
    }

    private void await(Slot missing, List<Slot> found) {
      kept = Stream.concat(kept.stream(), found.stream()).distinct().toList();
      fetches.await(missing, kept, this, then);
    }

    private void refuse(String overload) {
      view.counters().count(Event.OVERLOAD_REFUSAL);
      then.accept(new Reply.Failure(Problem.OVERLOADED, overload));
    }

    private void repeat(Receipt receipt) {
      if (receipt.fingerprint() == fingerprint(request.name(), body)) {
        view.counters().count(Event.REPEATED_COMMAND);
        answer(receipt, true);
      } else {
        Reply reused =
            new Reply.Failure(
                Problem.KEY_REUSED, "this idempotency key was used with another command or body");
        context.log().await(Waiter.ofRead(reused, then));
      }
    }

    private void execute(List<Slot> receiptSlots) {
      Slot receiptSlot = receiptSlots.getFirst();
      HandlerRun run = new HandlerRun(context, subject, body, declared.destinations());
      switch (run.run(declared::run)) {
        case HandlerRun.NeedsRow(Slot slot) -> await(slot, run.rowsWith(receiptSlots));
        case HandlerRun.Threw(MalformedInput malformed) ->
            then.accept(
                new Reply.Failure(Problem.MALFORMED, String.valueOf(malformed.getMessage())));
        case HandlerRun.Threw(Throwable cause) ->
            context
                .log()
                .await(Waiter.ofRead(failures.failed(request.app(), request.name(), cause), then));
        case HandlerRun.Refused(var refusal, byte[] reply) ->
            decide(receiptSlot, Origin.NONE, refusal.status(), List.of(), reply);
        case HandlerRun.Returned(byte[] reply) -> {
          long origin = run.hasEffects() ? context.clock().nextOrigin() : Origin.NONE;
          decide(receiptSlot, origin, OK, run.commit(origin), reply);
        }
      }
    }

    private void decide(
        Slot receiptSlot, long origin, int status, List<EffectId> effects, byte[] reply) {
      long op = view.term().lastOp() + 1;
      Receipt receipt =
          new Receipt(fingerprint(request.name(), body), op, origin, status, effects, reply);
      long bucket = context.clock().bucketFor(limits.idempotencyRetention());
      context.tip().write(subject, receiptSlot, receipt.encode(), bucket);
      count++;
      view.counters().count(Event.COMMAND);
      answer(receipt, false);
      context.log().sealIfFull();
    }

    private void answer(Receipt receipt, boolean repeated) {
      Reply.Done reply =
          new Reply.Done(
              view.group().group(),
              view.term().view(),
              receipt.op(),
              receipt.status(),
              receipt.body(),
              receipt.effects(),
              repeated,
              false);
      if (request.settleMillis() > 0 && receipt.origin() != Origin.NONE) {
        context
            .log()
            .await(settlements.waiter(reply, receipt.origin(), request.settleMillis(), then));
      } else {
        context.log().await(repeated ? Waiter.ofRead(reply, then) : Waiter.ofWrite(reply, then));
      }
    }
  }

  /**
   * Why a new command cannot be taken now; or null. A repeat adds nothing, so it is never asked.
   */
  private @Nullable String overload(Handlers.Command<?> declared) {
    if (context.log().uncommittedBytes() >= limits.uncommittedBytes()) {
      return "this group's replicas are behind";
    }
    if (view.ports().shortOfRoom()) {
      return "the primary is short of memory or disk";
    }
    for (String destination : declared.destinations()) {
      Lane lane = context.outbox().lane(destination);
      if (lane != null && lane.isOverQuota()) {
        return "too many effects of this group wait for " + destination;
      }
    }
    return null;
  }

  private long fingerprint(String name, byte[] body) {
    digest.update(name.getBytes(UTF_8));
    digest.update((byte) 0);
    return ByteBuffer.wrap(digest.digest(body)).getLong();
  }

  private static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every Java platform has SHA-256", e);
    }
  }
}
