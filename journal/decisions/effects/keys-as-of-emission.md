# A chosen key is judged as of its effect's emission

Status: replaced by [An action belongs to one key, and is emitted once](emitting-an-action-once.md).

**Problem.** An effect asked about its key with the present time and the present settings. So a [long wait](../../bugs/effects/waiting-effect-outlasts-a-later-claim.md) or a [rename](../../bugs/effects/paid-key-is-withdrawn-after-a-rename.md) hid what another effect had done. The simulator had missed these, since no two equal calls shared a key there.

| Option | Result |
|---|---|
| Read the row at emission, and log what it says | Built, and now removed. It missed an effect that came later. |
| Register at emission, and keep the row until all have closed | Not built. It adds two commits to each call, and a lost one leaks a row or a double action. |
| Make an effect unknown once it is older than a claim | Not built. A pause over a weekend would leave a backlog to an operator. |
| **Keep the row longer than its claims** | Chosen |

**Rule.** A claim binds every effect that was emitted before it ended, at the hosts that the effect's destination has or had then. The row is kept for 14 days more. If a later action has taken the key over, the row remembers when the earlier one ended. An effect from before that, or from over 14 days ago, is told that its key has expired, unless it holds the key.

The effect's age travels in the field that said how long a key is remembered, so a level 8 node only keeps its row longer.

**Wrong guess.** The simulator's first check counted a decline as an action, and failed most seeds. An equal call after a decline is rightly a new try once the provider has forgotten the key.

**Cost.** A row of about 150 bytes stays for 14 to 21 days longer. An effect with a chosen key logs its host. The read at emission is gone.
