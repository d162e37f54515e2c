# `resolve` gave the handler an answer that nobody had given

Status: fixed.

**Found by** a model that used the system as a new operator would. An authorisation became unknown. The printed advice was `resolve ID --succeeded`, whose body defaulted to `{}`. The handler needed the answer's `id` and threw, and a second `resolve` was refused, so the order was stranded.

**Fix.** No body is made up. A success with no body is refused if a handler may read it, until the operator gives one or says that there is none. That holds for effects and messages, in the command and over HTTP. The primary checks it, since only it knows the handler.

| Option | Result |
|---|---|
| Demand a word on the body from every `resolve --succeeded` | Breaks scripts for calls that have no handler, where nothing is invented. |
| Demand it wherever there is a handler | The built-in outbox has a handler for every named call, though it needs the body only for a `fill`. |
| **The same, but the built-in outbox marks a context that no `fill` follows** | Chosen. A call from before the upgrade has no mark, so it errs towards asking. No generated key covers a context. |
| Let a second `resolve` replace the answer | A `fill` that finds no field is withdrawn at once, so there is nothing left to replace. An archived answer would also get a second version. |

**Left.** A refusal needs no word, and its body is empty where the command used to send `{}`. A withdrawal and a bare 402 have none either, so a handler must allow for that.

**Test.** `EffectsTest`, `RestoredMessagesTest`.
