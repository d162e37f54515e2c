# A receiver's former store halted its destination after an ordinary restore

Status: fixed.

**Found by.** A model, testing from outside, on real processes.

**How it showed.** A cluster had been restored once. Later its receiver got a new store, and the operator cleared the alarm. After the next restore the alarm came back, and no call went out.

**Cause.** A restore asks the receiver about every retired number. One that had finished had no queue when the alarm was cleared, so it still named the former store. The false alarm was old. It stopped calls only since [any retired number's alarm holds the name](restore-sends-past-an-alarm.md), where we had assumed that those alarms are true.

**Fix.** A restore forgets what a finished number knew of the receiver, as `clear-alarm` would have. The name's later numbers check the store. We did not stop asking about finished numbers, because a discarded history may have gone on calling under one, and the question also fences it out.

**Test.** `RestoreWitnessesTest.aStoreThatWasAcceptedSinceAnEarlierRestoreRaisesNoAlarm`.
