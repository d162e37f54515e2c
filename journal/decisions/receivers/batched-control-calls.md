# Batched control calls, and probes only where they matter

Status: in force.

## The problem

Each busy group renews a lease three times a second and reports closed effects once, for each fenced destination. An idle group repeats its report every 10 s, a new primary fences every destination, and every node probed every
fenced URL each second. By arithmetic, 1,000 nodes with 1,024 groups and 50 destinations made 55,000 requests a second with no orders at all, and 50,000 of those were probes.

## Control calls

| Option | Verdict |
|---|---|
| One lease for a node, which covers its groups | Not built. A lease must rest on one group's confirmed view, so P4 would need a new argument, and every receiver a new table. |
| **An envelope around the calls as they are** | Built. A receiver passes each to the handler that it has. The engine and the simulator do not know of it, and no rule of fences or leases changed. |
| One request for a node, in place of one for each loop | Not built. Each call would change threads twice, to save a factor of the few loops. |
| Have `FencedHttp.read` return a batch as a new kind of `Call`, so that services need no change | Not built. Services that route by `call.source()`, or switch over the kinds, would break. So `serve` is new, and only it offers batches. |
| Batches for `JdbcReceiver` | Not offered. Its fence waits up to 2 s for its group's actions, and other groups' leases would run out behind it. |

A fence waits only for the end of the loop's turn, since an idle group's first effect waits for it. Renewals already fell on multiples of their period. Reports now do too, and wait 50 ms for others.

With 64 groups on five small JVMs at 1,500 orders a second, each service got its 256 control calls a second in 50 to 90 requests. Groups that tick in different turns still send apart.

## Probes

A node hands its groups over when it cannot reach what a peer can, so the peers' probes must be newer than its own failure.

| Probe at the usual gap | Verdict |
|---|---|
| Only after one of the node's own calls has failed | Not built. A node that leads nothing would seem to reach a service that is down, and get every group. A silent route would also go unnoticed for a whole `timeout`. |
| **While the node has calls to make there, or it or a peer fails to reach the URL** | Built. Otherwise the gap is a minute, which leaves 830 of the 50,000. |

**Our wrong guess** was that third parties could rest too. Four fault scripts require an idle node to give up its groups within 15 s of losing its route to one, and nothing but a probe would show that. So they keep their gap of 5 s.
A fenced receiver hears from each idle group about every 10 s anyway.
