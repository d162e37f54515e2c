# A group of three had its majority in one zone

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** A cluster was founded in zones a, b and c, and a fourth node was added in a. Half of the groups then had two of their three
members in a, and stopped with that zone. `semel status` had exited with 0.

**Cause.** `Placement` allowed two members in a zone, whatever the group's size.

**Fix.** `Zones` gives a zone only as many members as the group can lose. Where there are too few zones for that, two are still allowed, but
evening out the load never crowds a zone. A change from enough zones to too few is refused, as it always was for five members.
`semel status` names groups that an earlier version crowded, and the next `nodes add`, `remove` or `replace` spreads them, even an `add` that changes no node.

**Cost.** Nodes that share a zone share one replica of each small group, so they hold less than the others.

**Test.** `ZonesTest`.
