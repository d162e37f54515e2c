# Three kinds of call need an operator for no reason

Status: open.

**Found by** outside checks by models. Nothing is lost or doubled, and none has a test yet.

- After a kill of all nodes of 8faf95b, e92b62ad or 2521bc68 and an upgrade, keyed calls wait for `release --all`. b3d71c79 sent them by itself, and the status says that they go on. It is not traced.
- The preset believes an Adyen card's refusal after a redirect only if the reply has `paymentMethod`, which the specification returns only with `Authorised`. So the rule may never match.
- A preset matches the path after its version, so an ID such as `v2` in `/v1/products/v2/features` hides the operation.
