package dev.semel.engine.command;

import dev.semel.app.Decision;
import dev.semel.app.Decision.Emitted;
import dev.semel.app.RunOrigin;
import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.base.Digests;
import dev.semel.format.AppKey;
import dev.semel.format.Fields;
import dev.semel.format.destination.DestinationKind;
import dev.semel.format.effect.EffectField;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.Intent;
import dev.semel.format.effect.JoinPlace;
import dev.semel.format.effect.Lineage;
import dev.semel.format.effect.OnceName;
import dev.semel.format.timer.StoredTimer;
import dev.semel.outbox.Outbox;
import dev.semel.outbox.effect.LiveChain;
import dev.semel.primary.state.PendingState;
import dev.semel.primary.state.RowRef;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Draws the idempotency keys of one run's effects. A key is a hash of the chain's root, the
 * destination and the path, plus a count of the chain's earlier calls with that hash. No parent
 * effect goes into it, since whichever outcome comes last may emit a call. What is hashed must
 * never change, or a history that is restored under a later release would act again.
 *
 * <p>The options are weighed in journal/decisions/restore/action-keys.md.
 */
final class ActionKeys {
  // The kinds of root.
  private static final int COMMAND = 1;
  private static final int COMMAND_OF_OLDER_DATA = 2;
  private static final int MESSAGE = 4;
  private static final int TIMER_BY_NAME = 3;
  private static final int TIMER = 5;
  private static final int STORED_EFFECT = 6;
  private static final int SCHEDULED_RUN = 7;

  private static final byte[] NOTHING = new byte[0];
  private static final long[] NO_HASHES = {};

  /**
   * Every later row of a chain holds these hashes, so further calls are counted in rows of their
   * own.
   */
  private static final int MOST_PASSED_DOWN = 4;

  /** The calls of a chain that have one hash. */
  private static final class Count {
    final long hash;

    /** Null if no other run needs the count, or if it is passed down. */
    @Nullable RowRef row;

    int inThisRun;
    long next;

    Count(long hash) {
      this.hash = hash;
    }
  }

  private final PendingState pending;
  private final Outbox outbox;
  private final List<Emitted> effects;
  private final List<Decision.TimerChange<RowRef>> timers;
  private final Lineage chain;
  private final @Nullable LiveChain live;
  private final boolean forked;
  private final TimerRoots timerRoots;
  private long[] earlier;
  private final List<Count> counts = new ArrayList<>(1);

  /** For each effect, and then each change to a timer; null for one that has no drawn key. */
  private final @Nullable Count[] countOf;

  /**
   * Finds the rows that the keys need, and changes nothing yet.
   *
   * @param live null if the chain has not always been in this primary's memory
   * @param followsOutcome false for the run that begins the chain
   */
  ActionKeys(
      PendingState pending,
      Outbox outbox,
      TimerRoots timerRoots,
      AppKey appKey,
      Lineage chain,
      @Nullable LiveChain live,
      boolean followsOutcome,
      Decision<RowRef> decision) {
    this.chain = chain;
    this.live = live;
    earlier = chain.earlier();
    int calls = 0;
    this.pending = pending;
    this.outbox = outbox;
    this.timerRoots = timerRoots;
    effects = decision.effects();
    timers = decision.timers();
    countOf = new Count[effects.size() + timers.size()];
    int handlers = 0;
    for (int i = 0; i < effects.size(); i++) {
      Emitted effect = effects.get(i);
      if (effect.origin() != null) {
        continue; // In another history it may still wait, so no other key may depend on it.
      }
      handlers += effect.intent().hasHandler() ? 1 : 0;
      AppKey target = effect.target();
      if (target != null) {
        // The key's length keeps it apart from the command's name.
        String path = target.key().length() + ":" + target.key() + effect.intent().path();
        countOf[i] =
            count(hashOfCall(chain, followsOutcome, target.app(), path, effect.intent().body()));
        calls++;
      } else if (effect.onceName() == null
          && !effect.intent().hasChosenKey()
          && Objects.requireNonNull(outbox.queue(effect.destination())).kind()
              == DestinationKind.IDEMPOTENCY_KEY) {
        Intent intent = effect.intent();
        // A header may hold a time as a body may, so it counts only where the body does.
        String path = chain.forked() ? intent.head() : intent.target();
        countOf[i] =
            count(hashOfCall(chain, followsOutcome, effect.destination(), path, intent.body()));
        calls++;
      }
    }
    // A timer counts as a call to a destination with no name.
    for (int i = effects.size(); i < countOf.length; i++) {
      Decision.TimerChange<RowRef> timer = timers.get(i - effects.size());
      if (timer.schedules()) {
        String path = timerRoots == TimerRoots.BY_NAME ? timer.name() : timer.command();
        countOf[i] = count(hashOfCall(chain, followsOutcome, "", path, timer.input()));
        calls++;
      }
    }
    forked = chain.forked() || handlers > 1;
    if (followsOutcome && calls > 0) {
      findCounts(
          appKey,
          live != null && live.canPassCountsDown() && earlier.length + calls <= MOST_PASSED_DOWN);
    }
  }

  private void findCounts(AppKey appKey, boolean passesDown) {
    for (Count count : counts) {
      for (long hash : chain.earlier()) {
        count.next += hash == count.hash ? 1 : 0;
      }
      if (passesDown) {
        int known = earlier.length;
        earlier = Arrays.copyOf(earlier, known + count.inThisRun);
        Arrays.fill(earlier, known, earlier.length, count.hash);
      } else {
        count.row = pending.find(appKey.callCount(count.hash));
      }
    }
  }

  /** Whether the same run in another history may have drawn other roots for its timers. */
  boolean mayTimersDiffer() {
    return chain.forked() || timerRoots != TimerRoots.BY_COMMAND;
  }

  @Nullable LiveChain chain() {
    return live;
  }

  /**
   * The root of a command's chain.
   *
   * @param secret the group's, which keeps two clusters on one provider account apart
   * @param recordKey of its idempotency record, which holds the application and both keys
   * @param earlierCommandId that of the same command's last run, whose retention has ended; or 0
   * @param keptSeconds for how long the idempotency record stays. A run that finds none is at least
   *     that much later than the last, and so in another period of this length.
   * @param nowSeconds the group's time
   */
  static Lineage rootOf(
      long secret,
      byte[] recordKey,
      Fingerprint fingerprint,
      long earlierCommandId,
      long keptSeconds,
      long nowSeconds) {
    ByteWriter out = Digests.newHead().int8(COMMAND).int64(secret);
    out.int64(fingerprint.first()).varint(earlierCommandId);
    out.varint(keptSeconds).varint(nowSeconds / Math.max(1, keptSeconds));
    return root(out.bytes(recordKey));
  }

  /**
   * The root of the chain that a timer begins, from its key and {@link #drawForTimer}. As a forked
   * chain's, its keys are not trusted to recur if its twin may have drawn another.
   */
  static Lineage rootOfTimer(long secret, AppKey appKey, byte[] id, StoredTimer timer) {
    boolean byName = timer.root() < 0;
    return root(Digests.newHead()
            .int8(byName ? TIMER_BY_NAME : TIMER)
            .int64(secret)
            .int64(timer.root())
            .bytes(byName ? id : appKey.prefix()))
        .with(timer.fields().number(StoredTimer.Field.FORKED) != 0, NO_HASHES, Lineage.NO_CALL);
  }

  /**
   * Tells the run's timer at this index from all others of its key. Call it once, after {@link
   * #commit}.
   *
   * @param namesMayDiffer whether the run has a twin that may have named its timers otherwise
   */
  long drawForTimer(int index, boolean namesMayDiffer) {
    Count count = Objects.requireNonNull(countOf[effects.size() + index]);
    long root = count.hash + count.next++;
    if (namesMayDiffer && count.inThisRun > 1) {
      // Names order the timers of one command, so this count may be that of another's twin.
      root ^= Integer.toUnsignedLong(timers.get(index).name().hashCode()) << 31;
    }
    return timerRoots == TimerRoots.BY_NAME ? root : root & Long.MAX_VALUE;
  }

  /**
   * The root of the chain that a message's command begins. The sender has drawn the message's key
   * as it does a call's.
   */
  static Lineage rootOfMessage(long sendersRoot, long call, boolean forked) {
    return root(Digests.newHead().int8(MESSAGE).int64(sendersRoot).int64(call))
        .with(forked, NO_HASHES, Lineage.NO_CALL);
  }

  /**
   * The root of a schedule's run, whose input is the time for which it runs. Another history may
   * have skipped other times, so the number of runs before it would give it another time's keys.
   */
  static Lineage rootOfScheduledRun(long secret, AppKey appKey, String command, byte[] due) {
    ByteWriter out = Digests.newHead().int8(SCHEDULED_RUN).int64(secret);
    return root(out.bytes(appKey.prefix()).text(command).bytes(due));
  }

  /** The chain that an outcome goes on with. */
  static Lineage chainOf(long secret, EffectRow parent) {
    Lineage stored = Lineage.of(parent.fields());
    return stored != null
        ? stored
        : root(new ByteWriter()
                .int8(COMMAND_OF_OLDER_DATA)
                .int64(secret)
                .varint(parent.commandId()))
            .with(true, NO_HASHES, Lineage.NO_CALL);
  }

  /** Tells the run that begins a chain from all others. */
  static UUID nameOfRun(Lineage root) {
    return nameOfRun(root, new ByteWriter());
  }

  /**
   * Tells the run of an outcome handler from all others. It goes by the effect's ID, which may
   * differ in another history, only if the effect has neither a drawn key nor a name for good.
   */
  static UUID nameOfRun(long secret, EffectRow parent, boolean isWithdrawn, Supplier<String> id) {
    Lineage chain = chainOf(secret, parent);
    OnceName once = parent.onceName();
    ByteWriter effect = new ByteWriter();
    if (once != null && !isWithdrawn) {
      effect.int8(1).int64(once.high()).int64(once.low());
    } else if (once == null && chain.call() != Lineage.NO_CALL) {
      effect.int8(2).int64(chain.call());
    } else {
      effect.int8(3).text(id.get());
    }
    return nameOfRun(chain, effect);
  }

  /** The same for all the runs of a join, in whatever order its outcomes come. */
  static UUID nameOfRun(long secret, EffectRow parent, JoinPlace join) {
    return nameOfRun(chainOf(secret, parent), new ByteWriter().int8(4).int64(join.id()));
  }

  private static UUID nameOfRun(Lineage chain, ByteWriter effect) {
    ByteBuffer hash =
        Digests.sha256(effect.int64(chain.rootHigh()).int32(chain.rootLow()), NOTHING);
    return new UUID(hash.getLong(), hash.getLong());
  }

  boolean hasRows() {
    return !counts.isEmpty() && counts.getFirst().row != null;
  }

  /** The rows that must be loaded before {@link #commit}. */
  void addRowsTo(List<RowRef> rows) {
    for (Count count : counts) {
      if (count.row != null) {
        rows.add(count.row);
      }
    }
  }

  /**
   * Writes the counts. A count is stored as a record is, so it outlasts its bucket for as long as a
   * handler of its chain is waiting.
   */
  void commit() {
    for (Count count : counts) {
      if (count.row != null) {
        byte[] stored = pending.read(count.row);
        count.next = stored == null ? count.next : new ByteReader(stored).varint();
        if (live != null) {
          live.onCountRowWritten();
        }
        long bucket = outbox.watermark().bucketOfRetention();
        pending.write(
            count.row, new ByteWriter(16).varint(count.next + count.inThisRun).toArray(), bucket);
      }
    }
  }

  /**
   * Adds an effect's lineage, if it needs one. Call it once for each, in order, after {@link
   * #commit}.
   */
  void addLineage(int index, Fields.Builder<EffectField> fields) {
    Emitted effect = effects.get(index);
    if (effect.origin() != null) {
      addStoredLineage(effect.origin(), effect.target() != null, fields);
      return;
    }
    Count count = countOf[index];
    boolean hasHandler = effect.intent().hasHandler();
    long call = count == null ? Lineage.NO_CALL : (count.hash + count.next++) | Long.MIN_VALUE;
    if (count != null || hasHandler) {
      chain.addTo(fields, forked, hasHandler ? earlier : NO_HASHES, call);
    }
  }

  /**
   * Which run emits a stored effect depends on timing, so it begins a chain of its own. That counts
   * as forked in every history, since other handlers may wait beside it in some.
   */
  private static void addStoredLineage(
      RunOrigin origin, boolean isMessage, Fields.Builder<EffectField> fields) {
    Lineage own = root(Digests.newHead().int8(STORED_EFFECT).text(origin.name()));
    own.addTo(fields, true, NO_HASHES, isMessage ? Long.MIN_VALUE : Lineage.NO_CALL);
  }

  private Count count(long hash) {
    Count count = find(hash);
    if (count == null) {
      count = new Count(hash);
      counts.add(count);
    }
    count.inThisRun++;
    return count;
  }

  private @Nullable Count find(long hash) {
    for (int i = 0; i < counts.size(); i++) {
      if (counts.get(i).hash == hash) {
        return counts.get(i);
      }
    }
    return null;
  }

  /**
   * The body is left out where it can be, since it may hold a time or a random number. But the
   * handlers of a forked chain may run in another order, and a count alone would then swap the keys
   * of their calls. With the body in the hash, only equal calls can swap.
   */
  private static long hashOfCall(
      Lineage chain, boolean followsOutcome, String destination, String path, byte[] body) {
    ByteWriter out = Digests.newHead().int64(chain.rootHigh()).int32(chain.rootLow());
    out.bool(followsOutcome).text(destination).text(path);
    return Digests.sha256(out, chain.forked() ? body : NOTHING).getLong() | Long.MIN_VALUE;
  }

  private static Lineage root(ByteWriter identity) {
    ByteBuffer hash = Digests.sha256(identity, NOTHING);
    return new Lineage(hash.getLong(), hash.getInt(), false, NO_HASHES, Lineage.NO_CALL);
  }
}
