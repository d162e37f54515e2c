# A removed field freezes a list's elements

Open.

**Found by** a model, testing [the keeping of unknown fields](bug-older-jar-drops-fields.md) from outside.

**How it showed.** A release had removed a field from the class of a list's elements. A command that changed such an element got 500, where the last
release confirmed it.

**Cause.** The element has a field that its class does not know, and no name by which its changed version could be recognised.

**Fix.** None in the node. The error names the field, and naming it in `@JsonIgnoreProperties` cures the jar.

**Cost.** An upgrade step. The refusal stays because the old behaviour was worse: it silently lost a newer jar's confirmed data.

**Tried and failed.** A jar that is older than the field and one that has removed it can be the same bytes, and read the same record. One must keep
the field, and the other may drop it. Keeping it by index would give a replaced element the field of another.

**Test.** `RollingJarsTest.anElementWhoseClassHasLostAFieldCanBeChanged`, which is expected to fail.
