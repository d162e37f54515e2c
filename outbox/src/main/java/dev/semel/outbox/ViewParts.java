package dev.semel.outbox;

import dev.semel.format.entry.FullRestart;
import dev.semel.format.entry.RestoreDoubts;
import dev.semel.outbox.close.HeldNames;
import dev.semel.outbox.effect.NamedEffects;
import dev.semel.outbox.effect.OpenCommands;
import dev.semel.outbox.send.EndedCalls;
import dev.semel.outbox.withdraw.Cancellations;
import dev.semel.primary.due.DueIndex;
import dev.semel.primary.port.GroupId;
import dev.semel.primary.port.Limits;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.report.Counters;
import dev.semel.primary.state.DecisionLog;
import dev.semel.primary.state.GroupClock;
import dev.semel.primary.state.MemoryBudget;
import dev.semel.rows.Rows;
import dev.semel.vsr.port.PrimaryLog;

/** What all of a primary's destination queues are built from. Only constructors take it. */
record ViewParts(
    GroupId group,
    PrimaryLog primaryLog,
    Rows rows,
    PrimaryPorts ports,
    Limits limits,
    Counters counters,
    MemoryBudget memory,
    DecisionLog log,
    GroupClock clock,
    DueIndex dueIndex,
    OpenCommands commands,
    NamedEffects named,
    Cancellations cancellations,
    SendGate gate,
    EndedCalls ended,
    FullRestart restart,
    RestoreDoubts doubts,
    HeldNames heldNames,
    int queueCount) {}
