# Faults at the edge of HTTP

Status: in force.

A model found these by testing from outside. None lost a command or repeated an action; each left effects unknown or waiting.

| How it showed | Cause | Fix |
|---|---|---|
| A 204 with a body made the *next* call unknown, 5 times of 5 | The connection was reused while the decoder held those bytes | Such a connection is closed. Netty's client codec hides its decoder, so the client has its own subclass. |
| A 401 that came before a 200 KB body was read made 8 of 8 effects unknown | A failed write closed the connection with the reply unread. Netty does that by itself too. | Only reading or the timeout ends a request, and Netty's `AUTO_CLOSE` is off |
| A control character in a cookie hid every verdict over HTTP/1.1 | Netty's strict check of values | Replies are refused only for CR, LF and NUL |
| Nothing reached `https://payments` behind a server that chooses by name | The JDK sends no SNI for a name with no dot | The client names every host that is not an address |
| A firewall answered 403 to every call | No `User-Agent` | `Semel`, unless the destination sets one |
| A node whose TLS handshakes all failed kept its groups, and 10 of 30 effects waited | The probe only opened a TCP connection | It also waits for a handshake, through a client with the destination's settings |
| While names did not resolve, a killed primary got no successor. A node at a new address was missed for 9 to 20 s. | The JDK keeps a name for 30 s, and then forgets it | Three JVM options: refresh after 1 s, and keep the last answer for a day. A cache of our own would have been needed in three places. |
| `init` failed for `semel1.test.` | The certificate kept the last dot | It drops it |
| Read in the code only: a caching proxy could serve stale reads | No `Cache-Control` | Answers say `no-store`. Over HTTP/1.1, which such proxies speak to their origins, they have a `Date` too. Over HTTP/2 that would add 31 bytes to every answer. |
| A client that closed its sending half after its request got no answer | Netty closes a channel at the end of its input | An HTTP/1.1 connection stays open for its answers. A client that has gone looks the same, so that lasts at most 5 s. |
| `-XX:+UseG1GC` in `SEMEL_JAVA_OPTS` stopped the JVM, and `MaxRAMPercentage` stayed capped at 4 GB | The JVM refuses two collectors, and the cap is an option of its own | The launcher leaves out what the user's option replaces |
| `-Xms256m` in `JAVA_TOOL_OPTIONS` silently selected G1 | It clashed with the small heap of the test for Shenandoah | That test runs without the user's options |
| The nodes' certificates, which are made together, could expire with no alert | Only `semel status` warned | A metric and an alert |

Over HTTP/2 each new header costs one byte a message, since it is in the connection's table. Stray bytes that arrive only after the next request has left still spoil that call.
