# Some stuck messages were never tried again

Status: fixed.

**Found by.** A model, testing real processes from outside.

**How it showed.** Of 130 stuck messages of 8.5 KB, the 121st had not run 45 s after its target was mended, and could not be cancelled.

**Cause.** The sweep ignored the rows of a page that found their stream's window full, and went on with the next page. Every sweep had the same pages, so it skipped the same rows.

**Fix.** A sweep goes on from the first row that found no room. With one sweep for the group, a target that is down would then have stopped it for all. So each state and target has its own sweep and its own window, and they take turns.

**Test.** `MessageBacklogTest.everyStuckMessageIsTriedAgainThoughThoseBeforeItFillTheWindow`.
