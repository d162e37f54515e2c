# How a caller finds the primary

Status: in force.

## The problem

Nodes change view about 300 ms after a primary falls silent, and the longest wait should be 400 ms. At peak, 6,000 requests are
by then stuck at the silent node. A request timeout cannot free them: one short enough would also fire on a slow disk or on
`?wait=settled`, and send everything twice just when the cluster is struggling.

## Options

Only the last was built; the others were rejected on paper.

- **Try each stuck request at the next node, again and again.** 6,000 requests every 10 ms is 600,000 a second of extra load
  during a view change.
- **Poll a routing table.** One node knows only the groups that it holds, which is one of 64 in a large cluster.
- **Separate "is the node alive" from "who leads".** A node that has owed a response for 40 ms gets a probe that it answers
  without waiting for anything. After 150 ms with no response at all it is suspect. Suspicion moves nothing: each affected group
  parks its new requests and asks one other member every 10 ms, and the requests move only when a member names a primary that
  is not suspect. A false suspicion thus costs a few questions, and a view change costs 100 questions a second for each group and
  client thread, whatever the load.

The Java client and a forwarding node use the same code. A forwarder stops *looking* after 700 ms, so that a minority refuses
within a second, but goes on *waiting* for a primary that answers its probes.

## What went wrong

The first version repeated every forwarded request that was in doubt. That is safe for commands, which have idempotency keys,
but not for an operator's `retry` of an unknown effect: the first could be applied, the effect become unknown again in the
fail-over, and the second send it once more. It was found by reading. An operator's change now ends as "may have been applied".

A primary that could send but not hear went on naming itself, since no news of its successor reached it, and so refused
requests that it could have forwarded. The `one-way` scenario noticed only when it happened to ask that node about one of its
old groups; it now asks about all. A primary that sees no majority of its members' nodes now names nobody.

## Figures

All on a machine that other work kept overloaded.

- Against scripted nodes, with 500 calls stuck at a silent one, the last was answered 31 ms after another node was named
  (median of 21; from 7 to 467 ms, at a load average above 100).
- On real nodes, `bench --rate 500 --fault kill` gave a longest wait of 253 ms. `--fault pause` gave 1,036, 1,016 and 3,342 ms,
  the last two in runs whose *median* waits were 50 and 779 ms. That misses the 1 s target, and needs repeating on a quiet machine.
- One client thread sent 200,000 commands a second to a stub server at 3.3 to 4.2 µs of CPU each.

## Details at 2.0.0

A forwarding node looks for a primary for 0.7 s, which outlasts a usual fail-over, and then answers 503. It waits for up to 3 s for a primary that is silent but still sends heartbeats, as during a slow handler, if it also hears a majority of the group.
