# A move put three members of a group in one zone

Status: fixed.

**Found by** two models, each testing from outside.

**How it showed.** With zones a, a, b, b, c, one `semel nodes add` or `remove` of nodes in two zones led groups through memberships with
three in one zone, for up to 20 s. Losing that zone then stopped the group, and would have taken with it the commands that only those three held.

**Cause.** Only the map's final placement obeyed zones. `ReconfigurationPlanner` knew none, and paired any leaver with any learner.

**Fix.** The assignment carries the zones. A step must stay within a zone, or go to a zone that has fewer members than it is to have.
So no zone ever holds more than it did before the move or does after it. Each leaver has such a step, so a move still ends.

**Cost.** A dead member is not replaced while the only nodes that may take its place are down too. A primary of an earlier version still moves
without regard to zones, so finish an upgrade before changing nodes.

**Test.** `ZoneScriptsTest`.
