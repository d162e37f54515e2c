# Late calls and long replies, at the socket

Status: in force.

## The problem

The engine gives each third-party call a deadline, but a call could still leave late from four
places: the client's queue, HTTP/2's 2 ms linger, Netty's buffer and the kernel's. A primary that was
frozen with calls queued sent them on waking, after their keys had been forgotten. Separately, a
reply over the client's limit failed its call every time, so its effect never closed.

## Late calls

| Place | Options | Chosen |
|---|---|---|
| Queue | Check in the engine, or in the connection. | In the connection, since only it knows when the write happens. |
| Linger | Check when the shared buffer is flushed, or do not linger. | Do not linger. Header compression has state, so a request cannot be taken out of the buffer. Fenced calls have no deadline and still linger. |
| The rest of a long body | Trust the timeout, or read the clocks again. | Read them again. A waking loop serves its sockets before its timers, so the timeout comes too late. |
| Kernel | Close, or reset. | Reset, with `TCP_USER_TIMEOUT` for a process that is paused or dead. A closed socket goes on sending. |
| An HTTP/2 timeout | Reset the stream, reset the connection, or ping first. | Ping first. A stream's reset travels behind its request, and a connection's reset leaves every other call in doubt. |

A pause between the last clock reading and the write cannot be closed from the sender's side. The
manual lists it.

## Long replies

A higher limit only moves the fault, and a group can await sixteen pages of `taken` at once. So the
limit went down from 16 MiB to 2 MiB, and a page that is cut counts as a shorter page. The first idea
was to report an outcome that is longer than a whole page as "in progress". That was wrong: the
take-over asks about such an effect for ever. The start of its text is decoded instead.

## What a key's address holds

The first form was the whole URL. A webhook's path is often its secret, and the address is written
to the log, so all but the origin is now hashed. Plain headers count, because `stripe-account`
chooses whose keys are meant. That makes a harmless change of header turn effects in doubt into
unknown ones, which costs less than a second charge.

The cost of the two new headers on a fenced call was not measured.
