# A pause just before a write sends a call late

Status: fixed.

The late call remains, and its harm is fixed: [no operator can decide such an effect](../../decisions/restore/holds.md#a-former-primary-that-is-silent) while the node is silent.

**Found by.** A model, reading the code.

**How it showed.** A node that is paused between its last look at the clocks and its write sends a third party's call after
its deadline. Over HTTP/2 that was up to 16 KiB of calls.

**Cause.** Calls with deadlines shared a write. And no system call both reads a clock and writes.

**Fix.** Each such call has a write of its own, so at most one call on each event loop can be late. That one cannot be helped.
Take two runs that agree up to the last look at the clocks. In one the write follows at once, and in the other the machine stops
for an hour first. The node's next step is the same in both, and if it is not a write, no call is ever sent. Only the service can
reject a late call, as a fenced receiver does.

**Cost.** One system call for each third party's call over HTTP/2, as over HTTP/1.1. Calls with idempotency keys [share a write again](../../decisions/network/one-write-a-turn.md#keyed-calls-share-a-write-again).

**Test.** `DeadlineTest.eachRequestIsWrittenBeforeTheNextOnesDeadlineIsAskedAbout`.
`SilentPrimaryTest`, and the simulator's pause just before a write.
