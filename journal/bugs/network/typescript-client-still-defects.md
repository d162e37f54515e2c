# The TypeScript client still moved to a stranger at its only seed

Status: fixed.

**Found by** a model that tried to break [the first fix](clients-defect-to-another-cluster.md).

**Cause.** That client asked only that most seeds give the other cluster. I had taken a single seed for a balancer, whose address does not pass to strangers.

**Fix.** It also needs most of its own cluster's nodes to be gone, as the Java client does.

**Test.** "another cluster's node at one of 1 seeds gets no command", in `routing.test.ts`.
