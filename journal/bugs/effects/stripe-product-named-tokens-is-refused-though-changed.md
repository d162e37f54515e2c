# A product's ID passed for another operation

Status: fixed.

**Found by** an outside check by a model, with a mock on real nodes.

**How it showed.** `POST /products/tokens` got a 500 after its change was made, and read as refused. A change of the coupon `refunds` needed an operator.

**Cause.** Operations were matched by the end of the path, to allow for a proxy's prefix.

**Fix.** A preset's operation is the whole path after the version. See [the decision](../../decisions/effects/final-means-nothing-more.md).

**Test.** `PresetOperationsTest`, with the rows under "an ID that is one of its own words".
