# A call's method, headers, signature and token

Status: in force.

## The problem

A destination had one method and fixed headers. A model that built a grocery flow as a new user needed eight destinations and a signing proxy. PayPal's preset was of little use without a program that replaced its token, and the built-in outbox could not capture the charge that it had just made.

## Where each part lives

What must be the same in every attempt is logged, and what must be fresh or secret is added at the socket. So method and headers are an option of the intent, and signatures and tokens belong to the destination.
A call with none of them takes the old path, past three tests for null, and logs nothing more.

A shape also had to enter every place that asks whether two calls are the same:

| Place | Takes | Otherwise |
|---|---|---|
| A drawn key | The method; headers only where the body counts | A header with a time in it would act twice after a restore |
| The claim of a chosen key | Both | A `DELETE` would get the answer of a `PUT` |
| A restore's ledger | Both | The same, with no call at all |

## A refused token

| Option | |
|---|---|
| Fetch a new token and send again, as HTTP libraries do | Repeats an at-most-once call if a gateway sent the 401 late |
| Leave it to the rules | `refused = [401]` turns an expired token into a declined card |
| **Never a verdict; repeated only if a rule says that nothing was done** | Needs `retry = [401]` at an at-most-once destination, or that call is unknown |

No call waits for a token. It fails as unsent at the socket's deadline check, which existed, so there is no second queue. Stopping all calls after a 401 was dropped for keyed destinations: one forbidden path would have stalled every other.

## Filling a call from an answer

Templates within the body were rejected, since a customer's `{{id}}` in a stored program would have begun to mean something. Places are listed apart from the text.
The first plan for an answer that lacks its field was to emit the call with a deadline in the past. A restore repeats such a call until its verdict, so a placeholder could have been sent. The outbox now withdraws it without emitting it.

## Cost

One run of three nodes, a load and a service in Python on 16 quiet cores, with 192 clients that each await one call. Plain calls gave 19,600 to 20,000 a second, at 242, 209 and then 187 µs of the nodes' CPU as the compilers settled.
Between the last two, calls with a method, a header, a signature and a token that lived 4 s gave 17,000 at 225 µs, and none failed. The price for a plain call was not measured by itself.

**Tests.** `CallShapesTest`, `ShapedCallsTest` and `OutboxApplicationTest`. Seed 6 catches mistake 26s. The simulator has no HTTP, so it covers neither signatures nor tokens.

## Details at 2.0.0

A refused OAuth token is renewed at most every 30 s if that keeps happening. At-most-once calls, and those whose key the provider ignores, wait while the new one is fetched. If a refusal has left one of them unknown, they wait from then on, and a token that has had a success is renewed at once. An issuer's `Retry-After` is obeyed for up to an hour.
