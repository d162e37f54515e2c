# A release is checked for the whole cluster

Status: in force.

**Problem.** An archive can lose its end unnoticed. The only witness is then a fenced receiver, which has taken effects that the restored log lacks. It tells only the groups
whose effects it took, but every group may have lost calls, to third parties too. Only `semel destinations release` gathered those answers. The documented routes of a group
lifted its holds at once, so a script that used them could charge a card twice. They also skipped the question of `--addresses-checked`.

| Option | Verdict |
|---|---|
| Delete the groups' routes | Breaks scripts that release after a restart, which never had the fault |
| Each primary asks all others before it logs a release | Groups times nodes requests, and a new message between nodes that an upgrade would have to gate |
| The node that takes the request surveys the cluster, and then asks the primaries | Chosen. No stored or sent format changes, and a primary of the earlier release takes the second step as it is. |

`POST /v1/release` does that, and the command calls it. The groups' routes run the same check. Requests that arrive together share one survey, which always begins after they came.
The step from that node to a primary carries a header, so that the primary's node does not survey again.

**A second hole showed on the way.** The command's check looked for reports that objected. While no group had a primary, as just after a restored cluster starts, there were no reports, so
it passed, and the releases then waited 0.7 s for primaries. A release now goes only to groups whose primary the survey saw.

`RestoreCommandTest` covers a receiver that is ahead, one that is silent, and unchecked addresses, each over HTTP. Before the fix those requests got 200.
