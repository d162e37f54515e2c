# After a restore from a machine with a fast clock, a left-out node emptied the cluster

Status: obsolete since [Deleting `semel recover`, and copies that never go on by themselves](../../decisions/restore/deleting-recover.md).

**Found by** a model, testing from outside.

**How it showed.** `recover copies` ran on a machine that was five minutes fast. A second restore within those minutes left node 5 out. When it returned, the
other four took its word that they were old copies, and set their disks aside.

**Cause.** Nodes tell the later of two restores by its time, which came from the clock of the machine that ran the command.

**Fix.** A node's status shows its clock. The command takes their median, or a moment after the latest restore that any of them knows of.

**Cost.** One field in the status. With nodes that lack it the command uses its own clock, as before. [Nodes whose clocks go back](clocks-set-back-between-restores.md) remain.

**Test.** `RestoreClockTest`.
