# The hold after a full restart missed timers and messages

Status: fixed.

**Found by.** A model, reading the code. Fixed, with tests in `TimersTest` and `RestartedMessagesTest`.

**How it showed.** Every disk was put back to before a timer had fired or a message had run. It then ran again, and its at-most-once call was sent a second time with no hold.

**Cause.** The hold covered effects by their command's ID, and a timer's or a message's command gets its ID only when it runs.

**Fix.** Such a run marks its effects with the earliest time at which a lost history can have made it. The mark passes on through outcomes, messages and timers. It ends at the first timer that cannot have been due before the group resumed, so a recurring timer comes free by itself.

**Cost.** After an ordinary power cut, the at-most-once calls of timers that fell due meanwhile wait for `semel destinations release`, as other earlier effects do. Each third party's call looks at one more field of its row. That was not timed.

**What it does not cover.** Snapshots of different moments can put two groups back to times that do not fit. A message between them can then lose its run or run twice, as after an incomplete restore, and nothing reports it.
