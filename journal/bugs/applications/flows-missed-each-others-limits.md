# Timers, messages and the test kit missed each other's limits

Status: fixed.

**Found by.** A model, which gave the same odd decisions to a client's command, a timer's and a message's, and then read the code. Fixed.

| How it showed | Fix | Test |
|---|---|---|
| Timers' commands sent messages past every quota. A group may hold ten million timers, and each message takes 64 bytes of heap. Neither they nor messages' commands were held to the bound on waiting cancellations. | All three kinds of command ask `DecisionWriter.whyFull`. A timer or a message is stuck until there is room. | `MessagesTest`, for messages |
| A target sent the whole text of an exception at each retry, although the sender keeps 500 characters | The target cuts it | `MessagesTest` |
| A message's command could have a name of 3 MB. With eight long names, `semel messages list` printed 23 million characters. | At most 1,024 characters | `ChainsTest` |
| The outbox took a nested timer for the year 10000, and the timer or message around it was stuck for ever | The client gets 400 | `OutboxApplicationTest` |
| `Sandbox` had no limit of 32 messages in a line, so a test passed where a node answers 508, and a loop hung it | It counts them | `ChainsTest` |
| In `Sandbox` a timer kept all records of a chain with over 1 KiB of names, which a node lets expire | It uses `KeptNames` | `ChainsTest` |

Outcome handlers are still held to no quota, and a timer's command is not held to `timer-quota`. At that quota, timers that each schedule a successor would otherwise all wait for each other.
