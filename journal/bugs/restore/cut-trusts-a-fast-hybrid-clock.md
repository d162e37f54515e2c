# A restore to an earlier time trusts a hybrid clock that ran ahead

Status: open.

**Found by** a model, reading the code behind [a related bug](restore-after-a-fast-clock-drops-earlier-commands.md).

**Cause.** The hybrid clock stays ahead after a majority's clocks were fast, or one primary's under build e93facdb or earlier. `--at` cuts by that clock, and so drops entries whose own wall time lies before the time asked for.
