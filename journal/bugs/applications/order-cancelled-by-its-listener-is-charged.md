# An order that its listener had cancelled was charged

Status: fixed.

**Found by** an outside check by a model, on three real nodes at c083cef6f. An `onEntered` listener called `cancel`, the client was told `cancelled`, and the order was then charged and shipped.

**Cause.** A stage began after the listeners, whatever they had done.

**Fix.** It begins only if the key is still in its state, so a purge stops it too. Later listeners do not hear of it, or their last event would be that stage's.

**Test.** In `workflow-cases.txt`, which both test kits run: "a listener that cancels keeps the stage from beginning"; "a listener that purges keeps the stage from beginning". `WorkflowTest` has the later listener.
