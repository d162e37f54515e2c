# Noticing a dead primary without election storms

Status: in force.

## The problem

With 64 groups on a node, a timer for each group turns one hiccup into 64 elections. Yet a customer
may wait at most a second when a machine dies.

## Options

1. **Node heartbeats alone, listing the (group, view) pairs that the sender leads.** This was the
   plan. It is cheap, but the thread that sends heartbeats is not the loop that runs the group, so a
   stuck loop still looks well, and the echoes that keep a primary in contact need a second
   bookkeeping of views beside the replicas' own.
2. **A heartbeat for each group alone.** It proves the whole path, but shares connections and loops
   with entries, so its timeout has to be long enough for the worst burst.
3. **Both, with different timeouts.** Chosen, on reasoning rather than a measured comparison.

A node heartbeat goes to each neighbour every 50 ms, from its own thread on its own connection. 300 ms
of silence, or a closed connection, means that the node is down. Each primary also starts a
confirmation round every 50 ms, which is the same message that reads use and so costs no code. These
ride in the frames that carry entries. A primary with no majority of echoes for 700 ms refuses
clients, and 4 s of silence ends the view. (That was 1.5 s, until the first second of an overload
stalled a loop for longer and cost two groups their primary.) An idle node that leads 13 groups sends about 1,000 such
messages a second in a few hundred frames, and that does not grow with the cluster.

## Choices that keep views still

- **Paused time does not count.** Each loop's clock advances by at most 40 ms a tick. A node that
  wakes from a freeze, or is starved of CPU, accuses nobody. The first idea was to reset every timer
  on waking; one clamped clock does the same and cannot miss a timer.
- **A wish counts only in the view that it was made in.** Otherwise wishes still in flight when a
  view begins can add up to a majority and end it at once.
- **A wish from the primary is a resignation.** That covers a primary that can send but not hear, and
  one that has restarted, with no message of their own.
- **Announcements carry the set of slots known to have entered the view**, so that a replica at the
  end of a chain of links still learns of a majority.
- **A slow disk is judged over a second or two**, and moves primaries only to a node whose syncs have
  been quick throughout. There is no hurry: any three copies commit, so a primary's own disk is not
  on a customer's path. When all disks slow down together nobody is better off, and nothing moves.
- **A new primary gives up on a best log that does not come.** In simulator seed 19840 the members with the longest
  logs could send but not receive entries. Each new primary chose such a log and timed out, although three others were
  well. Ignoring members that look down was not enough, since one of them still had its heartbeats. If nothing has been
  fetched after 1.5 s, the primary now chooses again without that member.
