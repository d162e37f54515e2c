# Stalls that the rules of level 12 leave

Status: open.

**Found by** the models that wrote and tried those rules. None loses data or acts twice, and none has a test that is expected to fail yet.

| Stall or small fault | How it is known |
|---|---|
| A provider that closes a new connection sooner than a round trip to a majority gets no calls | Shown |
| One request on each HTTP/2 connection gives one call for each round trip and loop | Shown |
| A call that waits for a round says that its deadline passed, or gives no reason | Shown |
| A full restart during the upgrade leaves a refusal unknown | Shown |
| After a restore to an earlier time, a keyed call whose `once` name was dropped cannot be repeated, even if the dropped call never left | By design of the mend |
| With a preset, these need an operator or a rule: a payment that awaits authentication, a pending refund, a declined invoice, a change of a subscription with an unpaid invoice, and a Stripe refund's error with no code | Against mocks |
| `resolve --refused` with no `--body` leaves the outcome pending if its handler parses the body | By reading |
| Events that no route takes hold the webhooks' memory while peers are asked. At 1,000 a second, or beside a peer that begins to hang, others get 429. | Shown on a starved machine |
| With under 32 MiB free, a new view cannot log its comparison with the archive, so its calls wait | By reading |
| Beside a fork, `semel status` can advise `attach` or `--incomplete` where a new archive or a plain restore is right | Shown |
| A primary with a full disk can hand over to a node whose disk is full too | In the simulator |
| While every node refuses its jars, a deployment that lacks a handler needs no `--drop` | By reading |
| On a disk that queries saturate, [a command's cold read waits for seconds](../../decisions/storage/cold-reads.md) | Shown |
| After a restore that loses commands, `repeat --and-follow-ons` frees one waiting effect of a sequence at a time | By design of the mend |
| After a restart of every member, an at-most-once undo that was stored before it needs `release`, even much later. So does a keyed one after `key-lifetime`. | By design of the mend |
| Purging a key with an open join leaves a note for an operator, even if every call was withdrawn | By reading |
| A join's early success is unheard while another call hangs, so a cancellation cannot undo it until that call ends | By design |
| A removed application's pending outcomes of libraries stay until a handler of that name is deployed | By reading |
| After restores of which some were abandoned before their first entry, a fenced call is held as unknown though it could be proved | One seed of an earlier build |
| A record's enum whose static initialiser hangs holds each node's loop once for 11 s. Other keys waited up to 29 s. | Shown |
| A broken join calls its second handler up to 32 times within one run's limits. Beyond them, its outcome stays pending. | By reading |
| On a short disk, one at-most-once call can start on the reserve while waiting answers fill the memory. If the reserve goes too, it becomes unknown. So can calls that began before the disk was short. | By reading |
| A boot with the largest log takes 75 to 80% of the heap. With full key maps it is not shown to fit. | Shown with empty stores |
| A command behind its key's purge waits 2 to 4 s or more, and can get 503 | Shown |
| A state's record that got a lifetime before it was listed keeps its entry after it expires, until `~relist` | By reading |

**Closed.** A hand-over during a refused call's second attempt left that refusal unknown. It now waits for that attempt and starts none, as with a call that has no key. A refusal that was queued for its second call behind a pause took its outcome only at its turn, and now takes it at the release. `HeldRefusalsTest` has three cases for these, which failed before.
