package dev.semel.engine.message;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.semel.format.AppKey;
import dev.semel.format.CommandId;
import dev.semel.format.RowKey;
import dev.semel.format.effect.EffectProgress;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.format.message.MessageId;
import dev.semel.format.message.MessageRow;
import dev.semel.primary.expiry.ExpiryWatermark;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.report.MessageCounts;
import dev.semel.primary.report.MessageReport;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.primary.state.DecisionLog;
import dev.semel.primary.state.GroupClock;
import dev.semel.primary.state.ViewFailures;
import dev.semel.primary.state.Waiter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Shows a group's messages to operators, and takes their rulings. A ruling applies only to the
 * state that it names.
 */
public final class MessageOperations {
  private static final int SHOWN_BYTES = 1024;
  private static final int ROWS_PER_SEARCH = 1024;

  private final PrimaryPorts ports;
  private final DecisionLog log;
  private final GroupClock clock;
  private final ExpiryWatermark watermark;
  private final MessageTable table;
  private final OutgoingMessages outgoing;
  private final Supplier<MessageCounts> counts;

  /** The callbacks of operations that wait for a read of the store. */
  private final List<Consumer<GroupReply>> reading = new ArrayList<>();

  MessageOperations(
      PrimaryPorts ports,
      DecisionLog log,
      GroupClock clock,
      ExpiryWatermark watermark,
      MessageTable table,
      OutgoingMessages outgoing,
      Supplier<MessageCounts> counts) {
    this.counts = counts;
    this.watermark = watermark;
    this.ports = ports;
    this.log = log;
    this.clock = clock;
    this.table = table;
    this.outgoing = outgoing;
  }

  /** An orphan is shown as it will be once it has been marked. */
  public void list(
      GroupRequest.ListMessages request, Predicate<EffectRow> isOrphan, Consumer<GroupReply> then) {
    byte[] prefix = request.state().key().toArray();
    MessageId after = request.after();
    reading.add(then);
    byte[] from = after == null ? prefix : RowKey.after(after.rowKey(request.state()));
    table.whenCounted(
        () -> listFrom(from, RowKey.afterAll(prefix), request, isOrphan, new ArrayList<>(), then));
  }

  public void change(GroupRequest.ChangeMessage change, Consumer<GroupReply> then) {
    if (!table.isCounted()) {
      then.accept(
          new GroupReply.Failure(
              GroupReply.Problem.OVERLOADED,
              "the group's messages are still being read; try again"));
      return;
    }
    byte[] key = change.id().rowKey(change.verb().state());
    reading.add(then);
    table.scan(
        key,
        RowKey.after(key),
        1,
        page -> {
          if (!reading.remove(then)) {
            return;
          } else if (page.rows().isEmpty()) {
            String why = "there is no " + change.verb().state().label() + " message " + change.id();
            log.await(
                Waiter.ofRead(new GroupReply.Failure(GroupReply.Problem.NOT_FOUND, why), then));
            return;
          }
          String whyNot = whyNot(change, page.rows().getFirst());
          if (whyNot != null) {
            String why = "message " + change.id() + ": " + whyNot;
            log.await(
                Waiter.ofRead(new GroupReply.Failure(GroupReply.Problem.CONFLICT, why), then));
            return;
          }
          GroupReply before = reply(List.of(describe(page.rows().getFirst())));
          apply(change, page.rows().getFirst());
          ports.warn("an operator ruled " + change.verb() + " on message " + change.id(), null);
          log.await(Waiter.ofWrite(before, then));
          log.sealIfFull();
        });
  }

  /** Answers "not primary" to the operations that wait for the store. */
  public void abandon() {
    while (!reading.isEmpty()) {
      reading.removeLast().accept(ViewFailures.NOT_PRIMARY);
    }
  }

  private static @Nullable String whyNot(GroupRequest.ChangeMessage change, MessageRow row) {
    if (change.verb() == GroupRequest.ChangeMessage.Verb.DISCARD_OUTCOME) {
      return GroupRequest.DiscardEffect.whyNot(row.effect());
    }
    return change.lacksBody() && row.effect().needsAnswer()
        ? GroupRequest.ResolveEffect.NEEDS_BODY
        : null;
  }

  private void apply(GroupRequest.ChangeMessage change, MessageRow row) {
    // The row may move behind a scan that looks for the records to keep.
    MessageTable.chainOf(row).forEach(watermark::onContinued);
    switch (change.verb()) {
      // A copy may still be on its way, so only the target can say that it has not run.
      case CANCEL ->
          outgoing.replace(
              row,
              new MessageRow(
                  row.id(),
                  row.target(),
                  row.effect(),
                  MessageRow.Ruling.CANCELLED,
                  row.failure()));
      case DISCARD_OUTCOME, DISCARD_REFUSAL -> outgoing.replace(row, null);
      case REPEAT -> {
        // Under a new sequence, the ruling holds only until the next restore.
        outgoing.replace(row, null);
        outgoing.add(
            new MessageRow(
                table.nextId(row.id().targetGroup()),
                row.target(),
                row.effect().with(EffectProgress.PLAIN),
                MessageRow.Ruling.REPEATED,
                ""),
            null);
      }
      case RESOLVE -> {
        EffectProgress answered = new EffectProgress.Answered(requireNonNull(change.answer()));
        outgoing.replace(
            row,
            row.effect().intent().hasHandler()
                ? row.with(answered, "its outcome handler is about to run")
                : null);
      }
    }
  }

  /**
   * A page may be short, and only an empty one is the last. It reads many rows however few are
   * wanted, since the store still has all that have closed since the last checkpoint.
   */
  private void listFrom(
      byte[] from,
      byte[] until,
      GroupRequest.ListMessages request,
      Predicate<EffectRow> isOrphan,
      List<MessageReport> found,
      Consumer<GroupReply> then) {
    AppKey sender = request.sender();
    table.scan(
        from,
        until,
        ROWS_PER_SEARCH,
        page -> {
          page.rows().stream()
              .filter(row -> sender == null || sender.isSameAs(row.effect().appKey()))
              .limit(request.limit() - found.size())
              .map(
                  row ->
                      !row.effect().isOrphan() && isOrphan.test(row.effect())
                          ? row.orphaned()
                          : row)
              .forEach(row -> found.add(describe(row)));
          byte[] next = page.next();
          if (next != null && (sender == null ? found.isEmpty() : found.size() < request.limit())) {
            listFrom(next, until, request, isOrphan, found, then);
          } else if (reading.remove(then)) {
            log.await(Waiter.ofRead(reply(found), then));
          }
        });
  }

  private GroupReply reply(List<MessageReport> reports) {
    return new GroupReply.MessageList(counts.get(), List.copyOf(reports));
  }

  private MessageReport describe(MessageRow row) {
    EffectRow effect = row.effect();
    String why =
        switch (row.state()) {
          case WAITING -> outgoing.whyWaiting(row);
          case REFUSED -> {
            ServiceAnswer answer = requireNonNull(row.answer());
            yield answer.status() + " " + startOf(answer.body());
          }
          case STUCK, OUTCOME_PENDING, UNKNOWN -> row.failure();
        };
    return new MessageReport(
        row.id().toString(),
        row.state().label(),
        effect.appKey().app(),
        effect.appKey().key(),
        row.target().app(),
        row.target().key(),
        effect.intent().path(),
        startOf(effect.intent().body()),
        Math.max(0, clock.seconds() - CommandId.seconds(row.id().sequence())),
        why);
  }

  private static String startOf(byte[] json) {
    return new String(json, 0, Math.min(json.length, SHOWN_BYTES), UTF_8);
  }
}
