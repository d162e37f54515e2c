# `settled` waited for a pass over another destination's backlog

Status: fixed.

**Found by** an outside check by a model, in the change that [treats storing as emitting](../../decisions/applications/storing-is-emitting.md). No release had it.

**How it showed.** One destination was paused with 576,000 calls. A plain `transact` to another took 962 ms to be settled, where it had taken 16 ms with no backlog. On c083cef6f the backlog added nothing.

**Cause.** Any `check` made a command wait for its key's shared effects, and the built-in outbox checks each of its calls. Any question about shared effects then searched every stored backlog, so each workflow's command paid as well.

**Fix.** Only a sequence's or a saga's `check` makes a command wait for them. And `StoredEffects` notes 22 bits of each shared ID that goes to the store, so a search is made only for a key that may have an effect there. That takes at most 512 KiB for a destination in a group. After a fail-over, a library's command still searches until every inherited row has been read.

**Tests.** `SharedSettlementTest.aCheckThatNoLibraryMakesAwaitsNoSharedEffect` and `aBacklogIsSearchedOnlyForAKeyThatHasASharedEffectInIt`.
