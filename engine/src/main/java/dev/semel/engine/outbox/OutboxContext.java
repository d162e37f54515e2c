package dev.semel.engine.outbox;

import dev.semel.engine.port.Answer;
import dev.semel.engine.view.DecisionLog;
import dev.semel.engine.view.GroupClock;
import dev.semel.engine.view.ViewContext;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;

/**
 * What the lanes of one outbox share.
 *
 * @param restoredOrigin the commands up to this one ran before the log was last restored
 * @param origins of the effects in memory, so that a client can wait for all that a command led to
 * @param maySend whether the view is opened and its majority is in contact
 * @param onOutcome takes an effect's answer, and sees to it that the effect is closed or postponed
 */
record OutboxContext(
    ViewContext view,
    DecisionLog log,
    GroupClock clock,
    long restoredOrigin,
    Multiset origins,
    BooleanSupplier maySend,
    BiConsumer<OpenEffect, Answer> onOutcome) {}
