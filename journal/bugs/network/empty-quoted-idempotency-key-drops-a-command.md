# An empty idempotency key in quotes dropped a command

Status: fixed.

**Found by** an outside check by a model.

**How it showed.** Two top-ups with `Idempotency-Key: ""` both got 200, and one ran.

**Cause.** The check counted the quotes as the key's two characters.

**Fix.** Nodes and both clients refuse it, as they do a bare empty key.

**Test.** `KeysTest` and `client.test.ts`.
