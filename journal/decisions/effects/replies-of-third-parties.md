# What a third party's reply means

Status: partly replaced by [An outcome is the service's own verdict](true-outcomes.md).

## The problem

A status that is read wrongly costs money either way. Taken as "refused" when the call worked, the
application undoes an order that was paid for. Taken as "did nothing" when it did something, a text
message goes out twice. Providers' own pages disagree:

| | Stripe, API v1 | DoorDash Drive | Twilio |
|---|---|---|---|
| 409 | a clash with another request, perhaps with the same key | mostly: that delivery ID exists; or, on a cancel, the delivery is not active | |
| 500 | saved and replayed under the key | temporary, try again | |
| 429 | back off | wait and try again | never processed, safe to repeat |

Sources: docs.stripe.com/api/errors and /api/idempotent_requests; developer.doordash.com, Drive's
"Error codes and reasons" and JWT format; twilio.com/docs/api/errors/20429.

## Decision

The plan had four classes: done, refused, try again, unknown. That is one too few. "Try again" mixes
a 429, after which even an at-most-once call may be repeated, with a 502, after which only a keyed
one may. So `retry` means "certainly did nothing", and `doubt` means the same as a timeout.

Defaults cover only what is agreed, and everything else is in doubt: 409, 3xx and all of 5xx. The
usual rule, "4xx is final", would make an expired credential decline every order, so 401 and 403
wait for the operator.

Presets by provider name were considered and left out: each is one line of `replies`, and a preset
would go stale unseen.

## Wrong guesses

- Secrets were to be read once at start. A DoorDash token lasts 30 minutes at most, so files are
  read again every second.
- One table a provider seemed enough, but DoorDash's 409 means "done" on a booking and "no" on a
  cancel. Those are two destinations.
- Uber Direct's 60-minute key lifetime could not be confirmed from the pages at hand, so the manual
  has no example for it.

## Cost of a call

A 180-byte fenced call to a server on loopback that answers at once. Sender's threads only, three
two-second samples, on a shared machine (load average about 25):

| | µs of CPU a call | Bytes allocated |
|---|---|---|
| HTTP/2 | 3.0 to 3.4 | 2,400 |
| HTTP/1.1, 128 connections | 22.0 to 22.8 | 3,800 |

Hence HTTP/2 is the default for fenced destinations. Third parties default to HTTP/1.1, which every
server speaks. Most of the HTTP/2 time went to frames and headers; after work on that in the
`http` module, the same run gave 1.9 to 2.1 µs and 900 bytes (with the parallel collector, not ZGC).
Five sender loops against five server loops made 1.17 to 1.24 million calls a second, at 2.3 to
2.6 µs each (nine samples, load average about 70, at raised priority).
