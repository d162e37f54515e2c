# Where the time goes at the peak

Status: latest.

## The question

At 80,000 orders a second, how far is an order from the hardware's limit, what do the nodes do meanwhile, and why are the slowest orders slow? Where does the cluster break when it gets more?
That needs all 32 cores of a machine that builds nothing, so these runs have one to themselves.
