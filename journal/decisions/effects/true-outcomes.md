# An outcome is the service's own verdict

Status: partly replaced by [No default verdicts](no-default-verdicts.md).

This replaces the defaults chosen in [what a third party's reply means](replies-of-third-parties.md).

## The problem, and how we knew

Release 1.0.0 looked at one reply's status and nothing else. Small clusters in front of real nginx and mock providers
showed it giving false outcomes with default settings:

| What happened | What 1.0.0 said |
|---|---|
| A keyed call acted, its answer was lost, and the repeat got 400, 404 or 422 | "refused", of a card that was charged |
| An expired client certificate, or a route that was missing for two seconds | "refused", for every effect in that time |
| A firewall rewrote replies to 403 | "nothing was done", so an at-most-once effect acted 12 times |
| A decline sent as 200 | "succeeded" |

No simulator seed could have found these. Replies were classified in the HTTP sender, which the simulator replaces.

## Decisions

**Classification moved into the engine.** The sender hands over the response, and `ReplyRules` and `ThirdPartyProtocol`
judge it. That puts the rules beside the effect's history, which they need, and under the simulator.

**Doubt only rises, and has three levels:** none, turned away, unanswered. Two would do for safety. The middle one lets
an operator give up an effect that only ever got 403 without further ceremony, while a lost answer needs its state named.
Doubt needs no new log record: a mark that a new primary inherits already means "may have been sent".

**A refusal after doubt is believed only if it says that it is a replay.** What to do with one that does not:

| Option | Why not, or why |
|---|---|
| Believe 402, since only a provider sends it | It is the verdict on this attempt. A provider that checks the balance before the key declines the repeat because the first call took the money. |
| Unknown at once | Adyen's 422 means "still running", and the true answer comes seconds later |
| Repeat until the key is about to expire | A real decline would be hidden for 21 hours |
| **Repeat for four timeouts, then unknown** | A call that is still running has ended by then |

**Telling a gateway from the provider.** No rule can be sure, so the defaults ask for evidence, and leave the rest in doubt.

| Option | Why not, or why |
|---|---|
| Refuse nothing unless configured | Every decline would need an operator, or a setting that most users would copy blindly |
| Distrust only HTML | Envoy and HAProxy also answer in plain text or with no body |
| 400, 410 and 422 count only with a JSON body; 402 unless it is a page; 404 and 413 never | Our first choice. A gateway that put a request ID in its JSON 400 had 60 of 60 effects refused, since no two bodies were alike and the breaker never opened. |
| Hold such a refusal for some seconds, and believe it if the breaker stays closed | With fewer than ten calls in that time it is still believed, and it adds a state |
| **Only 402 and 422 count, as JSON; 402 also with no body** | Amazon's API Gateway [sends 400 by itself](https://docs.aws.amazon.com/apigateway/latest/developerguide/supported-gateway-response-types.html). We know of no gateway that sends a JSON 402 or 422 unless it is told to. The price is a rule for each provider that refuses with 400. |

The same test applies to 2xx: a maintenance page is no success. It looks at the body as well as the content type,
because PHP labels a bare `OK` as HTML.

A gateway can be set up to send 422, and a user can list a bare 400. So each node has a breaker for each destination. After ten identical
refusals in a row, further ones are not believed, and after ten doubts in a row new effects wait while one probes.
The first ten are lost to it: that limit is in the manual, with the cure, a rule on a field that only the provider sends.
402 and replies matched by such a rule are exempt, since a run of declined cards is ordinary. The breaker is per node and
not per group, or 64 groups would each spend ten effects to learn the same thing.

**Only 401, 425 and 429 prove that nothing was done.** Their definitions say that the request was not applied. 403 says
no such thing, and firewalls send it after inspecting the response.

**A duplicate is its own class.** DoorDash's 409 is a success after a lost answer, and a clash of IDs on a first attempt.
It is never a success once an operator has repeated the effect: a known clash, repeated into a 503, would otherwise end as "succeeded".

**Refusals with no handler are kept, the latest 1,024 for each group and destination.** Keeping all of them would stop an
application that ignores refusals on purpose, once they filled the backlog quota.

## Keys

An effect's ID is dense, so a restored cluster issues it again for another action. Options for the key:

| Option | Why not, or why |
|---|---|
| A random salt drawn at the first attempt | A copy taken before that attempt draws another, and the open effect is charged twice |
| A salt for each view, in the destination's record | The record would need every salt that still has an open effect |
| A hash of the body | Two real orders can have the same body |
| **Eight bytes drawn at emission, in the effect's row** | Nine bytes in the log for each third-party effect, and nothing for fenced ones |

Half of the nonce is the wall time. That keeps keys apart even if a machine's memory, and so its random generator, is
restored too. It also tells a restored cluster how old the key of an effect may be that the copy shows as unsent.
Effects of format 1 have no nonce, so their keys stay what they were.

## Deadlines

A woken primary must not write calls that it queued before it froze. A deadline counted from the moment of dispatch is
not enough: the primary can freeze just before it, and believes for one more tick that it is in contact. So the
deadline runs from the start of the last confirmation round that succeeded, which is before any later view began. The
log holds the window plus the timeout, and a new primary refuses `repeat` and `resolve` on inherited doubt for that long.

## Wrong guesses

- We meant to confirm the view by waiting for a commit. With slow disks on all nodes a commit takes a second, and no call
  would ever have started. A round needs no disk.
- `repeat` was to name only the state, "unknown". But an effect can be repeated and become unknown again between an
  operator's look and their command, and a forwarded request can arrive twice. The row counts its repeats for that.

## What an independent check found in the first version

A model that had not written the code ran real nodes against it, and showed three wrong results that 445 engine tests had passed.

- **Effects that follow a restored one.** A keyed charge that was open in the copy was repeated safely, but its handler then
  booked the courier a second time, under a new ID and key. The log now holds the last command of the copy, and whatever those
  commands still lead to starts as unknown.
- **Unknown too early.** We refused `repeat` while an earlier primary's call could be under way, but showed the effect as
  unknown. An operator looked at the provider in that time, saw nothing, and repeated later. What must wait is the look, so such
  an effect now shows as in flight.
- **A clash after `repeat`.** We took a 409 after a repeat for the first call's success. But `repeat` says that the first call did nothing.

It also found that a test had been made to pass by changing its outage: with no lease no call was sent, so none failed, and the
drain no longer ramped up. The throttle now slows when control calls fail, and the test plays both kinds of outage.
