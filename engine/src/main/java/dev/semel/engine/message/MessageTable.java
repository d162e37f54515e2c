package dev.semel.engine.message;

import dev.semel.app.ChainNames;
import dev.semel.base.Invariant;
import dev.semel.format.CommandId;
import dev.semel.format.SystemTable;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.message.MessageId;
import dev.semel.format.message.MessageRow;
import dev.semel.format.message.MessageState;
import dev.semel.primary.due.OrderedRows;
import dev.semel.primary.due.ScanPage;
import dev.semel.primary.expiry.Waiting;
import dev.semel.primary.port.GroupId;
import dev.semel.primary.state.DecisionLog;
import dev.semel.primary.state.GroupClock;
import dev.semel.primary.state.SharedEffects;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntRBTreeMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A group's stored messages, and what is counted of them in memory. A new primary counts those that
 * it has inherited in the background, and must not change one until it {@link #isCounted}.
 */
final class MessageTable implements Waiting {
  private static final int ROWS_PER_COUNT = 1024;

  /** About what the counts take for one message. */
  private static final int COUNTED_BYTES = 64;

  private final GroupId group;
  private final OrderedRows rows;
  private final DecisionLog log;
  private final GroupClock clock;
  private final long inheritedSequence;
  private final long[] byState = new long[MessageState.values().length];
  private final Map<MessageState, Int2IntOpenHashMap> byTarget = new EnumMap<>(MessageState.class);
  private final Int2IntOpenHashMap byHop = new Int2IntOpenHashMap();
  private final Long2IntRBTreeMap openByCommand = new Long2IntRBTreeMap();
  private final Long2IntOpenHashMap openBySharedId = new Long2IntOpenHashMap();
  private final LongSet unanswered = new LongOpenHashSet();
  private final ArrayDeque<Runnable> awaitingCounts = new ArrayDeque<>(0);
  private long lastSequence;
  private long size;
  private boolean counted = true;

  MessageTable(GroupId group, OrderedRows rows, DecisionLog log, GroupClock clock) {
    this.group = group;
    this.rows = rows;
    this.log = log;
    this.clock = clock;
    inheritedSequence = clock.lastCommandId();
    lastSequence = inheritedSequence;
  }

  /** Counts the inherited rows, and then shows each state and target group that has had some. */
  void countInherited(ObjIntConsumer<MessageState> hasBacklog) {
    counted = false;
    countFrom(SystemTable.MESSAGES.key().toArray(), hasBacklog);
  }

  private void countFrom(byte[] from, ObjIntConsumer<MessageState> hasBacklog) {
    scan(
        from,
        SystemTable.MESSAGES.endKey(),
        ROWS_PER_COUNT,
        page -> {
          for (MessageRow row : page.rows()) {
            if (row.id().sequence() <= inheritedSequence) {
              tally(row, 1);
            }
          }
          byte[] next = page.next();
          if (next != null) {
            countFrom(next, hasBacklog);
          } else {
            counted = true;
            for (MessageState state : MessageState.values()) {
              targetsIn(state).keySet().forEach((int target) -> hasBacklog.accept(state, target));
            }
            while (!awaitingCounts.isEmpty()) {
              awaitingCounts.remove().run();
            }
          }
        });
  }

  /** Runs this once the counts are whole, which may be at once. */
  void whenCounted(Runnable then) {
    if (counted) {
      then.run();
    } else {
      awaitingCounts.add(then);
    }
  }

  boolean isCounted() {
    return counted;
  }

  MessageId nextId(int targetGroup) {
    lastSequence = clock.nextCommandId();
    log.entry().useCommandId(lastSequence);
    return new MessageId(group.group(), targetGroup, lastSequence);
  }

  void insert(MessageRow row) {
    rows.insert(row.key(), row.encode());
    tally(row, 1);
  }

  void delete(MessageRow row) {
    rows.delete(row.key());
    tally(row, -1);
  }

  /** As {@link OrderedRows#scan}. */
  void scan(byte[] from, byte[] until, int limit, Consumer<ScanPage<MessageRow>> then) {
    rows.scan(
        from,
        until,
        limit,
        page ->
            then.accept(
                new ScanPage<>(
                    page.rows().stream().map(row -> MessageRow.decode(group.group(), row)).toList(),
                    page.next())));
  }

  /**
   * Whether no message with this sequence will be delivered again, once the log's tip has
   * committed.
   */
  boolean isClosed(long sequence) {
    if (sequence > lastSequence) {
      // Either a later primary has sent it, and this step never commits, or a restore has lost it.
      var _ = nextId(0);
    }
    return counted && sequence <= lastSequence && !unanswered.contains(sequence);
  }

  /** It takes a {@linkplain SharedEffects#idOf shared ID} too, which counts as inherited. */
  boolean mayHoldCommand(long commandId) {
    return (!counted && commandId <= inheritedSequence)
        || openByCommand.containsKey(commandId)
        || openBySharedId.containsKey(commandId);
  }

  /**
   * When the oldest command with an open message ran, by the group's clock; or the greatest long.
   */
  long oldestCountedSeconds() {
    return openByCommand.isEmpty()
        ? Long.MAX_VALUE
        : CommandId.seconds(openByCommand.firstLongKey());
  }

  @Override
  public long oldestSeconds() {
    return counted ? oldestCountedSeconds() : 0;
  }

  @Override
  public long count() {
    return size;
  }

  @Override
  public void scan(byte @Nullable [] cursor, Consumer<Waiting.Page> then) {
    byte[] from = cursor == null ? SystemTable.MESSAGES.key().toArray() : cursor;
    scan(
        from,
        SystemTable.MESSAGES.endKey(),
        ROWS_PER_COUNT,
        page ->
            then.accept(
                new Waiting.Page(
                    page.rows().stream().flatMap(MessageTable::chainOf).toList(), page.next())));
  }

  /** What a message keeps, if it has an outcome handler. */
  static Stream<Waiting.Chain> chainOf(MessageRow row) {
    EffectRow effect = row.effect();
    return effect.intent().hasHandler()
        ? Stream.of(new Waiting.Chain(effect.appKey(), ChainNames.keptBy(effect)))
        : Stream.empty();
  }

  long size() {
    return size;
  }

  long size(MessageState state) {
    return byState[state.ordinal()];
  }

  int size(MessageState state, int targetGroup) {
    return targetsIn(state).get(targetGroup);
  }

  private Int2IntOpenHashMap targetsIn(MessageState state) {
    return byTarget.computeIfAbsent(state, _ -> new Int2IntOpenHashMap());
  }

  int ofHop(int hop) {
    return byHop.get(hop);
  }

  long heapBytes() {
    return COUNTED_BYTES * (size - size(MessageState.REFUSED));
  }

  private void tally(MessageRow row, int change) {
    MessageState state = row.state();
    size += change;
    byHop.addTo(row.hop(), change);
    byState[state.ordinal()] += change;
    Invariant.check(size(state) >= 0, "a message is deleted only while it is stored");
    targetsIn(state).addTo(row.id().targetGroup(), change);
    long commandId = row.effect().commandId();
    if (state != MessageState.REFUSED && openByCommand.addTo(commandId, change) == -change) {
      openByCommand.remove(commandId);
    }
    if (state != MessageState.REFUSED && SharedEffects.include(row.effect())) {
      long sharedId = SharedEffects.idOf(row.effect().appKey());
      if (openBySharedId.addTo(sharedId, change) == -change) {
        openBySharedId.remove(sharedId);
      }
    }
    if (state.isUnanswered()) {
      long sequence = row.id().sequence();
      boolean changed = change > 0 ? unanswered.add(sequence) : unanswered.remove(sequence);
      Invariant.check(changed, "a message has one row");
    }
  }
}
