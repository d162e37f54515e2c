# Checking 2.0.0 from outside

Status: latest.

A model that wrote none of the product listed 181 promises from the brief and the manual, extended [the record checker](../../../testing/checker/README.md), and recorded clients and services under faults. The checker judges 59 of them, and 41 more in part. The machine's load was mostly between 50 and 150 on 32 cores, so only counts were judged. The same model wrote the fixes of the two bugs that it found.

| Find | Now |
|---|---|
| [A workflow captured twice after an incomplete restore](../../bugs/restore/workflow-captures-twice.md), and two events shared a key | Fixed in 09eb0dcc3 |
| [In a rare JVM, every handler that used a record failed](../../bugs/values/overload-chosen-by-chance.md) | Fixed in 09eb0dcc3 |
| A group waited for 29 s with three members up | By design, and now in P1's limits. One member was down, one had restarted a second before, and the primary fell silent. This was read from the logs and the code, and no status confirmed it. |

Each row below is `testing/checker/run.py` with these options. FIXED stands for `all,-members,-churn,-heal,-restore`, and DIR is b3d71c79. *Commands* are new ones that were acknowledged while faults ran, and *actions* are the services'. Most runs also had a class archive, for quicker starts.

## On the final code

| Commit | Options | Commands | Actions | Faults | Restores | Verdict |
|---|---|---|---|---|---|---|
| 6464ada90 | `--seed 101 --seconds 150 --faults all --groups 8 --tls 0` | 11,161 | 15,309 | 87 |  | Pass |
| 6464ada90 | `--seed 103 --seconds 150 --standby --faults restore,pause,isolate,kill,services,slow --restores latest --groups 8 --tls 0` | 1,758 | 3,811 | 43 | 2 | Pass |
| 6464ada90 | `--seed 104 --seconds 150 --market 15 --faults all --restores latest --groups 8 --tls 1` | 1,384 orders | 11,637 | 58 |  | Pass |
| 6464ada90 | `--seed 105 --seconds 120 --old DIR --faults FIXED --groups 8 --tls 0` | 7,669 | 9,997 | 65 |  | Pass |
| 6464ada90 | `--seed 1 --seconds 120 --market 15 --size 1 --faults restore --restores lossy --groups 4 --tls 0` | 1,851 orders | 14,671 | 0 | 7 | Pass |
| 6464ada90 | `--seed 106 --seconds 120 --market 12 --worker --size 3 --grow --faults FIXED,-deploy --groups 8 --tls 0` | 1,085 orders | 9,630 | 36 |  | Pass |

## Before that

| Commit | Options | Commands | Actions | Faults | Restores | Verdict |
|---|---|---|---|---|---|---|
| c083cef6f | `--seed 1 --seconds 45 --faults backlog,archive --backup 1` | 6,682 | 6,809 | 4 |  | Pass |
| 09eb0dcc3 | `--seed 1 --seconds 20 --faults none --lose --groups 4 --tls 0` | 1,585 | 2,772 | 0 |  | **Fail**, as it must |
| c083cef6f | `--seed 1 --seconds 150 --market 20 --restores latest --faults all` | 2,186 orders | 16,499 | 63 |  | Pass |
| c083cef6f | `--seed 3 --seconds 150 --market 20 --restores latest --faults all` | 2,074 orders | 16,061 | 37 | 3 | Pass |
| 09eb0dcc3 | `--seed 4 --seconds 170 --market 20 --restores latest --faults all --tls 1 --groups 8` | 1,477 orders | 12,281 | 55 |  | Pass |
| 09eb0dcc3 | `--seed 6 --seconds 170 --market 20 --faults killall,powerall,killthree,split,tangle,pauseall,slowall,roll,bare,behind,clock,heal --groups 8 --tls 0` | 2,340 orders | 17,624 | 11 |  | Pass |
| 09eb0dcc3 | `--seed 9 --seconds 200 --market 20 --faults killall,powerall,killthree,split,pauseall,wipe,clock --groups 8 --tls 0 --backup 1` | 917 orders | 8,022 | 17 |  | Too thin |
| 4dde684eb | `--seed 9 --seconds 300 --market 20 --faults killall,powerall,killthree,split,pauseall,wipe,link,oneway,stutter,clock --groups 8 --tls 0 --backup 1` | 5,588 orders | 37,088 | 70 |  | Pass |
| 09eb0dcc3 | `--seed 5 --seconds 150 --market 12 --worker --faults all,-deploy --groups 8 --tls 0` | 1,424 orders | 11,769 | 73 |  | Pass |
| c083cef6f | `--seed 1 --seconds 120 --market 15 --size 1 --faults restore --restores lossy --groups 4 --tls 0` | 1,734 orders | 13,083 | 0 | 5 | **Fail**, by the first bug |
| 09eb0dcc3 | `--seed 1 --seconds 120 --market 15 --size 1 --faults restore --restores lossy --groups 4 --tls 0` | 1,727 orders | 13,228 | 0 | 5 | Pass |
| c083cef6f | `--seed 2 --seconds 120 --market 15 --size 1 --faults restore --restores at,back --groups 4 --tls 0` | 516 orders | 11,113 | 0 | 7 | **Fail**, see 1 |
| 09eb0dcc3 | `--seed 2 --seconds 120 --market 15 --size 1 --faults restore --restores at,back --groups 4 --tls 0` | 956 orders | 13,256 | 0 | 5 | Pass |
| 09eb0dcc3 | `--seed 4 --seconds 180 --market 15 --faults restore,kill,isolate,pause --restores at,lossy,incomplete,latest --standby --groups 4 --tls 0` | 2,214 orders | 17,406 | 38 | 3 | Pass |
| 09eb0dcc3 | `--seed 1 --seconds 120 --market 12 --worker --size 1 --faults restore --restores lossy,lossy,at --groups 4 --tls 0` | 741 orders | 6,544 | 9 | 2 | Pass |
| 4dde684eb | `--seed 1 --seconds 120 --market 15 --worker --size 1 --faults restore --restores lossy --groups 4 --tls 0` | 1,818 orders | 14,595 | 15 | 7 | Pass |
| 4dde684eb | `--seed 7 --seconds 150 --market 15 --size 1 --faults restore --restores at,back,lossy,incomplete --groups 4 --tls 0` | 1,301 orders | 17,643 | 0 | 6 | **Fail**, see 2 |
| 4dde684eb | `--seed 7 --seconds 150 --market 15 --size 1 --faults restore --restores at,back,lossy,incomplete --groups 4 --tls 0` | 871 orders | 13,597 | 0 | 7 | Pass |
| 4dde684eb | `--seed 10 --seconds 150 --market 15 --size 1 --faults restore,timers,archive --restores at,back --groups 4 --tls 0` | 1,036 orders | 15,143 | 10 | 6 | **Fail**, see 2 |
| 4dde684eb | `--seed 10 --seconds 150 --market 15 --size 1 --faults restore,timers,archive --restores at,back --groups 4 --tls 0` | 748 orders | 17,836 | 10 | 6 | Pass |
| 4dde684eb | `--seed 2 --seconds 150 --faults restore,services,backlog --size 1 --restores back --groups 4 --tls 0` | 4,993 | 5,946 | 24 | 7 | Pass |
| c083cef6f | `--seed 11 --seconds 150 --standby --faults restore,kill,services --restores latest` | 149 | 3,641 | 42 | 2 | Pass |
| c083cef6f | `--seed 12 --seconds 180 --standby --faults restore,pause,services,isolate --restores latest --groups 8 --tls 0` | 3,717 | 5,147 | 66 | 3 | Pass |
| 50109aac5 | `--seed 13 --seconds 200 --standby --faults restore,pause,power,services,deploy,archive --restores latest,latest,lossy,at --groups 8 --tls 1` | 1,647 | 3,358 | 76 | 1 | Pass |
| c083cef6f | `--seed 5 --seconds 150 --old DIR --faults FIXED --groups 8 --tls 0` | 6,731 | 12,037 | 61 |  | **Fail**, by the second bug, in the old build |
| 09eb0dcc3 | `--seed 5 --seconds 150 --old DIR --faults FIXED --groups 8 --tls 0` | 4,360 | 7,486 | 51 |  | Pass |
| 50109aac5 | `--seed 17 --seconds 150 --old DIR --faults kill,term,pause,isolate,services,backlog,archive,slow --backup 1 --groups 16 --tls 1` | 3,724 | 18,412 | 69 |  | Pass |
| c083cef6f | `--seed 21 --seconds 120 --faults slow,slowall,freeze,services --groups 16 --tls 0` | 17,004 | 17,393 | 35 |  | Pass |
| c083cef6f | `--seed 22 --seconds 150 --faults behind,wipe --groups 64 --pad 40000 --large 20000 --heap 384m --tls 0` | 11,648 | 20,092 | 2 |  | Pass |
| 50109aac5 | `--seed 23 --seconds 150 --faults behind,wipe,services --groups 64 --pad 40000 --large 20000 --heap 384m --tls 0` | 18,226 | 22,230 | 28 |  | Pass |
| c083cef6f | `--seed 31 --seconds 150 --size 3 --grow --faults FIXED --groups 8 --tls 0` | 12,588 | 16,831 | 70 |  | Pass |
| 50109aac5 | `--seed 32 --seconds 150 --size 3 --grow --market 15 --faults kill,pause,isolate,wipe,split,killall --groups 16 --tls 0` | 813 orders | 7,354 | 18 |  | Too thin |
| c083cef6f | `--seed 6 --seconds 120 --worker --faults all,-deploy --groups 8 --tls 0 --once 0.9` | 7,042 | 9,111 | 65 |  | Pass |
| 09eb0dcc3 | `--seed 8 --seconds 150 --zones --faults churn,kill,wipe --groups 8 --tls 0` | 15,267 | 18,942 | 19 |  | Pass |
| 4dde684eb | `--seed 15 --seconds 90 --faults backlog,kill,services --cps 20 --rate 25 --flows 40 --groups 8 --tls 0` | 2,393 | 3,304 | 36 |  | Pass |
| 4dde684eb | `--seed 14 --seconds 150 --faults all --haste 3 --forget 4 --groups 8 --tls 0` | 7,700 | 8,953 | 129 |  | Pass |
| 50109aac5 | `--seed 16 --seconds 180 --faults all --groups 16 --tls 1` | 15,077 | 21,155 | 80 |  | **Fail**, see 3 |
| 50109aac5 | `--seed 19 --seconds 180 --faults all --groups 8 --tls 0 --once 0.7` | 1,730 | 2,575 | 70 | 4 | Pass |
| 2415d44a7 | `--seed 16 --seconds 180 --faults all --groups 16 --tls 1` | 18,690 | 20,644 | 89 |  | Pass |
| 2415d44a7 | `--seed 33 --seconds 180 --size 3 --grow --market 15 --faults FIXED --groups 8 --tls 0` | 2,292 orders | 16,864 | 68 |  | Pass |
| 2415d44a7 | `--seed 11 --seconds 150 --market 15 --size 1 --faults restore,timers --restores lossy,incomplete,at --groups 4 --tls 0` | 1,527 orders | 14,692 | 3 | 8 | Pass |
| 2415d44a7 | `--seed 3 --seconds 150 --faults restore,services,backlog --size 1 --restores lossy,incomplete,at,back --groups 4 --tls 0` | 4,589 | 4,007 | 28 | 7 | Pass |

The two thin records broke no rule. Their clusters were down for most of the time, so too few lists were read under load.

A script on five nodes also took 400 orders through a declined capture and a declined payout. `semel send market retry` ran on each list while two nodes were killed, and then again with the same ID. Each order had one further capture and one further payout.

## Where the checker was wrong

These three corrections have had no second reader.

1. **Two commands, one event.** A dropped history had published `cancelling` after a decline. In the restored one a new `cancel` came first, and published it again. The restore had listed the first, as the manual says. The rule now allows that for the two events of a cancellation, and only if no earlier cluster got that command.
2. **A dropped refusal.** An internal command's 404 is a stored answer, so after `--at` its repeat got 409, which looked like a breach of rights. The rule now reads the detail, and a later record has such a reply with the restore's words.
3. **A late note.** Calls seemed to arrive 5 s after a pause of their destination. The service had been frozen since before the pause, and its record is empty until those calls. The note of its waking had waited 3 s for a lock. With the true time the record passes, and the note no longer waits.

A guess that providers see an order's calls in the last history's order was wrong too. A dropped history may have voided a payment before the restored one books the courier.

## That it can fail

`--lose` broke over 30 rules. `--forge` planted 101 errors in one record, 16 in two more, and 3 of growth and laggards, and all were caught. Of the marketplace's 23, a swap of two events was missed after a restore to an earlier time, where only histories gave the order. Providers' own order now counts wherever one history made all of an order's calls, and the swap is caught. The errors of E26 and BR7/P14 had no place in these records.

## Silences

Groups were silent for over 3 s in many runs, with cores that were at most a tenth idle. Three long silences were traced, apart from the 29 s above. One of 28 s was the whole machine's, since the clocks of three runs show the same gap. One of 95 s fits `restart-wait`: all three running members had restarted. And when 64 groups needed a returning node for their majorities, with 63 snapshots, all answered within 9 s of its start. The others were not traced.

## Not covered

All that the checker's own list names, and any time limit. Also presets, a bucket, an upgrade with flows or `once` names, a disk that is slow to read, and snapshots of over a few MB.
