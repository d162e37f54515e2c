# A key that was chosen before an upgrade has no claim

Status: obsolete. Chosen keys are gone: [an action is emitted once](../../decisions/effects/emitting-an-action-once.md).

**Found by** a model that did not write the code, testing real processes from outside. After an upgrade from 2521bc68, a refund under a charge's key read as succeeded.

**Cause.** That build wrote no claims, and kept nothing of closed effects.

**Fix.** The entry that leaves level 3 or 4 notes it. For twice `key-lifetime`, a call with a chosen key is then unknown if its reply has `idempotent-replayed: true`, [unless an equal call has been answered](marked-replay-of-an-old-key-reads-as-done.md) or an operator has repeated it. Other rules for replays do not count, since those of Adyen and PayPal match every success.

**What is left.** A provider that replays with no such header and compares no bodies, as in the run that found this, and a cluster that another build has already taken past level 4. There a replay looks just like a first answer, so only holding every chosen key for its lifetime would help.

**Two runs that look alike.**

| Step | Run A | Run B |
|---|---|---|
| The old build makes a charge, with the key | `order-1` | `order-2` |
| The effect closes, and a checkpoint drops its log | No trace of the key | The same |
| After the upgrade, a refund is emitted with | `order-1` | `order-1` |
| The provider answers, with no header | 200 and the charge's body | 200 and the refund's body |
| The true outcome | Not done | Done |

Semel's data and the reply's status and headers are equal, and it cannot judge an arbitrary provider's body. So it gives both runs one outcome. The two tests below are these runs: the first needs an unmarked 200 to be a success, and the second needs it not to be.

**What else was considered.**

| Way | Why not |
|---|---|
| The upgrade makes claims | An open call claims its key at its next attempt anyway. A closed one has left no key to claim. |
| Every such success is unknown for `key-lifetime` | Every run B, which is each ordinary call with a chosen key, then needs an operator. |
| Every such call waits for `key-lifetime` | Payments stop for a day or more. And the provider may keep a key for longer, so run A can still happen. |

**Left to try.** A second model that tested from outside judged that these runs do not rule out every fix. They look alike only after a checkpoint: until then the old key is still in the log, where the upgrade could find it. A hold on chosen keys that ends by time or by an operator's `release` has not been tried either. Neither helps a cluster that is already past level 4.

**Test.** `SharedKeyUpgradeTest.aReplayIsNoVerdictWhileItsKeyMayDateFromBeforeClaims`. Expected to fail: `norIsOneThatTheProviderDoesNotMark`.
