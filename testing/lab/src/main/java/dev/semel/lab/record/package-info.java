/**
 * What the services and the clients write down for the audit, and how it reaches the audit: fixed
 * size records in append-only streams, served over HTTP. Depends on nothing of Semel's.
 */
@NullMarked
package dev.semel.lab.record;

import org.jspecify.annotations.NullMarked;
