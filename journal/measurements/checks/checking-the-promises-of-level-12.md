# Checking the promises of level 12 from outside

Status: latest.

A model that wrote none of the product listed what the manual newly promises, mended [the record checker](../../../testing/checker/README.md), and recorded clients and services under faults. No run within the promises showed a loss, a double action or a wrong answer. The machine's load was between 30 and 240 on 32 cores, so only counts were judged.

## What is newly promised since b3d71c79

| Promise | In these runs |
|---|---|
| P16: a key emits a `once` name once, unless its call is withdrawn, across purges. A second emission gets 409 and changes nothing. `hasEmitted` is true, in workers too. | Judged |
| After a restore to an earlier time, a dropped name is sent again only at an operator's word, and never to a keyed provider | Judged; the second half only by the rules on outcomes and keys |
| Settings are logged with their jars, through restarts, empty disks, rollbacks and restores | Judged, as RV15 |
| Beside another history, a restore believes only successes | By the rules on outcomes and findings |
| The end of a view stops its calls that have not begun. A deadline is checked against a majority's fresh answers, and a bare majority's disputes wait. | By the rules on repeats and late calls |
| The upgrade from level 11 rolls, and a node can go back until a group's last is upgraded | Judged |
| An archive holds one log of each group, and a forked group refuses its clients | Seen once, in run 7 |
| A refusal that is held after a full restart becomes the outcome at the release | Only as a true outcome; the hold is not judged |
| Listings may lag. A node whose jars are refused starts, and takes a deployment. Secrets stay out of the log. | No |
| A preset's reply is final only if it is listed for its operation. OAuth honours `Retry-After`. | No |
| A value arrives as it was written, or is refused. No getter is stored, and no field is dropped by accident. | No |
| `resolve` invents no body. A kept refusal has its body and answer until a purge. | No; the operator always gives a body |
| TLS files are read again. A client starts only with most of its URLs' cluster. No node drops an event for which another has a route. | No |
| `check-upgrade` names what to mend. An open call with a chosen key becomes unknown, and cannot be repeated. | No |

The promises on chosen keys and equal calls are gone, as is the one that upgrades roll from level 6.

## Runs

Each is `testing/checker/run.py` with these options. *Commands* are new ones that were acknowledged while faults ran. *Actions* are the services'. *Races* are runs that found a `once` name taken.

| | Commit | Options | Commands | Actions | Races | Verdict |
|---|---|---|---|---|---|---|
| 1 | 5e553a1d | `--seed 1 --seconds 45 --faults backlog,archive --backup 1 --groups 4 --tls 0 --size 3` | 6,665 | 7,256 | 409 | Pass |
| 2 | 5e553a1d | `--seed 2 --seconds 150 --faults restore,services,backlog,deploy --size 1 --restores latest,at,back,back,incomplete --groups 4 --tls 0` | 2,500 | 4,027 | 730 | Pass, with 6 restores |
| 3 | 5e553a1d | `--seed 1 --seconds 120 --faults all` | | | | Never began: the checkout was updated under it, and the nodes' rebuild failed |
| 4 | d4996ace | The same | 14,132 | 14,583 | 907 | **Fail**, on B3 alone. `nft` was not installed, so the "isolated" node was not, and both threads of node faults died. |
| 5 | d4996ace | `--seed 5 --seconds 120 --old DIR --faults all,-members,-churn,-heal,-restore`, from b3d71c79 | 7,928 | 9,558 | | Pass |
| 6 | d4996ace | As 3, with `nft` | 14,813 | 14,924 | 986 | Pass, with 32 faults of nodes and 18 requests to change members |
| 7 | d4996ace | `--seed 1 --seconds 20 --faults none --lose --size 5 --groups 4` | | | | Stopped. The seed chose an archive, so the groups forked: 38,519 later requests got 503, and none an answer. `--lose` now keeps no archive. |
| 8 | d4996ace | `--seed 3 --seconds 150 --faults all --once 0.6 --tls 0` | 3,205 | 4,513 | 2,254 | Pass, with 3 restores of five nodes |
| 9 | d4996ace | `--seed 6 --seconds 90 --worker --faults all,-deploy --once 0.9 --tls 0` | 5,612 | 7,880 | 1,696 | Pass |
| 10 | 83c5d45c | As 7 | | | | **Fail, as it must**: 146 answered runs were lost, and three rules of P16 broke too |
| 11 | 83c5d45c | `--seed 4 --seconds 150 --faults all` | 13,127 | 13,906 | 862 | Pass, but with only 4 faults of nodes: a rolling restart waited for a node that was being replaced. That wait is mended. |
| 12 | 83c5d45c | `--seed 7 --seconds 110 --faults killall,powerall,killthree,split,tangle,pauseall,roll,bare,clock,services,backlog,deploy --backup 1 --tls 1 --groups 4` | 2,204 | 14,561 | 915 | Pass, with 4 restarts of all nodes and 4 of three |
| 13 | 7289f158 | As 11 | 12,752 | 13,617 | 825 | Pass, with 31 faults of nodes and 4 changes of members. It had no rolling restart, so the mended wait is untried. |

In run 9, a group was silent for 30 s, with two members down and a third just restarted. That fits P1's limit on three that fall silent together, but no log line confirmed it. Other silences, of up to 16 s in runs 5, 6 and 12, came on busy cores and were not traced.

## What was mended in the checker

| Before | Now | Shown by |
|---|---|---|
| An empty record passed, and so did a run whose fault threads had died | A thin record gets no verdict, and exits with 2 | 10 planted errors |
| `--lose` waited a fixed 12 s | It waits for 100 acknowledged commands | Run 10 |
| `--forge` could end in `StopIteration` | An error that has no place in the record is skipped | An empty record |
| One fault switched the rules on late calls off for the rest of a run, except at the at-most-once service | Only a change of the group's view, or a broken way to that service before the call lapsed, excuses a call | 2 planted errors, which the old condition misses. In run 5 it judges 566 lapses, against 188. |
| No two `once` names were equal, and restores had none | Three requests race for a name, and all steps share names for up to 30 s | 5 planted errors |
| Deployments had no settings | Each jar has its own | 1 planted error |

Every other planted error was caught in the records of runs 1 and 2, except that those of E26 and ED29 had no place there. One was missed at first, since it could give a key's only write a version that no other had; it now picks a later write.

**Removing chosen keys weakened no other rule.** Each deleted rule applied only to calls with such keys, and the others only lost their excuses for them. Only the load became narrower: an upgrade has no chosen key in flight.

**`WebhookRollTest` became a little weaker** in d4996ace. A delivery that got 503 may have committed, so `repeated` is a right answer. But all its deliveries have one ID, so it would now pass if an ignored one had used that up. Since 7289f158 it also checks that the event ran.

## Not covered

All that the first table marks so, and the checker's own list. Also `--zones`, `--cps`, `--forget` and lossy restores; the expiry of a `once` name; names in an upgrade or in the built-in outbox; and any time limit. Restores, the upgrade and the worker were not run again after d4996ace. The changes to the checker have had no second reader.
