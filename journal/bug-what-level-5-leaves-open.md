# What can still be lost, doubled or wrong

**Status.** Open. **Found by** models that wrote the archive, the restore, the keys and the binder, and by others that tried to break them.

| Case | Why it is open |
|---|---|
| An archive lost its newest objects, was put back by a storage snapshot, or was detached while unreachable | Its bytes are those of an archive whose cluster died at that moment. A plain copy is [told apart](../docs/restore.md#incomplete-archives) by a time of change, which these keep. |
| After an inexact restore, an operator repeats a fenced effect that the lost history's operator had given up | The receiver has not taken it, so its follow-ons pass for new, although the lost history ran its handler. |
| An operator repeats an effect whose chosen key belongs to another call | A provider that replays without comparing bodies gives the first call's answer. Refusing that repeat has not been tried. |
| A reserving receiver on an older library is restored | It acts at the first call, before the sender has logged its count. |

**Tests.** None has a test that is marked `@ExpectedToFail`. In the first case no restore can tell the right result from what it reads. `check-receiver` fails the older library. The two repeats could have such tests, and have none yet.
