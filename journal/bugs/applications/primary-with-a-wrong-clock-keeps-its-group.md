# A primary with a wrong clock and a cut link keeps a deadline waiting

Status: open.

**Found by** seed 4013375 at `cab49b7da`, which broke "progress with a connected majority". A model traced it. It has not been shown on real processes.

**How it showed.** In a group of three, the primary's clock was six hours slow, and its link to one backup was cut for good. A call's deadline lay between its clock and the other backup's, so the call was neither sent nor withdrawn for 90 s. Its detail named the clocks. Nothing acted twice.

**Cause.** The primary hears only a bare majority, whose clocks [dispute the deadline](deadline-waits-for-the-clocks.md). The two backups are connected and right, so either could decide it. But a primary that still commits does not hand over, and cannot tell whose clock is wrong.

**Not fixed.** A primary could hand over to a backup that reaches more members. That is a new reason for a hand-over, and needs its own trial against flapping links.

The check is unchanged, so such a seed still fails. It could count the clock and the link as two faults, as the guarantees do, but both are on one node, and the rest could serve.

**Test.** `PausedPrimaryScriptsTest.aPrimaryWithAWrongClockAndACutLinkLetsADeadlineBeDecided`, expected to fail.
