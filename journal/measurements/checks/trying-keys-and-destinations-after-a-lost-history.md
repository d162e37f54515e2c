# Trying keys and destinations after a lost history

Status: latest.

A model that had not written them tried the [keys that timing chose](../../decisions/restore/keys-that-timing-chose.md) and [what a cut keeps](../../decisions/restore/what-a-cut-keeps.md), on real nodes with mock providers. Each trial that held ran once.

## What broke

- [A restore of c083cef6f's archive could not store its doubts](../../bugs/restore/restore-of-an-older-archive-lacks-its-doubts.md). It is fixed.
- [A schedule acts again when every disk is put back to before the upgrade](../../bugs/restore/schedule-runs-again-below-level-13.md). It is open.

## What held

| Trial | Result |
|---|---|
| Three nodes and a fenced receiver under load: a power cut, a rolling upgrade, and six more power cuts, some while the receiver was down | No alarm. Each of 945 effects acted once. |
| A restore by c083cef6f, the upgrade, two replaced receivers, a restore to before a cleared alarm, an incomplete one, and two power cuts | Each loss halted the destination, one command cleared it, and no alarm was false. |
| A pause of a destination that was declared after the cut | It stayed. |
| Plain, named, timed, sent, joined, queued and undone calls of c083cef6f, lost by `--at`, by `--incomplete` and by putting the disk back | With the fix, none acted twice unless the operator released a disk that had been put back. Plain and named calls, timers and messages needed no operator. |
| A power cut under the marketplace example, with only keyed destinations | All six orders that were under way stopped until the release, as the changelog says, and new orders went on. After a second cut, six orders whose waits had been opened since the first one stopped at their captures, though new events began those. |

Not tried: workers, standbys, and stable names after a deployment.
