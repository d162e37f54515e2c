# Events that no route takes can fill the webhooks' port

Status: open.

**Found by** a model, on a starved machine: at 1,000 such events a second, or beside a peer that begins to hang, other events got 429. Their providers deliver them again.

**Cause.** Such an event keeps its request's memory until [the peers have said that they have no route either](unrouted-event-is-lost-in-a-roll.md). [An earlier fix](hanging-peer-starves-routed-events.md) left the first round beside a hanging peer, which lasts a second, and lists what was rejected.

**Wrong guess.** The test first sent tiny events, and 1,000 of them fitted. The port counts real bytes, so it takes events of a provider's usual size: 1,000 of 8 KiB, with a heap of 1 GB.

**Test.** `WebhookFloodTest` is expected to fail.
