# Restores and upgrades under load

Status: latest.

## The release that failed

`RestoreCommandTest` failed again on a loaded machine, this time with its message: one group's primary did not answer the forwarded release in time. The command already waited for silent receivers, but gave each group one chance.
Nodes that have only just started are when that is likeliest. It now asks again in the groups that failed, for the same 40 s. `aReleaseWaitsForGroupsThatHaveNoPrimary` failed without that. Other operators' commands are still sent once.
