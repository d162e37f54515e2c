/**
 * Stand-ins for Larkfield's payment, stock, courier, store and notification services. Each is a
 * fenced receiver with a ledger for the audit, and with delays and faults that can be changed while
 * it runs. Depends on {@code receiver}, {@code http} and the ledger's records.
 */
@NullMarked
package dev.semel.lab.services;

import org.jspecify.annotations.NullMarked;
