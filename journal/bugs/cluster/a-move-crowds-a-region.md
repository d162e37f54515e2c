# A move passed through a majority in one region

Status: fixed.

**Found by.** A model that read the planner, and then removed two of seven real nodes in three regions. Fixed.

**How it showed.** After 4 of the 22 swaps, a group had three of its five members in one region. Until its next copy was done, it would not have outlived that region.

**Cause.** The map's placement limited regions, but a primary ordered the steps toward it by zones alone. So it could replace a member in `us` with one in a third zone of `eu`.

**Fix.** The primaries are given the same unit as the placement uses: the region if groups can outlive each, and otherwise the zone.

**Test.** `AssignmentOfMapTest`.
