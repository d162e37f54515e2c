# A wide class hung its first put

Status: fixed.

**Found by** a model, testing [the reading of annotations](read-back-misses-annotations.md) from outside.

**How it showed.** The first `put` of a bean with 800 fields was stopped as hung.

**Cause.** Each field searched all the methods of its class.

**Fix.** The methods are indexed by name, once for each class.

**Cost.** None.

**Test.** None is deterministic, since the work is reflection that a test cannot count. The case was run again on real nodes.
