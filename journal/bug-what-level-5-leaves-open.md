# What can still be lost, doubled or wrong

**Status.** Open. **Found by** models that wrote the archive, the restore, the keys and the binder, and by others that tried to break them.

| Case | Why it is open |
|---|---|
| An archive lost its newest objects, was put back by a storage snapshot, or was detached while unreachable | Its bytes are those of an archive whose cluster died at that moment. A plain copy is [told apart](../docs/restore.md#incomplete-archives) by a time of change, which these keep. |

**Tests.** None has a test that is marked `@ExpectedToFail`. In the first case no restore can tell the right result from what it reads.

**Fixed.** Two kinds of `repeat`, and a reserving receiver on an older library, are now [refused](three-refusals.md).
