# A node that returns at once slows healing down

Status: fixed.

The simulator found it: `bin/simulate --seed 575615753782` failed with "a node that is back gets replicas: not within 12000 ms".

Node 1 starts again just as the map declares it dead. By a model's reading of the trace and the code, it then catches up, so replacing it counts as a planned move and not as a repair.
`ReconfigurationCooldown` delays such a move by up to 12 s. Group 0 waited 11.7 s, and the node leaves the list of the dead only when every move has ended.

**Fix.** The assignment names the dead, and replacing one of them waits for no cooldown, whether or not it is back. The groups pause as often as if it had stayed away.

**Rejected.** The node could keep the replicas that it still has, which would copy less. But a node in a crash loop would then change the map at each start, which the wait of `heal-after` is there to prevent.

**Test.** `HealingScriptsTest.aNodeThatReturnsJustAsItIsGivenUpIsReplacedWithNoCooldown`, and planted mistake 42j. Healing takes 3.6 s there, and 10.2 s without the fix. The seed now passes without the fix too.
