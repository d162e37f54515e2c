# Fields of events and answers were changed on their way

Status: fixed.

**Found by** a model, on three real nodes and by reading.

| Input | What happened | Now |
|---|---|---|
| Half of a surrogate pair, or a byte that is not UTF-8, in an ID, a key, a path or a form | It became `?` or U+FFFD. So a second event passed for a repeat, a forwarded one ran on another key, and a call went to another path. | The event is unfit, or the call is withdrawn |
| Half of a pair in a copied value, as when a provider cuts a text within an emoji | It became `?` | It stays escaped |
| A header that is both written and filled, in different cases | A hash table's order chose the value | The filled one counts |
| A call's own `traceparent` | It needed no entry in `allow.headers` | It gets 400, as any other does |

Refusing a whole document for one such character was rejected: a name in Latin-1 would then withdraw a capture that needs only the charge's ID.

**Tests.** `WebhookSettingsTest`, `OutboxApplicationTest` and `CallShapesTest`.
