# The record checker forbade the repeat of a call that was withdrawn later

Status: fixed.

**Found by** a model that tested from outside, in the checker's seed 7103. Another model judged it.

**How it showed.** "BR7 a restore's findings are true" failed when the operator repeated a keyed call that was listed as `withdrawn-later`, as `restore.md` advises.

**Cause.** The rule let no call act under an ID that any restore had listed as withdrawn.

**Fix.** Such an action needs an operator's earlier `repeat` of that very ID. It must also come from a later history than the one that the restore began, or from that one if the finding is `withdrawn-later` and the destination is not fenced. The finder's own mend took any repeat under the same path, and an action of any history.

**Test.** The planted errors `BR7 a restore's findings` and `BR7 a restore's findings are`.

**Checked by** a model that had not written it. The old rule forbade what `restore.md` advises. The new one needs the operator's recorded `repeat`, so Semel's finding alone excuses nothing.
