package dev.semel.lab.audit;

import static dev.semel.lab.audit.Violations.Kind.LOST;

import dev.semel.lab.audit.Findings.RestoreLoss;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Decides which of one shopper's commands a restore has lost, and checks that it was allowed to.
 *
 * <p>Before any command reaches the restored cluster, the shopper reads each customer's version.
 * The commands above that version are lost. They must have caused no call, and must be answered
 * again. Every other command stays under the usual rules, so its retry must get its first answer.
 */
final class LostCommands {
  private static final class Remembered {
    final AuditedOrder order;
    final Command command;
    long answeredMicros;
    long foundLostMicros;

    Remembered(AuditedOrder order, Command command) {
      this.order = order;
      this.command = command;
    }
  }

  /** {@code floor} is the version that had been seen before the first of the commands left. */
  private record Customer(int floor, List<Remembered> commands) {}

  private final KeyCheck keys;
  private final Violations violations;
  private final Map<Integer, Customer> customers = new HashMap<>();
  private final IdentityHashMap<Command, Remembered> remembered = new IdentityHashMap<>();
  private final List<Remembered> lost = new ArrayList<>();

  LostCommands(KeyCheck keys, Violations violations) {
    this.keys = keys;
    this.violations = violations;
  }

  void sent(int customer, AuditedOrder order, Command command) {
    Remembered entry = new Remembered(order, command);
    remembered.put(command, entry);
    customers
        .computeIfAbsent(customer, _ -> new Customer(keys.floor(customer), new ArrayList<>()))
        .commands
        .add(entry);
  }

  void firstAnswered(Command command, long micros) {
    Remembered entry = remembered.get(command);
    if (entry != null) {
      entry.answeredMicros = micros;
    }
  }

  /** The restored cluster showed a customer at this version. */
  void restoredTo(int customer, int version, long micros) {
    Customer known = Objects.requireNonNull(customers.remove(customer));
    if (version < known.floor) {
      violations.add(
          LOST,
          "customer %d was restored to version %d, and had shown %d long before"
              .formatted(customer, version, known.floor));
    }
    for (Remembered entry : known.commands) {
      entry.command.floor = Math.min(entry.command.floor, version);
      if (entry.command.version > version) {
        keys.commandLost(customer, entry.command);
        entry.foundLostMicros = micros;
        lost.add(entry);
      }
    }
    keys.restoredTo(customer, version);
  }

  RestoreLoss finish(long slackMicros) {
    for (Remembered entry : lost) {
      AuditedOrder order = entry.order;
      if (!entry.command.answered()) {
        violations.add(
            LOST, order.number, "lost a command in the restore, and no retry brought it back");
      }
      // A lost cancel's calls are found by the order's own rules, since they come before its retry.
      if (entry.command == order.place && order.hadACallBy(entry.foundLostMicros - slackMicros)) {
        violations.add(LOST, order.number, "had made a call, and the restore forgot it");
      }
    }
    return new RestoreLoss(
        remembered.size(),
        lost.size(),
        lost.stream().mapToLong(entry -> entry.answeredMicros).min().orElse(Long.MAX_VALUE),
        remembered.values().stream().mapToLong(entry -> entry.answeredMicros).max().orElse(0));
  }
}
