# A node ignored Jackson's databind annotations

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** With `@JsonNaming`, a provider got `amountCents`, and its `amount_captured` of 1999 credited 0. The test kit obeyed the annotation.

**Cause.** The annotations of `databind` belong to the jar's own Jackson, so the node's did not know them. If the jar lacked Jackson, Java dropped
them without a word.

**Fix.** Binding a class with such an annotation throws, on a node and in the test kit. The jar's loader supplies an empty annotation for one that the
jar lacks, so that it shows. A stored record still opens with the annotation ignored, as it was written, unless it has a field that its class does not
know.

**Cost.** A jar that has such an annotation on a value must drop it.

**Tried and failed.** Obeying them was ruled out without being built: during an upgrade, a node of the last release would read the renamed fields as
missing.

**Test.** `AnnotationsTest.anAnnotationThatANodeCouldNotObeyIsRefused`, and two tests of `Librarian` in `ApplicationsTest`.
