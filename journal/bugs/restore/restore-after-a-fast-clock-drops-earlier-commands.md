# One fast clock made a later restore drop commands from before its time

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** A node led its groups for a few seconds with a clock two hours fast. With all clocks right again, `restore --at` dropped 8 of 20 orders that came before its time.

**Cause.** Each entry fed the hybrid clock from its primary's own clock. The hybrid clock never falls, so every entry of the next two hours lay after the cut.

**Fix.** An entry takes the majority's time. While a bare majority's clocks disagree, it goes on from the last entry by the group's clock, which cannot run ahead.
Taking the time that the majority has reached would have been simpler, but then one slow backup stops the hybrid clock, and a restore keeps the very command that it was meant to drop.
The cost is one median of five numbers for each entry.

Archives that earlier builds wrote keep their wrong readings. That is [another page](cut-trusts-a-fast-hybrid-clock.md).

**Tests.** `ArchiveUpkeepScriptsTest.aPrimarysWrongClockDatesNoEntry` failed without the fix. `entriesKeepTimeWhileABareMajorityDisagrees` guards against the simpler rule.
