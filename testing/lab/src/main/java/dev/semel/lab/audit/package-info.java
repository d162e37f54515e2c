/**
 * Checks a run from outside, as it goes: {@link dev.semel.lab.audit.Audit} streams what the clients
 * and the services wrote down into {@code AuditChecks}. It trusts nothing that the cluster says
 * about itself, and depends on {@code record} alone.
 */
@NullMarked
package dev.semel.lab.audit;

import org.jspecify.annotations.NullMarked;
