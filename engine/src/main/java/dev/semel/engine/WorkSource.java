package dev.semel.engine;

import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * One kind of work that waits for a primary's turn.
 *
 * @param hasWork whether some waits that could run now, so that another turn is needed
 * @param run does the work for as long as its argument says that there is time. Every turn calls
 *     it.
 * @param share the time that it may take in a usual turn
 * @param handOverNanos how long it may run in the last turn before a hand-over
 */
record WorkSource(
    BooleanSupplier hasWork,
    Consumer<BooleanSupplier> run,
    Function<TurnBudget, TurnBudget.Share> share,
    long handOverNanos) {}
