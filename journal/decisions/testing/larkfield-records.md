# How Larkfield keeps an order

Status: in force.

Every byte that a handler writes crosses the network four times, and every row is looked up on the
primary and stored five times. An order changes state four times after it is placed.

| Option | Rewritten at each outcome | |
|---|---|---|
| One record with the order and its state | the whole order, 400 bytes at the median | not built |
| The submitted bytes once, and progress apart | 2 bytes and a key | chosen |

An order with no progress record has just been placed, which saves a fifth write. Notifications
have no outcome handler. The courier and the store do, although nothing follows from their success:
effects are unordered, so a booking can be cancelled only after it is known to have been made.

Progress is written after its order with the same lifetime, so it outlives it. An order ID used again
in that gap would inherit the old progress, so `place` refuses an ID that has either record.

## Cost

The first version bound everything with Jackson, and parsed the order again when both approvals were
in. In a profile, binding the input was 32% of the handlers' time, that second parse 23%, and
writing JSON 26%. The guess that a parse or two would not matter was wrong: the handlers took a
tenth of an order's budget.

A 426-byte order with six calls, handlers and JSON only. Three one-second samples each, run side by
side on a busy shared machine:

| Option | µs of CPU an order | Bytes added to the order's row |
|---|---|---|
| Bind everything, and parse again | 8.7 to 14.0 | 0 |
| Store the calls' common body with the order | not built | about 180 |
| A header with the total, the channels and the address's place; bodies joined from text | 5.1 to 6.7 | 18 |

The last was chosen. The input is still bound in full, since it must be checked. The bodies (1,375
bytes in all) begin with the same four fields, for compression to find.
