# A list kept a key whose state had expired

Status: fixed.

**Found by** reading, and then shown by the tests below.

**Cause.** A list's entry is permanent. A tracked run could give its state's record no lifetime, but nothing looked at a lifetime that the record already had, from code that did not list it. There were four ways in:

1. `~relist` listed such a record.
2. A run that changed another flow of the key listed it, since a note covers all flows.
3. The key was listed already, and untracked code wrote the same state with a lifetime. `~relist` then saw nothing to change.
4. Untracked code gave the note `~lists` itself a lifetime, as a handler would that retires all of a key's records. Once the note had gone, not even `~relist` or a purge could find the entry.

| Option | Verdict |
|---|---|
| The entry expires with its record | The primary would have to know which record an entry stands for, and move the entry whenever a chain keeps that record. |
| Refuse to list such a record | A handler cannot see a lifetime, and the key would then be in the state and not in its list. |
| Write the record again, with no lifetime | Chosen. A `State` is a permanent record by definition. |

**Fix.** Whenever the library brings a note up to date, it writes each listed state that the run has not just written. A key with one flow pays nothing for that, and a state that is not listed keeps its lifetime. A run that gives the note a lifetime fails.

**What remains** is the limit that lists always had: a state that is written while the deployed code does not list it needs `~relist`.

**Tests.** `TrackingTest.aListedStateOutlivesALifetimeThatUntrackedCodeGaveIt`, `ListsTest.aNoteCannotHaveALifetime`, and "a run that lists a state which it has not written" in `flows.test.ts`. Each failed before.
