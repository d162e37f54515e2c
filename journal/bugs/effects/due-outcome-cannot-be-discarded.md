# A pending outcome that is due cannot be discarded

Status: fixed.

Fixed.

**Found by** a model, testing from outside.

**How it showed.** A handler threw after 10 ms on 6,400 small answers. 18 of 20 attempts to `discard` one got 409, "its handler is about to run; try again". On 9d972c9c, 16 of 20 did.

**Cause.** A due retry is in the handling stage for a whole lap of its queue, which took a minute, and that stage allows no discard.

**Tried and failed.** [Bounding that queue's memory](large-pending-outcomes-stop-calls.md) helps only with large answers, where 2 of 20 got 409. No time was left to let `discard` take an outcome out of the queue.

**Fix.** `discard` takes any [logged answer](../../decisions/effects/logged-answers.md) out of its queue. A handler that was waiting for the disk finds its effect closed, and does not run.

**Test.** `ManyStuckTest.thoseThatAreDueCanBeDiscarded`.
