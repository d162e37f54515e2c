# A `detached` line at the end of the file was ignored

Status: fixed.

**Found by.** A model, testing from outside, on real processes.

**How it showed.** The operator appended the line to a file whose last table was `[settings.APP]`. The archive counted as complete, and a retry acted again.

**Cause.** In TOML such a line belongs to the last table, and tables of settings and headers take any name.

**Fix.** A key `detached` with a detachment's name is refused inside any table, with the advice to move it to the top.

**Test.** `DetachedLineTest`.
