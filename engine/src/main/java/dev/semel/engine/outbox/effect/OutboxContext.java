package dev.semel.engine.outbox.effect;

import dev.semel.engine.port.ServiceAnswer;
import dev.semel.engine.state.DecisionLog;
import dev.semel.engine.state.GroupClock;
import dev.semel.engine.state.ViewContext;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;

/**
 * What the queues of one outbox share.
 *
 * @param restoredCommandId the commands up to this one ran before the log was last restored
 * @param commandIds the command IDs of the effects in memory, so that a client can wait for all
 *     that a command led to
 * @param maySend whether the view is opened and its majority is in contact
 * @param onOutcome takes an effect's answer, and sees to it that the effect is closed or postponed
 */
public record OutboxContext(
    ViewContext view,
    DecisionLog log,
    GroupClock clock,
    long restoredCommandId,
    Multiset commandIds,
    BooleanSupplier maySend,
    BiConsumer<OpenEffect, ServiceAnswer> onOutcome) {}
