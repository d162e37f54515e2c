# Listings at a node that lost its majority waited 30 s

Status: fixed.

**Found by** a model that tried to break [the fix that caused it](key-lookups-exhaust-the-heap.md). No release had it.

**How it showed.** 22 listings got their 503 after 30 s, where queries took 0.8 s.

**Cause.** A listing kept its turn while it was forwarded. The forwarded request came back to the same node, and waited for a turn behind itself.

**Fix.** The turn ends when the group's reply has been used.

**Test.** `ForwardedListingTest`.
