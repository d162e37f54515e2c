# A destination says which headers of its answers are kept

Status: in force.

**The problem.** Some providers name what they have made only in `Location`, and an outcome had no headers.

| Option | |
|---|---|
| Keep all | Hundreds of bytes in the log for each answer, with cookies among them, and the quick path for a plain success copies no header |
| Each call names those that it wants | One more field in every form of a call: the log, the workers' protocol, the outbox and waiting effects |
| The destination lists them | Chosen. It is one setting, beside the rules that already read that provider's headers. |

A stored status with 1,024 added says that headers follow the body, in all three stored forms. An answer with none has the same bytes as before, and takes the same path.

A fenced receiver has none. It stores a status and a body for repeats and for restores, so its headers would reach a handler only if no answer was lost.
