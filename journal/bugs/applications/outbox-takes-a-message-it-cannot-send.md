# The outbox took a message that it could not send

Status: fixed.

**Found by** a model, testing from outside.

A follower with 25,000 emoji stuck, and so did a timer with 8,000 writes.

**Cause.** Escapes tripled the message, and nobody priced a nested `transact`.

**Fix.** One that escapes would make too large is written without them. One whose names alone pass a run's limit gets 413 at once. A timer that was accepted before, and needs over 4 MiB, must be unscheduled.

**Test.** `AcceptedWorkTest.aMessageThatEscapesWouldMakeTooLargeIsSent`. `AcceptedWorkTest.aLaterTransactIsRefusedOrElseRuns`.
