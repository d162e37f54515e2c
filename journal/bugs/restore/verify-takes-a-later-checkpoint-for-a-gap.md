# `backup verify` took a later checkpoint for a gap

Status: fixed.

**Found by** an outside check by a model, on real nodes.

**How it showed.** A slow reading of a live archive listed one to three gaps, and a reading at rest none.

**Cause.** The first guess was pruning, which had been mended, and the script still failed. The gap's times lay at the newest end. The streams' ends were read first and the checkpoints later, so a checkpoint could lie beyond every entry that was read.

**Fix.** It reads each group's last checkpoint number before the streams' ends, and a later checkpoint shows no gap.

**Test.** `OverlappingPruningTest.aCheckpointThatComesAfterTheStreamsWereReadShowsNoGap`.
