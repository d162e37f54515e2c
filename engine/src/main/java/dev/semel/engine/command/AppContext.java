package dev.semel.engine.command;

import dev.semel.engine.outbox.Outbox;
import dev.semel.engine.state.DecisionLog;
import dev.semel.engine.state.GroupClock;
import dev.semel.engine.state.PendingState;
import dev.semel.engine.state.RowRef;
import dev.semel.engine.state.ViewContext;
import java.util.Map;

/**
 * The parts of a primary that are needed to run a handler. {@code apps} is keyed by name, and
 * {@code records} belongs to the latest run.
 */
record AppContext(
    ViewContext view,
    DecisionLog log,
    GroupClock clock,
    PendingState pending,
    Outbox outbox,
    Map<String, Handlers> apps,
    TouchedRecords<RowRef> records) {}
