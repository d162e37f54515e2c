# A service whose calls all hang holds other services' calls during a move

Status: open.

**Found by** a model that tried to break [a fix](optional-move-drops-slow-calls.md). With calls that hang for 28 s, a drain takes 83 s, and a sound service's at-most-once calls wait up to 20 s. At 66d08ff9 those were 28 s and 27 s. By reading, healing is delayed alike.

**Cause.** A move that can wait doubles its hold until the slowest call fits, and holds every destination for all of it.

**Not built.** Holding only destinations that have an old call in flight, and the others just at the end. It needs each call's age. A wait that is cut short, as on a full disk, would then also make the others' calls unknown.

Neither constant mends it, by reasoning. A second hold of 30 s would end this drain in about 37 s, but [one hung call](one-slow-call-blocks-a-hand-over.md) would again hold all others for most of its timeout. Shorter rests save little, and leave other calls less time.

**Test.** `ThirdPartyTest.aHungCallHoldsNoOtherDestinationForLong` is expected to fail.
