# A stale `node.token` revived an operator's token

Status: fixed.

**Found by** a model, reading the code.

**How it showed.** In a test, a node had both files, and a leaked token was replaced in `operator.token` alone. Once that file was missing, as it is for
a moment while some tools replace it, the node accepted the leaked token again.

**Cause.** The node fell back to `node.token`, which still held that token's digest.

**Fix.** A node remembers the tokens that it has seen taken out of `operator.token`. It treats a `node.token` that admits one as a malformed file:
it warns, and keeps the tokens that it had. The manual now names both files for a leak.

**Across restarts.** At first a restart forgot those tokens. A node now keeps digests of their digests, and of the present ones, in its data folder, so it also notices a token that was replaced while it was down.
It does not start with only a `node.token` that admits one. A node that has never had `operator.token`, or has an empty folder, obeys `node.token` as it does any token's file.

**Tried and failed.** Counting as taken out whatever only `node.token` admits at a boot. A node cannot tell which of its two files is the stale one. If it is `operator.token`, deleting that would no longer end its token.

**Test.** `TokensTest.norDoesItOnceTheOperatorsFileIsMissing` and `norAfterARestartEvenIfTheTokenWasReplacedWhileTheNodeWasDown`.
