package dev.semel.primary.report;

import dev.semel.format.destination.DestinationKind;
import org.jspecify.annotations.Nullable;

/**
 * One group's backlog for one destination.
 *
 * @param open every effect that is not closed, unknown and spilled ones included
 * @param refused the refused effects with no handler that are kept for an operator
 * @param fencedView the view that the receiver has confirmed to this primary, or -1
 * @param inDoubt those of the open ones that an earlier primary emitted
 * @param unreachable whether calls have only failed for a while; another node may do better
 * @param rateLimited set in place of {@code unreachable} if the last failure was a 429
 * @param alarm why the destination is halted, if it is
 * @param hold why else its calls are held, if they are
 * @param breaker why the node's breaker for the destination is open, if it is
 * @param undeclared whether its effects wait because this node has no destination of this name and
 *     kind
 * @param outdatedReceiver whether the receiver knows no leases, or acts on uncounted reservations
 * @param lastError empty if there was none in this view
 */
public record DestinationReport(
    String name,
    int number,
    DestinationKind kind,
    long open,
    int inFlight,
    long unknown,
    int refused,
    long inDoubt,
    long oldestOpenSeconds,
    long fencedView,
    boolean paused,
    boolean unreachable,
    boolean rateLimited,
    @Nullable String alarm,
    @Nullable String hold,
    @Nullable String breaker,
    boolean undeclared,
    boolean outdatedReceiver,
    String lastError) {}
