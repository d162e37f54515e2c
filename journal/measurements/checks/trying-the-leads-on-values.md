# Trying the leads on values and routes

Status: latest.

Models that tested from outside had left these untried, or seen them once. Each was run once on one real node, with a jar and a TypeScript worker, unless a test is named.

| Lead | Result |
|---|---|
| A worker's 100,000 emoji get 413, and its 9 MiB get 429 | Both repeated, and [are fixed](../../bugs/applications/workers-sizes-are-misjudged.md) |
| `["007"]` is rewritten as `[7]` | `put` throws |
| A `Set` in an input loses its order | It keeps it |
| An event's time is cut to a date, its missing field is null, or text follows its JSON | Refused, in `NothingIsDroppedTest` |
| A route with `field` and no `is` ignores an object | It takes the event |
| `is = "a, b"`, `"charge.*"`; `field = "{type}"`, `"$.type"`, `""`; `secret = "$NAME"` | Each is refused, by its setting's name |
| `Page<Money>` reads back with maps | It does, as the manual says |
| A `byte[]` reply that is not JSON commits | It does, and the 200's body is not JSON. The manual forbids such a reply. |
| A newer constructor rounds a stored 1.005 | It is put back as 1.01. That is the application's own code. |
| A record of 127 `long` fields | `put` fails, with 500 |
| The lifetime `"1.5s"` in TypeScript | 500, and the log names the form. A stricter type would refuse `` `${n}s` `` too. |
| `body: null` in a TypeScript call | An empty body is sent. A message's `input: null` gets 500. |
| `tx.eventId` is encoded | It is: `a/b c` at the webhook `h` gives `h:a%2Fb+c` |

One more showed in `GeneratedClassesTest`: a class that carries −0.0 as an undeclared field writes it back as 0.0.

## The generated classes

That test sends 60 random classes as records, timers, messages and replies. It also has an older jar, a newer one and a class with no fields rewrite each other's records. The seeds 1 to 3 pass.
It failed without each of six mends: the note of a rename, passing that note on, the canonical constructor, the writer of replies, the writer of inputs, and ignoring a getter's field. It generates no beans, and sends no client's input or event.
