# A cancellation forgot an early delivery

Status: fixed.

**Found by** an outside check by a model, on three real nodes at c083cef6f. The courier's webhook overtook the booking's answer and got 200. `cancel` then got 200, and the delivered goods were never paid for.

**Cause.** Undoing deleted a wait's kept value unheard.

**Fix.** Once the wait before the final stages has its value, `cancel` gets 409, as it would have if the value had come in its turn. A refusal or a timeout then ends in the `stuck` state. `resultOf` gives any value that undoing has taken from its wait.

**Test.** In `workflow-cases.txt`, which both test kits run: "an early delivery cannot be cancelled"; "a refusal after an early delivery is not called cancelled". `MarketplaceTest` expected `cancelled` of such an order. It now reads from the order's history whether the scan came first, and then expects `needs-staff` and no `cancel`. The record checker does the same.
