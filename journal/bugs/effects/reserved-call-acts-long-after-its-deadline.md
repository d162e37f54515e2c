# A reserved call acted long after its deadline

Status: fixed.

**Found by** a model that did not write the code, testing real processes from outside. After a pause, 32 couriers were booked 10 s late.

**Cause.** A reserved effect never counted as undone, although its service does nothing before the second call.

**Fix.** The flag is gone. No copy of the first call can act, because its count lies below the reservation. So the effect is withdrawn like any unsent one, and its ID is then closed at the receiver.

**Test.** `CancellingTest.aReservedCallIsWithdrawnAtItsDeadline`.
