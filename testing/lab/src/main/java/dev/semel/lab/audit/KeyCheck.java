package dev.semel.lab.audit;

import static dev.semel.lab.audit.Violations.Kind.NONLINEARIZABLE;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;

/**
 * Checks each customer's history for linearizability, in one pass and 12 bytes a customer.
 *
 * <p>A customer is a counter: every command adds one to its version, and every answer shows the
 * version. So the versions dictate the only possible order, and it remains to check that no two
 * commands share one, that none exceeds the number of commands sent, and that the order respects
 * real time: a request sees at least what was seen before it left, and a command sees a higher
 * version than that.
 */
final class KeyCheck {
  private static final int SEEN = 0;
  private static final int SENT = 1;
  private static final int GAPLESS = 2;
  private static final int FIELDS = 3;

  private final Violations violations;
  private final int shopper;

  /** Each customer's highest version seen, commands sent, and end of its gapless answered run. */
  private final int[] customers;

  /** The (customer, version) of commands that were answered beyond a gap. */
  private final LongOpenHashSet beyondGap = new LongOpenHashSet();

  KeyCheck(Violations violations, int shopper, int[] customers) {
    this.violations = violations;
    this.shopper = shopper;
    this.customers = customers;
  }

  /** All shoppers' checks share it, each with its own customers. */
  static int[] newCustomers(int count, int firstVersion) {
    int[] customers = new int[Math.multiplyExact(count, FIELDS)];
    Arrays.fill(customers, firstVersion);
    return customers;
  }

  /** What a request that leaves now must at least see. */
  int floor(int customer) {
    return customers[customer * FIELDS + SEEN];
  }

  void commandSent(int customer, Command command) {
    if (command.liveAttempts++ == 0) {
      command.floor = floor(customer);
      customers[customer * FIELDS + SENT]++;
    }
  }

  void commandRefused(int customer, Command command) {
    if (--command.liveAttempts == 0 && --customers[customer * FIELDS + SENT] < floor(customer)) {
      fail(customer, "showed version " + floor(customer) + ", which counts a refused command");
    }
  }

  void commandAnswered(int customer, Command command, int version, int digest) {
    if (command.answered()) {
      if (version != command.version || digest != command.answerDigest) {
        fail(customer, "got another answer to a repeat of command " + command.version);
      }
      return;
    }
    command.version = version;
    command.answerDigest = digest;
    if (version <= command.floor) {
      fail(customer, "ran a command as version " + version + " after showing " + command.floor);
    } else if (!claim(customer, version)) {
      fail(customer, "ran two commands as version " + version);
    }
    see(customer, version);
  }

  /** A restore has lost an answered command, so it is as if it had never been sent. */
  void commandLost(int customer, Command command) {
    beyondGap.remove(((long) customer << Integer.SIZE) + command.version);
    customers[customer * FIELDS + SENT]--;
    command.version = 0;
    command.liveAttempts = 0;
  }

  void restoredTo(int customer, int version) {
    int at = customer * FIELDS;
    customers[at + GAPLESS] = Math.min(customers[at + GAPLESS], version);
    customers[at + SEEN] = version;
    see(customer, version);
  }

  void readAnswered(int customer, int floor, int version) {
    if (version < floor) {
      fail(customer, "was read at version " + version + " after showing " + floor);
    }
    see(customer, version);
  }

  private void see(int customer, int version) {
    int at = customer * FIELDS;
    if (version > customers[at + SENT]) {
      fail(customer, "showed version " + version + " after " + customers[at + SENT] + " commands");
      customers[at + SENT] = version;
    }
    customers[at + SEEN] = Math.max(customers[at + SEEN], version);
  }

  private boolean claim(int customer, int version) {
    int at = customer * FIELDS + GAPLESS;
    long base = (long) customer << Integer.SIZE;
    if (version != customers[at] + 1) {
      return version > customers[at] && beyondGap.add(base + version);
    }
    do {
      customers[at]++;
    } while (beyondGap.remove(base + customers[at] + 1));
    return true;
  }

  private void fail(int customer, String what) {
    violations.add(NONLINEARIZABLE, "customer " + customer + " of shopper " + shopper + " " + what);
  }
}
