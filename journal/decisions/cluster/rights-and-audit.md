# Named tokens, and one audit line where a request arrives

Status: in force.

## The problem

A trial of a marketplace as a new user found that looking up an order took the token that deploys code, that the client token ran the commands meant for timers and messages (it created stock, and made a stopped subscription charge), and that the log said only "an operator".

## Rights

Each route declares what it does, and each token has a set of those. A right limited to one application applies only where the route has `{app}` in its path, or declares that it filters by the parameter `app`. Reading that parameter on every route would have let `show market` read the bars, or any effect by its ID, by adding `?app=market`.

| Option | Verdict |
|---|---|
| `token = "${file:…}"` in each table | Rejected. `NAME.token` beside the others gets replacement, withdrawal and `semel certs` from code that exists. |
| Rights in the replicated log | Rejected. A cluster with no majority must still let its operators in. |
| Rights read at the start only | Rejected. Hiring someone would need a rolling restart. Nodes follow the file, and take a text once it has stood for two readings, since half a file can be valid. |
| Checking handlers' names against the jars | Rejected. A right has to exist before its deployment, and a node never learns a worker's handlers. The 403 names the right that was missing. |

A client's token used to cost a substring, two arrays and a comparison for each request. It is now found in the header itself, by a hash with a secret seed and one comparison in constant time, with no allocation. An unlimited right is one bit.

An internal command is a default method over `Transaction.cause()`, so every wrapper of a registry gets it, and the engine has no new case. The price is that a client's attempt is remembered as any refusal is.

A worker's list of destinations alone would have been no wall: it could send `transact` to the built-in outbox, which calls anything. So the list also limits its messages.

## Which node logs

| Option | Lines for one `key show` through a backup | Verdict |
|---|---|---|
| Every node that sees the request | Up to 9 | Noise |
| Only the node that serves it | Up to 8, and none if the primary dies in a change | Rejected |
| The first node, with `Semel-Direct` meaning "forwarded" | 1 | Rejected: any client may send that header |
| The first node, which vouches with the node token | 1 | Chosen |

The node token derives from the operator's, so both can keep a line out. Closing that needs a secret which nodes have and operators lack, and whoever may deploy a jar can read any such secret.

## One jar of several

`--only` first matched jars by file name. Versions are in those names, and two teams may both build `app.jar`, so it matches by the `Application` classes that a jar lists.

## As built in 2.0.0

A node that forwards a request sends the caller's token, and the primary checks it again.

| Request | Its lines |
|---|---|
| One that fails | `applied` is `no` or `maybe`. |
| A deployment | `what` names the jars. No line has a request's body. |
| A `semel` command that concerns all groups | One for each group |
| An export | One for each group's first page, and one a minute on each node for later pages |
| A command or query | Only by `operator.token`, or by a token with a right beyond `run`, `query` and `monitor` |
| Any, in a cluster without tokens | `who` is `anyone`. Commands and queries have none. |
