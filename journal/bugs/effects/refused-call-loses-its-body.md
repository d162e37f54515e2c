# A kept refusal had neither its body nor the provider's answer

Status: fixed.

**Found by** a model that used the system from outside.

**How it showed.** A refund with no outcome handler got 402, and was kept for an operator. `semel effects show` gave its path, its key and the status. Nobody could learn the amount or the reason, or make the refund by hand.

**Cause.** `EffectRow.refused` emptied both bodies on purpose, so that a million refusals would take little room.

**Fix.** From level 12 the row keeps the first 8,193 bytes of each: the 8 KiB that an operator is shown, and one more to show the cut. It is parked, counted and spilled as an unknown effect is.

| Option | Most on disk for a million | Why not |
|---|---:|---|
| Both bodies whole | Over 1 TB | No command shows more than 8 KiB, so the rest could never be read |
| The first KiB of each | 2 GB | An open call shows 8 KiB, so a call would lose text by being refused |
| **What can be shown** | 16 GB | Chosen. Ordinary bodies take a hundredth of that, and a full disk refuses commands first. |

**Attacks.**

- *A purge comes later.* Its pass rewrites the row with no bodies, and then asks the stores to erase.
- *The refusal comes after the purge.* The call's row says that it is an orphan, so no body is written, and closing it asks for another erasure.
- *It comes between the purge and its pass, as on a full disk.* The bodies are written, hidden from operators by the purge's row, and removed by the pass, which keeps that row until it has done so.
- *A node of level 11 leads next.* It would show no body, and its formats say that there is none. By reading, its purge would blank the row all the same, but nothing relies on that: no body is kept below level 12. A call that is refused during the roll loses its body, as before.
- *The answer echoes a credential.* It is masked when shown, as a pending outcome's is. On disk it is as exposed as that.

**Test.** `KeptRefusalsTest`. The simulator does not look at these bodies.
