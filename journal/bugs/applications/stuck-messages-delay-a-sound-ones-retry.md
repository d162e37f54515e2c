# Stuck messages delay a sound one's retry

Status: open.

**Found by** an outside check by a model.

**Recipe.** Start three nodes and two workers. Send 5,000 messages to a command of the first that throws, and wait 8 s. Kill the second worker, send it one message, and start it again 2 s later. As a control, let the command succeed.

**How it showed.** That message ran 87 and 90 s after its worker was back, though a message in trouble should hold up no other.

**Cause.** One failure makes a message stuck, and `RetrySweeps` goes through all of a target group's stuck messages in order. It reads 256, and rests for 5 s if they fail. So each 1,000 add about 20 s.

**Proposed fix.** Retry a message that has failed only a few times apart from the others. It has not been tried.

**Test.** `ApplicationsApartTest.evenIfManyOthersAreStuck` is expected to fail, and its control passes.
