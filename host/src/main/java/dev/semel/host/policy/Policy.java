package dev.semel.host.policy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.semel.base.Backoff;
import java.time.Duration;

/**
 * The thresholds of a node's controllers, each with its reason. No promise rests on any of them.
 */
public interface Policy {
  /** When a loop refuses requests. */
  interface Overload {
    /** A request that has waited longer than this for its loop is late. */
    long LATE_NANOS = MILLISECONDS.toNanos(20);

    /** The same during an overload. It is less, because a command waits for about five turns. */
    long OVERLOAD_LATE_NANOS = MILLISECONDS.toNanos(10);

    /**
     * The tolerated delay halves with each such stretch of lateness. A refusal costs a client far
     * more than a short queue does, because it backs off.
     */
    long HALVING_NANOS = MILLISECONDS.toNanos(150);

    /** After this much lateness the tolerated delay has fallen from 2.56 s to its least. */
    long OVERLOAD_NANOS = 8 * HALVING_NANOS;

    /** Lateness is counted up to this, so an overload is forgotten within a second of its end. */
    long MOST_LATENESS_NANOS = OVERLOAD_NANOS + MILLISECONDS.toNanos(300);

    /**
     * Each moment that the loop is idle undoes this many of lateness. So refusals never leave it
     * idle for long, however late a noisy host makes its turns.
     */
    int IDLE_WORTH = 4;

    /**
     * Once requests have waited this long with none answered, the loop is idle only because other
     * nodes are behind, and that undoes no lateness.
     */
    long STALL_NANOS = MILLISECONDS.toNanos(40);

    /** A quiet group is refused at no more than ten times the delay of a typical one. */
    double LEAST_SHARE = 0.1;

    /**
     * A loop with fewer requests in hand is not late because of them, and refusing would not help.
     */
    int FEW_UNANSWERED = 32;

    /** How many requests the typical group's rate is averaged over. */
    int TYPICAL_OVER = 64;
  }

  /**
   * How often a loop runs handlers and seals their batches. Their code and data leave the
   * processor's caches between two turns, and each seal costs every backup a message and a write.
   */
  interface Seals {
    /** A loop that works for less than this share of its time seals in every turn. */
    double PROMPT_SHARE = 0.3;

    /** The share at which the gap between seals has grown to its longest. */
    double SLOWEST_SHARE = 0.7;

    /** Three turns. A request that has waited so long is not yet late, even in an overload. */
    long LONGEST_GAP_NANOS = MILLISECONDS.toNanos(5);
  }

  /** How a node's primaries are spread over its loops. */
  interface Placement {
    /** The node uses the fewest loops that keeps each busy for less than this share of its time. */
    double FULL_SHARE = 0.75;

    /**
     * The work that goes away with a loop, as a share of a loop's time, because the others then
     * have larger batches. It is half of what was measured, so a node that has just spread stays
     * so.
     */
    double OVERHEAD_SHARE = 0.15;

    /** How long one loop fewer must have been enough before the groups gather. */
    long CALM_NANOS = SECONDS.toNanos(3);

    /**
     * Two loops count as even while their work differs by less than this share of a loop's time.
     */
    double EVEN_SHARE = 0.1;

    /** Two groups trade loops only if that takes this much off the busier, which noise does not. */
    double LEAST_SWAP_SHARE = 0.03;

    /** How far back a group's share of the work looks. It is long, so that chance moves nothing. */
    double SHARE_MEMORY_NANOS = 2e9;
  }

  /** How a node measures its load, and what it can carry. */
  interface Capacity {
    /**
     * How far back a node's work looks. It is short, so that a surge or a loss of cores soon shows.
     */
    long MEMORY_NANOS = MILLISECONDS.toNanos(500);

    /** How far back a group's offered rate looks. */
    long OFFERED_MEMORY_NANOS = SECONDS.toNanos(1);

    /** Above this share of their time, loops answer slowly and have nothing left for a burst. */
    double FULL_SHARE = 0.8;

    /**
     * Loops count as busy for at least this share, or an idle node's capacity would have no bound.
     */
    double LEAST_SHARE = 0.001;

    /**
     * A node's work as a backup counts as this share of a peer's requests, so that one which leads
     * nothing shows a capacity.
     */
    double BACKUP_SHARE = 0.25;

    /**
     * The requests a second that a node can serve before the JIT has compiled its code. Its work as
     * a backup counts as at least this many.
     */
    long COLD_PER_SECOND = 400;

    /**
     * A node is warm for one more request a second for every so many that it has served. Its load
     * may therefore double about every two seconds.
     */
    long SERVED_FOR_EACH_MORE = 3;

    /**
     * How long a node shows no room for a group as heavy as one that it could not serve. Only
     * leading shows whether it can again, and each such try pauses the group.
     */
    Backoff TOO_HEAVY_REST = Backoff.exponential(Duration.ofMinutes(1), Duration.ofMinutes(16));
  }

  /** Which groups move to other nodes, and when. */
  interface Balancing {
    /**
     * The weight of an idle group, in requests a second. At low rates it dominates, so nodes even
     * out the number of groups that they lead.
     */
    double IDLE_WEIGHT = 50;

    /**
     * A group costs so many times its weight more on a node that has no room for it. That outweighs
     * any unevenness, and between two such nodes it puts a difference of six groups within the
     * noise.
     */
    double NO_ROOM_TIMES = 100;

    /** The share of a cost or a capacity that noise could explain. */
    double NOISE = 0.06;

    /**
     * In requests a second. Without it a trickle would tip the balance between nearly idle nodes.
     */
    double LEAST_PRICE = IDLE_WEIGHT * 3 / 4;

    /**
     * Effects that are older wait for their service, and may do so for days, so they hold no group.
     */
    long STUCK_SECONDS = 60;

    /**
     * The least time between two plans. A random extra of up to as much again keeps nodes from
     * choosing the same target at once.
     */
    long PERIOD_NANOS = MILLISECONDS.toNanos(200);

    /**
     * An optional plan is made once its gain has added up to this over time. So a tenth too much
     * load is borne for four seconds, as it may be noise, and double the load for under half a
     * second.
     */
    double PATIENCE_NANOS = MILLISECONDS.toNanos(400);

    /** How long before a hand-over its target is told, so that it can apply the log first. */
    long NOTICE_NANOS = MILLISECONDS.toNanos(300);

    /** The time between a plan's hand-overs, so that their take-overs do not coincide. */
    long GAP_NANOS = MILLISECONDS.toNanos(50);

    /** The gaps are shorter if the whole plan would take longer than this. */
    long SPREAD_NANOS = MILLISECONDS.toNanos(1_000);
  }

  /** When a node counts as unwell, and as warm. */
  interface Health {
    /** Syncs that take longer than this, on average, make a disk slow. */
    long SLOW_SYNC_NANOS = MILLISECONDS.toNanos(100);

    /**
     * A control loop that runs later than this, on average, is short of processor time. It has
     * almost no work of its own, so neither load nor a take-over makes it late.
     */
    long LAGGING_NANOS = MILLISECONDS.toNanos(4);

    /** How far back the average of a delay looks. */
    long MEMORY_NANOS = SECONDS.toNanos(1);

    /** How many times its peers' median a node must be worse to stand out. */
    int TIMES_THE_PEERS = 4;

    /**
     * A sample counts as at most so many times the tolerated delay. One hiccup then raises no
     * alarm, and a long stall is forgotten a few seconds after its end.
     */
    int LONGEST_SAMPLE = 8;

    /** A delay is steady if over a third of its samples reach this share of the tolerated one. */
    double STEADY_SHARE = 0.75;

    /**
     * If a sync and a primary's read have both been running this long, the disk counts as slow at
     * once, because clients are waiting for the read.
     */
    long STUCK_NANOS = MILLISECONDS.toNanos(80);

    /**
     * A sync that has run this long is reported to peers. It is shorter than {@link #STUCK_NANOS},
     * so that a stuck node already knows whether its peers' disks are late too.
     */
    long LATE_SYNC_NANOS = MILLISECONDS.toNanos(25);

    /**
     * Nodes learn of an outage, and of its end, each by its own next probe. So a node hands over
     * only once it has reached less than a peer for as long as that can take, and for this much
     * more.
     */
    long WORSE_REACH_NANOS = SECONDS.toNanos(1);

    /**
     * How long a node refuses every command for want of a checkpoint before it hands over. Under
     * overload each round ends such a spell sooner.
     */
    long CHECKPOINT_STUCK_NANOS = SECONDS.toNanos(3);

    /**
     * How long one read may stay the oldest before its node hands over, however quick its syncs
     * are. Under overload reads wait in a queue, but the oldest keeps changing.
     */
    long HUNG_READ_NANOS = SECONDS.toNanos(5);

    /** A node that fills a machine of one core by itself measures a little under 1. */
    double LEAST_CORES = 0.9;

    /** How long a node that was unwell or full takes no groups that are only spread. */
    long COOL_DOWN_NANOS = SECONDS.toNanos(15);

    /**
     * How long a node leads nothing after its entries have failed to arrive. Only leading shows
     * whether they do again, and each such try stops a group for seconds.
     */
    Backoff UNDELIVERED_REST = Backoff.exponential(Duration.ofMinutes(1), Duration.ofHours(1));

    /** How long the founders of a cluster may take to find each other. */
    long FOUNDING_NANOS = SECONDS.toNanos(5);

    /**
     * A node that could lead for this long counts as warm, even if it got no load to warm up on.
     */
    long LONGEST_WARM_UP_NANOS = SECONDS.toNanos(30);
  }
}
