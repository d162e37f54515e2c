# A scenario that counted twice

Status: latest.

The short `in-doubt` scenario failed once in CI: "the services see them closed: the script gave up". Every order settled, and nothing was sent again.

The script holds the services' replies, and then kills the primary. It waited until each service had seen as many effects closed as it had
closed before plus the replies that it held. The failed run showed 2,054 effects in doubt for one kill with 466 replies held, and orders that settled
while their replies were held. So we guessed that the view had changed during the hold, on a cold and busy machine. The new primary had then asked
for those outcomes and closed them. They counted as closed and as held, and the total could never come.

Pausing the primary for 3 s during the hold gave the same failure, with 2,158 in doubt. The product was right, and the test was wrong.

| Option | |
|---|---|
| Wait only until nothing is in doubt | Weaker: that is true before the new view has reached the service. |
| Count only the present view's held replies, in the service | Right, but the kill could then meet fewer effects than the scenario claims. |
| **Begin the hold again if the view has changed, five times at most** | Chosen. The claims, limits and sizes are as before. With the same pause it passes. |

## Why the view changes

The logs of that CI run were not kept. Two short runs at once on three cores showed the same thing three times, and there the cause was
the balancer. A primary that is short of processor time hands its hot group "to spread the load" to a node that leads only idle ones, and so
seems to have time. On a machine that is busy throughout, that repeats every few seconds: 26 times in the two runs. Those runs also had view changes that no
kill or hand-over explains, so a short run cannot be held to one view.

The scenario now claims that no view change during a hold is unplanned. A full run fails on one, and a short run prints the count, as other scenarios do.
