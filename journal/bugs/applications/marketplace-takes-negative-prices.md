# The marketplace took negative prices

Status: fixed.

**Found by** a model that tried the example.

**How it showed.** An item of negative cents was ordered.

**Cause.** The example checked an item's count, and not its price.

**Fix.** The Java and the TypeScript example refuse it.

**Test.** `MarketplaceTest`, for Java.
