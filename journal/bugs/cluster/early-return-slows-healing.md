# A node that returns at once slows healing down

Status: open.

**Open.** The simulator found it: `bin/simulate --seed 575615753782` fails with "a node that is back gets replicas: not within 12000 ms". No other test shows it.

Node 1 starts again just as the map declares it dead. By a model's reading of the trace and the code, it then catches up, so replacing it counts as a planned move and not as a repair.
`ReconfigurationCooldown` delays such a move by up to 12 s. Group 0 waited 11.7 s, and the node leaves the list of the dead only when every move has ended.

To try: let a node that is back and caught up keep the replicas that it still has.
