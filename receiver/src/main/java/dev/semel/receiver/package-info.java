/**
 * The half of the fenced protocol that an outside service embeds. {@link
 * dev.semel.receiver.JdbcReceiver} decides calls in the service's own database transaction. {@link
 * dev.semel.receiver.Receiver} decides them in memory over a {@link dev.semel.receiver.Journal},
 * and owns no thread or file; its clock can be passed in. Depends on no other part of Semel.
 */
@NullMarked
package dev.semel.receiver;

import org.jspecify.annotations.NullMarked;
