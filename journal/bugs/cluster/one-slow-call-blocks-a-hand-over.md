# One slow call held a hand-over for its whole timeout

Status: fixed.

**Found by** a model that tested from outside. One hung at-most-once call held `nodes drain`, and every other at-most-once call of its group, for 26 s. The manual says 3 s.

**Cause.** `CallDrain` is asked again at the seal. It took any question after "over" for a new hand-over, so its limit began again for ever. Its test stopped at the first "over".

**Fix.** A new wait begins only after the calls had ended, or after a second with no question.

**Test.** `CallDrainTest` asks again, as the seal does.

**The same cause, worse.** When another program had filled a primary's disk, one third party's answer could not be logged. The group was then never handed over, and refused all commands, though its peers had room.
