# A long fraction was joined to a total as text

Status: fixed.

**Found by** an outside check by a model.

**How it showed.** In a worker, 100 plus a provider's 19.989999999999998 was stored as `"10019.989999999999998"`.

**Cause.** An `ExactNumber` threw at `+` only from 10²¹ up, and below that gave its text.

**Fix.** It throws at `+` at every size. `Number()`, `String()` and a template still work.

**Test.** `json.test.ts`: "a long fraction is never added to as text".
