package com.example.larkfield;

import dev.semel.api.Records;
import dev.semel.api.Transaction;

/**
 * A customer's running totals.
 *
 * @param version rises by one with every command that succeeds
 * @param orders how many orders were ever placed
 */
record Customer(long version, long orders) {
  /** Opens an account ahead of the first order, which would otherwise do so. */
  record Registration() {}

  /** The reply to every command. */
  record Receipt(long version) {}

  static Customer of(Records records) {
    return records.get("customer", Customer.class).orElse(new Customer(0, 0));
  }

  static Receipt register(Transaction tx, Registration registration) {
    return countCommand(tx, 0);
  }

  static Receipt countCommand(Transaction tx, int newOrders) {
    Customer before = of(tx);
    Customer after = new Customer(before.version + 1, before.orders + newOrders);
    tx.put("customer", after);
    return new Receipt(after.version);
  }
}
