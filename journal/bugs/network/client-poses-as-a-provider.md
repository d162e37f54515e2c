# A client could pose as a webhook's provider

Status: fixed.

**Found by** a model, from the manual. It tells a handler to check `tx.eventId()` if only the provider may run its command, but any client could set that ID with `Semel-Event`.
The real event with that ID was then answered as a repeat, and never ran.

**Fix.** The header needs the node token, with which nodes forward events anyway. Reserving the webhooks' names in IDs would have left every handler to check a prefix.

The port for webhooks also refused a rightly signed event that had an `Origin` header. That rule protects nodes without tokens from web pages, and a webhook has its own secret.

**Test.** `WebhooksTest.aClientCannotPassForTheProviderWhichMayNameItsOrigin`.
