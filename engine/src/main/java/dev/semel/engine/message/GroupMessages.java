package dev.semel.engine.message;

import dev.semel.app.json.ValueJson;
import dev.semel.base.KeyGroups;
import dev.semel.format.AppKey;
import dev.semel.format.GroupField;
import dev.semel.format.SystemTable;
import dev.semel.format.effect.EffectField;
import dev.semel.format.effect.EffectProgress;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.Intent;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.format.message.Contact;
import dev.semel.format.message.Epochs;
import dev.semel.format.message.Epochs.Epoch;
import dev.semel.format.message.MessageRow;
import dev.semel.format.message.MessageState;
import dev.semel.format.message.Ticket;
import dev.semel.outbox.effect.LiveChain;
import dev.semel.primary.due.DueIndex;
import dev.semel.primary.expiry.ExpiryWatermark;
import dev.semel.primary.port.GroupId;
import dev.semel.primary.port.Limits;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.report.Counters;
import dev.semel.primary.report.MessageCounts;
import dev.semel.primary.state.DecisionLog;
import dev.semel.primary.state.GroupClock;
import dev.semel.primary.state.MemoryAccount;
import dev.semel.primary.state.MemoryBudget;
import dev.semel.primary.state.PendingState;
import dev.semel.primary.state.RowRef;
import dev.semel.rows.Row;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A primary's messages between keys, in both directions. A group that has never had one pays
 * nothing.
 */
public final class GroupMessages {
  // The quotas, in windows of effects: 131,072, 262,144 and 1,048,576 messages by default.
  private static final int WINDOWS_FOR_A_TARGET = 8;
  private static final int WINDOWS_FOR_CLIENTS = 16;
  private static final int WINDOWS_AT_MOST = 64;

  /** Beyond the last, each hop may have 4,096. */
  private static final int HOPS_PER_WINDOW = 4;

  private record Arrived(int group, byte[] batch) {}

  private final GroupId group;
  private final PrimaryPorts ports;
  private final Limits limits;
  private final Counters counters;
  private final DecisionLog log;
  private final GroupClock clock;
  private final PendingState pending;
  private final MemoryAccount account;
  private final MessageTable table;
  private final NoticeSender sender;
  private final OutgoingMessages outgoing;
  private final IncomingMessages incoming;
  private final MessageOperations operations;
  private final ArrayDeque<Arrived> arrived = new ArrayDeque<>();
  private long arrivedBytes;
  private boolean inUse;

  /** While contacts wait to be dated no batch is read, so only what came earlier is dated. */
  private int undatedContacts;

  public GroupMessages(
      GroupId group,
      PrimaryPorts ports,
      Limits limits,
      Counters counters,
      MemoryBudget memory,
      DecisionLog log,
      GroupClock clock,
      PendingState pending,
      DueIndex index,
      ExpiryWatermark watermark,
      long inheritedOp) {
    this.group = group;
    this.ports = ports;
    this.limits = limits;
    this.counters = counters;
    this.log = log;
    this.clock = clock;
    this.pending = pending;
    account = new MemoryAccount(memory);
    byte[] receipts = SystemTable.RECEIPTS.key().toArray();
    table =
        new MessageTable(group, index.ordered(SystemTable.MESSAGES.key().toArray()), log, clock);
    sender = new NoticeSender(ports, log);
    outgoing = new OutgoingMessages(ports, limits, counters, memory, log, table, sender);
    incoming = new IncomingMessages(ports, limits, memory, log, index.ordered(receipts), sender);
    operations = new MessageOperations(ports, log, clock, watermark, table, outgoing, this::counts);
    watermark.add(table);
    inUse = log.groupFields().number(GroupField.USES_MESSAGES) != 0;
    if (inUse) {
      Epochs epochs = Epochs.of(log.groupFields());
      boolean hasRestarted = epochs.current().op() == inheritedOp;
      // An epoch that an earlier release began stays undated, as that release may have told of it.
      beginEpoch(hasRestarted || epochs.firstOp(Epoch::isDated) < inheritedOp);
      undatedContacts = hasRestarted ? group.groupCount() : 0;
      for (int other = 0; hasRestarted && other < group.groupCount(); other++) {
        dateContact(other, epochs.stoppedMillis());
      }
      table.countInherited(outgoing::onInherited);
      incoming.load(receipts, log::requestFlush);
    }
  }

  public OutgoingMessages outgoing() {
    return outgoing;
  }

  public IncomingMessages incoming() {
    return incoming;
  }

  /** Starts to mark the messages that a test picks as orphans. One pass runs at a time. */
  public OrphanPass orphanAll(
      Predicate<EffectRow> isPurged, BooleanSupplier mayCopy, Runnable onRead) {
    incoming.onPurged();
    return outgoing.orphanAll(isPurged, mayCopy, onRead);
  }

  public MessageOperations operations() {
    return operations;
  }

  /** Adds a message to the open entry. */
  public void send(AppKey target, EffectRow effect, @Nullable LiveChain chain) {
    noteUse();
    counters.count(Counters.Event.MESSAGE_SENT);
    if (chain != null && effect.intent().hasHandler()) {
      chain.onEmitted();
    }
    outgoing.add(
        new MessageRow(table.nextId(groupOf(target)), target, effect, MessageRow.Ruling.NONE, ""),
        chain);
  }

  /**
   * Keeps what a purged key's outcome handler never hears, as a refused message to that handler.
   * The detail must hold nothing that a purge erases, since the row counts as blanked already.
   */
  public void keepUnheard(EffectRow call, String detail) {
    noteUse();
    byte[] why = ValueJson.writePlain(Map.of("detail", detail));
    EffectRow kept =
        new EffectRow(
            call.commandId(),
            call.appKey(),
            new Intent("", "", call.intent().handler(), new byte[0]),
            new EffectProgress.Answered(new ServiceAnswer(false, 410, why)));
    table.insert(
        new MessageRow(
            table.nextId(group.group()),
            call.appKey(),
            kept.withFields(kept.fields().with(EffectField.ORPHAN, 1)),
            MessageRow.Ruling.NONE,
            ""));
  }

  /** Why a client's command that would send to this key must be refused now, or null. */
  public @Nullable String overload(AppKey target) {
    if (table.size() >= (long) WINDOWS_FOR_CLIENTS * limits.window()) {
      return "this group keeps too many messages; see `semel messages list`";
    }
    long quota = (long) WINDOWS_FOR_A_TARGET * limits.window();
    return table.size() >= quota && table.size(MessageState.WAITING, groupOf(target)) >= quota
        ? "too many messages of this group wait for group " + groupOf(target)
        : null;
  }

  /**
   * Why the command of a timer or a message must wait to send messages of this hop, or null. Each
   * hop has some places beyond the ceiling. So the deepest message can always run, and a finite
   * tree drains, while one that never stops is still bounded.
   */
  public @Nullable String whyFull(int hop) {
    return table.size() >= (long) WINDOWS_AT_MOST * limits.window()
            && table.ofHop(hop) >= Math.ceilDiv(limits.window(), HOPS_PER_WINDOW)
        ? OutgoingMessages.FULL
        : null;
  }

  /**
   * Whether every message that this command led to here is closed, counting uncommitted decisions.
   */
  public boolean isSettled(long commandId) {
    return !table.mayHoldCommand(commandId);
  }

  /**
   * Queues a batch for the next turn. If too many wait it is dropped, and its notices come again.
   */
  public void receive(int fromGroup, byte[] batch) {
    if (arrivedBytes < limits.uncommittedBytes()) {
      arrivedBytes += batch.length;
      arrived.add(new Arrived(fromGroup, batch));
      log.requestFlush();
    }
  }

  /** Whether a turn could read a batch or run a handler now. */
  public boolean hasWork() {
    return (hasBatches() || incoming.hasQueued() || outgoing.hasAnswered()) && log.hasRoom();
  }

  /** Turns the batches that have come into messages and answers that await their handlers. */
  public void readBatches() {
    while (hasBatches() && log.hasRoom()) {
      read(arrived.remove());
    }
  }

  public void onProgress() {
    sender.release();
  }

  /** Whether no message, receipt or notice waits for anything that ticks drive. */
  public boolean isIdle() {
    return !inUse
        || (table.isCounted()
            && table.size() == table.size(MessageState.REFUSED) + table.size(MessageState.UNKNOWN)
            && incoming.receipts() == 0
            && sender.isEmpty());
  }

  public void tick() {
    if (inUse) {
      long nowNanos = ports.nanos();
      outgoing.tick(nowNanos);
      incoming.tick(nowNanos);
      sender.tick(nowNanos);
      account.set(arrivedBytes + table.heapBytes() + outgoing.heapBytes() + incoming.heapBytes());
    }
  }

  /** Gives the memory back to the node. Called once, when the primary stops. */
  public void stop() {
    account.close();
  }

  public MessageCounts counts() {
    if (!inUse) {
      return MessageCounts.NONE;
    }
    return new MessageCounts(
        table.size(MessageState.WAITING),
        table.size(MessageState.STUCK),
        table.size(MessageState.OUTCOME_PENDING),
        table.size(MessageState.REFUSED),
        table.size(MessageState.UNKNOWN),
        Math.max(0, clock.seconds() - table.oldestCountedSeconds()),
        incoming.receipts());
  }

  private boolean hasBatches() {
    return !arrived.isEmpty() && incoming.isLoaded() && undatedContacts == 0;
  }

  private void read(Arrived next) {
    RowRef row = pending.find(Contact.rowKey(next.group()));
    if (!row.isLoaded()) {
      pending.whenLoaded(row, List.of(row), () -> read(next), null);
      return;
    }
    noteUse();
    arrivedBytes -= next.batch().length;
    NoticeBatch batch = NoticeBatch.decode(next.batch());
    // So a restore to any time that keeps what follows from this batch also keeps what caused it.
    log.advanceHybridClock(batch.hybrid());
    Contact before = Contact.decode(pending.read(row));
    Contact contact = before.after(batch.op(), batch.epochs());
    if (!contact.equals(before)) {
      pending.write(row, contact.encode(), Row.PERMANENT);
    }
    if (contact.epochHasGap() && !contact.epoch().equals(before.epoch())) {
      ports.warn(
          ("group %d has restarted from disks that lack entries which group %d has heard of, so messages between them may have lost their runs;"
                  + " compare their keys' records, and see `semel messages list`")
              .formatted(next.group(), group.group()),
          null);
    }
    for (Notice notice : batch.notices()) {
      if (!(notice instanceof Notice.Message || notice instanceof Notice.Reminder)) {
        sender.onReply(next.group());
      }
      switch (notice) {
        // A later batch may have closed it, and taken its receipt away. If not, it comes again.
        case Notice.Message _ when batch.op() < contact.heardOp() -> {}
        case Notice.Message message -> incoming.onMessage(message, contact, batch.epochs());
        case Notice.Closed(Ticket ticket) -> incoming.onClosed(ticket);
        case Notice.Answer answer -> outgoing.onAnswer(answer);
        case Notice.Failure failure -> outgoing.onFailure(failure);
        case Notice.Reminder(Ticket ticket) -> {
          if (table.isClosed(ticket.sequence())) {
            sender.send(next.group(), new Notice.Closed(ticket));
          }
        }
      }
      log.sealIfFull();
    }
  }

  private void noteUse() {
    if (!inUse) {
      inUse = true;
      log.setGroupFields(log.groupFields().with(GroupField.USES_MESSAGES, 1));
      beginEpoch(/* mayDate= */ true);
    }
  }

  private void beginEpoch(boolean mayDate) {
    Epochs epochs = Epochs.of(log.groupFields());
    if (mayDate && epochs.current().op() != 0 && !epochs.current().isDated()) {
      epochs = epochs.datedAt(ports.wallMillis());
      log.setGroupFields(log.groupFields().with(GroupField.EPOCHS, epochs.encode()));
    }
    sender.announce(epochs);
  }

  private void dateContact(int other, long stoppedMillis) {
    RowRef row = pending.find(Contact.rowKey(other));
    if (!row.isLoaded()) {
      pending.whenLoaded(row, List.of(row), () -> dateContact(other, stoppedMillis), null);
      return;
    }
    undatedContacts--;
    Contact before = Contact.decode(pending.read(row));
    Contact dated = before.atRestart(stoppedMillis);
    if (!dated.equals(before)) {
      pending.write(row, dated.encode(), Row.PERMANENT);
    }
  }

  private int groupOf(AppKey target) {
    return KeyGroups.groupOf(target.key(), group.groupCount());
  }
}
