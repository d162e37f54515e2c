package dev.semel.engine.message;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.base.Invariant;
import dev.semel.format.GroupField;
import dev.semel.format.RowKey;
import dev.semel.format.SystemTable;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.format.message.Contact;
import dev.semel.format.message.Epochs;
import dev.semel.format.message.Ticket;
import dev.semel.primary.due.OrderedRows;
import dev.semel.primary.port.Limits;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.state.DecisionLog;
import dev.semel.primary.state.MemoryBudget;
import dev.semel.rows.Erasure;
import dev.semel.rows.Row;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The messages that have come for a group's keys, and the receipts of those that have run. The
 * senders' windows bound the number of receipts, so their tickets are all in memory, and a new
 * message costs no look-up in the store. A large answer is read again if its message is repeated.
 */
public final class IncomingMessages {
  private static final int ROWS_PER_LOAD = 1024;
  private static final long REMINDER_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final int REMINDERS_PER_TICK = 256;

  /** About what the objects of a message or a receipt take. */
  private static final int OBJECT_BYTES = 192;

  private static final int LARGEST_KEPT_ANSWER = 128;

  private static final class Receipt {
    /** Null if only its row has it. */
    final @Nullable ServiceAnswer answer;

    final int answerBytes;
    boolean isReading;

    /** Whether its key may have been purged since. A receipt does not say whose it is. */
    boolean mayBeOrphan;

    /** When its sender was last told of it, and the log's tip then. */
    long toldNanos;

    long toldOp;

    Receipt(ServiceAnswer answer, long nowNanos) {
      answerBytes = answer.body().length;
      this.answer = answerBytes <= LARGEST_KEPT_ANSWER ? answer : null;
      toldNanos = nowNanos;
    }

    int heapBytes() {
      return OBJECT_BYTES + (answer == null ? 0 : answerBytes);
    }
  }

  private final PrimaryPorts ports;
  private final MemoryBudget memory;
  private final DecisionLog log;
  private final OrderedRows rows;
  private final NoticeSender sender;
  private final long mostQueuedBytes;

  /** In the order in which their senders were last told. */
  private final SequencedMap<Ticket, Receipt> receipts = new LinkedHashMap<>();

  /** The messages that are queued, or wait for a record. */
  private final Map<Ticket, Notice.Message> admitted = new HashMap<>();

  private final ArrayDeque<Notice.Message> queue = new ArrayDeque<>();
  private long admittedBytes;
  private long receiptBytes;
  private long readingBytes;

  private boolean loaded = true;

  IncomingMessages(
      PrimaryPorts ports,
      Limits limits,
      MemoryBudget memory,
      DecisionLog log,
      OrderedRows rows,
      NoticeSender sender) {
    this.ports = ports;
    this.memory = memory;
    this.log = log;
    this.rows = rows;
    this.sender = sender;
    mostQueuedBytes = limits.uncommittedBytes();
  }

  /**
   * The next message to run, or null. If it {@link #isDue}, the caller must answer it, fail it or
   * put it back.
   */
  public Notice.@Nullable Message take() {
    return hasQueued() ? queue.remove() : null;
  }

  public void putBack(Notice.Message message) {
    queue.add(message);
  }

  /** False once its sender has closed it, as an operator can. */
  @SuppressWarnings("ReferenceEquality")
  public boolean isDue(Notice.Message message) {
    return admitted.get(message.ticket()) == message;
  }

  /** Logs the receipt, in the same entry as what the command has just decided. */
  public void answer(Notice.Message message, ServiceAnswer answer) {
    Ticket ticket = message.ticket();
    Invariant.check(isDue(message) && !receipts.containsKey(ticket), "a message runs once");
    dismiss(ticket);
    ByteWriter value = NoticeBatch.writeAnswer(answer, new ByteWriter(answer.body().length + 24));
    rows.insert(ticket.receiptKey(), value.toArray());
    tell(keep(ticket, answer), new Notice.Answer(ticket, answer));
  }

  /** Tells the sender that the command cannot run now. Nothing is remembered of that. */
  public void fail(Notice.Message message, String why) {
    dismiss(message.ticket());
    sender.send(
        message.ticket().group(),
        new Notice.Failure(message.ticket(), Notice.shortened(why), false));
  }

  /** Reads the inherited receipts. No notice may be given until it {@link #isLoaded}. */
  void load(byte[] from, Runnable then) {
    loaded = false;
    rows.scan(
        from,
        SystemTable.RECEIPTS.endKey(),
        ROWS_PER_LOAD,
        page -> {
          for (Row row : page.rows()) {
            keep(Ticket.ofReceipt(row.key()), answerIn(row)).mayBeOrphan =
                log.groupFields().number(GroupField.LAST_ERASURE) != 0;
          }
          byte[] next = page.next();
          if (next != null) {
            load(next, then);
          } else {
            loaded = true;
            then.run();
          }
        });
  }

  boolean isLoaded() {
    return loaded;
  }

  boolean hasQueued() {
    return !queue.isEmpty() && hasRoomForAnswers();
  }

  /** Answers wait only for this group's commits and archive, so no other group can use it up. */
  private boolean hasRoomForAnswers() {
    return sender.answerBytes() + readingBytes <= memory.partBytes() || !memory.isTight();
  }

  /** Takes a message that its sender had not closed when it sent the last batch heard from it. */
  void onMessage(Notice.Message message, Contact contact, Epochs senders) {
    Ticket ticket = message.ticket();
    Receipt receipt = receipts.get(ticket);
    if (receipt != null) {
      answerAgain(ticket, receipt);
    } else if (contact.hasGap() && message.handling() == Notice.Handling.RUN_UNLESS_GAP) {
      String why =
          "it may have run before a restore, whose archive lacked the end of its sender's log";
      sender.send(ticket.group(), new Notice.Failure(ticket, why, true));
    } else if (contact.doubts(message.restartLead(), senders)
        && message.handling() != Notice.Handling.RUN_IN_DOUBT) {
      String why = "it may have run before its sender's group restarted from older disks";
      sender.send(ticket.group(), new Notice.Failure(ticket, why, true));
    } else if (admittedBytes < mostQueuedBytes && admitted.putIfAbsent(ticket, message) == null) {
      admittedBytes += OBJECT_BYTES + message.input().length;
      queue.add(message);
    }
  }

  /** If it does nothing, the message comes once more. */
  private void answerAgain(Ticket ticket, Receipt receipt) {
    if (receipt.answer != null) {
      tell(receipt, new Notice.Answer(ticket, receipt.answer));
    } else if (!receipt.isReading && !isBeingTold(receipt) && hasRoomForAnswers()) {
      receipt.isReading = true;
      readingBytes += receipt.answerBytes;
      byte[] key = ticket.receiptKey();
      rows.scan(
          key,
          RowKey.after(key),
          1,
          page -> {
            receipt.isReading = false;
            readingBytes -= receipt.answerBytes;
            for (Row row : page.rows()) { // There is none if it has closed meanwhile.
              tell(receipt, new Notice.Answer(ticket, answerIn(row)));
            }
          });
    }
  }

  private static ServiceAnswer answerIn(Row receipt) {
    return NoticeBatch.readAnswer(new ByteReader(receipt.value()));
  }

  private boolean isBeingTold(Receipt receipt) {
    return receipt.toldOp != 0 && sender.holds(receipt.toldOp);
  }

  void onClosed(Ticket ticket) {
    dismiss(ticket);
    Receipt receipt = receipts.remove(ticket);
    if (receipt != null) {
      receiptBytes -= receipt.heapBytes();
      rows.delete(ticket.receiptKey());
      if (receipt.mayBeOrphan) {
        log.requestErasure(Erasure.noFamily());
      }
    }
  }

  /** Has the stores erase again when any of the present receipts goes. */
  void onPurged() {
    receipts.values().forEach(receipt -> receipt.mayBeOrphan = true);
  }

  /** A closing is sent only once, so the senders are asked about the receipts that stay. */
  void tick(long nowNanos) {
    for (int i = 0; i < REMINDERS_PER_TICK && !receipts.isEmpty(); i++) {
      Map.Entry<Ticket, Receipt> oldest = receipts.firstEntry();
      if (nowNanos - oldest.getValue().toldNanos < REMINDER_NANOS) {
        return;
      }
      tell(oldest.getValue(), new Notice.Reminder(oldest.getKey()));
    }
  }

  int receipts() {
    return receipts.size();
  }

  long heapBytes() {
    return admittedBytes + receiptBytes + readingBytes + sender.answerBytes();
  }

  private Receipt keep(Ticket ticket, ServiceAnswer answer) {
    Receipt receipt = new Receipt(answer, ports.nanos());
    receipts.put(ticket, receipt);
    receiptBytes += receipt.heapBytes();
    return receipt;
  }

  private void tell(Receipt receipt, Notice notice) {
    if (!isBeingTold(receipt)) {
      receipt.toldOp = sender.send(notice.ticket().group(), notice);
    }
    receipt.toldNanos = ports.nanos();
    receipts.putLast(notice.ticket(), receipt);
  }

  private void dismiss(Ticket ticket) {
    Notice.Message message = admitted.remove(ticket);
    admittedBytes -= message == null ? 0 : OBJECT_BYTES + message.input().length;
  }
}
