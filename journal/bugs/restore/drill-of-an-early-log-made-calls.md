# A drill of a log with no destination made real calls

Status: fixed.

**Found by** a model's sweep of fresh simulator seeds.

A restore put a drill's hold on each destination in the log, and a new destination copied it from those. A group whose log named none had nothing to copy from.
That is so if it is restored to a time before the cluster had a destination, or if its first entries were never archived. The drill then fenced real receivers, and sent the effects of trial commands.

The group's own metadata now says that it is a drill, and a new destination takes its hold from that.

A take-over of such a group still holds nothing. It has no open effect, and a hold on the group would stop a destination that is first declared months later.

**Test.** `NewHistoryTest.aDrillOfALogThatNamesNoDestinationYetCallsNobody`.
