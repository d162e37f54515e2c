# Trying rights, lists and the libraries for flows from outside

Status: latest.

A model that wrote none of them tested [rights](../../decisions/cluster/rights-and-audit.md), [histories and lists](../../decisions/applications/histories-and-lists.md) and [the libraries](../../decisions/applications/libraries-for-flows.md) on three real nodes with a mock provider. It reproduced the finds at 8989ebfa4, and ran the rest on its own fixes, which nobody else has checked.

## What broke

| Find | Kind | State |
|---|---|---|
| [A waiting call acts twice after a restore](../../bugs/restore/waiting-call-acts-twice-after-a-restore.md) | Double action, with default settings | Fixed |
| [A refused message leaves a list wrong](../../bugs/applications/refused-message-leaves-a-list-wrong.md) | Wrong answer | Fixed |
| [A changed schedule applies to the past](../../bugs/applications/changed-schedule-applies-to-the-past.md) | Extra or missing runs | Fixed |
| The marketplace named its events by a counter, which a restore sets back | Bad example | Fixed |

## What held

| Tried, with a jar | Result |
|---|---|
| Each route of `openapi.yaml` that needs a token, at each node, with no token, the five built-in ones and nine named ones: 2,364 requests | 401 or 403 wherever the right was missing, and neither for an allowed read. Allowed changes were not sent. |
| The libraries' commands and outcome handlers, and an internal command, from a client and an operator | 404; and 403 with `semel-event` but no node token |
| The outbox's messages as a way to another application | 400 |
| An audit line, line breaks and escapes in keys, names, inputs and schedules | No forged line in any log |
| 30 keys that were purged right after two changes of state, half of them twice | No entry in a list, and no record in an export |
| Undoing a saga whose step was refused, withdrawn, open, or unknown and then resolved as a success; a refused undo | The right undos, in order. It waited for the unknown step, and refused new steps meanwhile. |
| A signal given twice around its timeout, on 40 keys | 11 took the value and 29 timed out, and none did both |
| Ten bad schedules, and bad parameters for lists and histories | 400 with the cause, or an empty page |

The mock of `MarketplaceTest` marks only true replays, as the manual requires of a provider, and the test's checks are no weaker for it. `.ci/run` and `bin/test --all` install the browser, its driver and the npm packages; that was read, and not run.

## Not tried

An incomplete archive or `stable-names` with waiting effects on real nodes, where only one test of the engine ran. Disks put back from snapshots. A waiting message through a restore. Schedules across daylight time or an outage on real nodes, where only the test kit's cases ran. The rights and the saga's cases with a worker. The page in a browser.
