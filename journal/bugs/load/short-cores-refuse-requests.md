# Short cores refuse requests before they are full

Status: open.

**Found by.** A model, in runs at the peak on 32 cores.

**How it showed.** While the host withholds about 3 to 7 cores, the median wait is 50 to 120 ms and the p99 stays near 1.4 s. A few percent of the orders are refused, although four or more cores are idle. It ends when the host's share does.
Cold nodes on few cores do the same: three nodes and the lab on 12 cores refused from 2,700 orders a second on, while their compilers worked.

**Cause.** One was found on separate machines: a node that was short of cores kept its groups beside peers with time to spare. [That is fixed](../../decisions/cluster/full-by-lateness.md).
It cannot explain the runs on one machine, where all nodes are short together. There the refused share is about that of the busiest group, 4% of the orders, whose one loop cannot use an idle core when its own is withheld. That is a guess.
A node whose loops wait for processors also stops at four of them, though cores may be idle.

**Not tried.** Counting the 429s by group, and a fifth loop. `StolenTimeScriptsTest` holds the part that is fixed, and no test holds the rest.
