# A request pays for what it makes

Status: in force.

The server counted a request's head and body against its connection. Floods showed three things that it did not count: parts for each group (up to 192 copies of a cursor), forwarded heads (90 KB from 30 KB), and audit lines (290 KB from 32 KiB). Each ended a node or a shared connection.

## Parts

| Option | Verdict |
|---|---|
| Pay for every group's part at once | By arithmetic, 1,024 groups at 2 KB and more pass what one connection may hold with a small heap, so a lone listing would always get 429. Only a release does this, whose parts are small. |
| A limit on waiting listings | It counts no bytes, and one caller takes every place. |
| **Read 16 groups at a time, and pay for those and for the answers** | Chosen. `Responder.hold` adds to the connection's existing budget, so its fairness applies. A listing of 64 groups takes four round trips and not one. |

The same call pays for the decoded text of a long target and for a forwarded copy. A direct request with a target of up to 256 characters makes no such call.

The server writes a request off two minutes after its connection has closed. So a listing or a page of the feed that has waited 30 s for its turn gets 429. The queue of the deployment routes, which need `deploy` or a node's token, is [bounded by count](../../bugs/load/deployment-routes-queue-without-limit.md).

## Audit lines

| Option | Verdict |
|---|---|
| Count the log's queue in bytes, and reserve a place on arrival | A handler that loses a request leaks its place. A stop needs an order of its own, and a crash still loses answered lines. |
| **Write the line, then answer** | Chosen. The waiting request is still counted by its connection, and no stop or kill can come between an answer and its line. |

It costs an audited request two changes of thread. While nobody reads the log, audited requests wait, and after 5 s new ones get 429; before, they were served with no line. Clients' commands and the status are not audited, and go on. A token's refusals beyond 100 a second are answered at once and summed up, and a stop can lose the last second's sum.

None of the rejected options was built, and the latencies were not measured.
