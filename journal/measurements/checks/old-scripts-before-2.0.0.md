# The scripts of old bugs, before 2.0.0

Status: latest.

The path of a call, the runner and the archive were rewritten at level 12. So a model ran every outside script that had shown a bug, once, on real processes of 3ce59fdab. Six ran at a time on 10 cores, while other work kept the machine's load average between 60 and 170 on 32 cores.

**One fixed stall had come back. No loss, double action or wrong answer had.**

| | Scripts | Passed | Failed | Could not be set up |
|---|---|---|---|---|
| Fixed before e93facdb | 149 | 147 | 1 | 1 |
| Found in e93facdb or `b3d71c79` | 135 | 121 | 2 | 12 |

## The three that failed

| Script | Verdict |
|---|---|
| `address-that-drops-calls-is-kept` | **A regression,** [now fixed](../../bugs/effects/address-that-closes-during-a-hold-is-kept.md). |
| `many-deadlines-stop-a-group` | 17 s of refusals against a limit of 15 s. `b3d71c79` stalls as long under the same load, and a heap of 4 GB does not. What is left of that bug is now [a known issue](../../bugs/effects/many-deadlines-on-a-small-heap.md). |
| `intermediate-expires-unannounced` | Its certificate is new and lasts five days, and a warning now [waits for the last quarter of a life](../../decisions/network/tls-files-are-read-again.md). The changelog lacked that step, and now has it. With a certificate that is 400 days old, the script passes. |

## The thirteen that use what is gone

Each was ported and run. The changelog has the step for each of the three rules.

| Script | What is gone | The port |
|---|---|---|
| `shared-key-is-retried-past-its-lifetime`, `shared-key-is-sent-to-another-account`, `shared-key-is-withdrawn-though-paid`, `shared-key-shows-as-not-acted` | Chosen keys | With `once`, the second emission gets 409, and the provider acts once. |
| `shared-key-gives-a-false-outcome` | The same | With `once`, neither outcome is false. |
| `repeat-follows-a-resolved-success` | The same | The name is refused before and after `resolve`, and so is `repeat`. |
| `chosen-key-turns-a-clash-into-success` | The same | The clash does not read as a success. |
| `chosen-key-takes-a-dropped-calls-answer` | The same | After a restore to an earlier time, another charge under the dropped name does not read as succeeded. |
| `key-chosen-before-an-upgrade-has-no-claim` | The same | After an upgrade from 2521bc68, the chosen key gets 400. With `once`, the refund is made once. |
| `inputs-lose-fields-in-silence` | Beans as inputs | The jar is refused. With a record in the bean's place, it passes. |
| `accepted-fork-passes-for-complete` | Accepting a fork in place | `attach` refuses the old archive. With a new one and then a restore, the message is sent once. |
| `tutorial-calls-a-refused-refund-refunded` | The old tutorial's class | In the marketplace, a refused void ends as `needs-staff`. |
| `tutorial-forgets-a-delivery-after-a-cancel` | The same | The late event gets 200, and shows in the key's records and history. The port still fails its old check of the state: the order stays `cancelled`, since the courier has confirmed the cancellation. The tutorial no longer promises `delivered late`. |

## A pass that showed nothing

Many scripts accept a refusal as right, so the logs of those that can end early were searched for its reason. `naming-annotation-ignored` passed because its cluster file lacks a `provider`, and its jar was never tried. With one, the command fails and nothing is sent, which is right.

## Eighteen that are usually left out

- **Eleven ran `semel recover`.** They were [ported again](old-cases-with-import.md) to `backup import`, `restore` and `release`, and all pass. The old command's failures cannot be shown with the new one, so these were not seen to fail.
- **Three fail, as their notes say, on a wait that the manual describes.** Those are a reset HTTP/2 stream that is in doubt, a majority of copied folders, and `restart-wait = "forever"`. In `h2-refusal-after-an-answer`, both checks against a double action hold.
- **Two no longer reach their triggers,** and show nothing: `answered-calls-become-unknown` and `compressible-outcomes-fill-the-disk`.
- **Two were not run.** `repeat-gets-404-while-a-jar-rolls` replaces a jar by a restart, which nodes now ignore. `machine-put-back-with-its-memory` needs a newer CRIU than Debian's.

## Again, after later fixes

On 2c6d3515a, the 86 scripts on calls, flows and providers ran again, and 85 passed. In `restores-at-once-fail-on-a-409` all restores succeeded, but no two writes met; its first run had two races. `many-deadlines-stop-a-group` refused for 10 s, which is within its limit and changes no verdict. The other scripts have not run on a later commit than 3ce59fdab.
