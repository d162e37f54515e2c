# Refuse a value that needs a guess

Status: in force.

[A closed set of types](closed-set-of-types.md) ended the bugs of `put`, but every other path still had to work with any class. Each case that could not be decided got a judge: which of a bean's fields an input must give, whether a time would be read as text, which of two names is the newer, what a number counts. The judges bred 53 bug pages in one round. Nine wrong answers were still open, and most of their pages listed two or three failed repairs. In each, two programs with the same bytes need different answers, so no judge can be right.

| Case | Was | Is | Deleted |
|---|---|---|---|
| A bean as an input | Checked after binding | The jar is refused, with every fault at once | `MissingObjects`, 107 lines |
| An input that `put` would refuse | Written by Jackson, read back and compared | The sender fails | `SameValue`, 131 |
| A time's region | Dropped where it seemed to become text | It goes only to its own class | `ForeignInput`, 127 |
| Two names of a field | The first held, so their order had to be kept | Every class notes its renames; two values fail the read | `CarriedOrder` and its reader, about 110 |
| A getter | Stored, and passed over | Not stored; a space after the JSON says so | |
| A number as a time | Its size told the unit | The format names it | |

The module `app` gained 613 lines and lost 807. Of the new ones, 170 vet inputs' classes.

## Attacks on the rule

| Attack | Answer |
|---|---|
| A bean hides in a list, a type argument, an unwrapped part, a subtype or a `defaultImpl` | The whole graph is vetted. Type IDs that are class names need a sealed type. |
| A record with a creator of other parameters is a bean | It is refused. A creator of one scalar is taken. |
| A provider's event needs annotations that `put` refuses | Only the shape is vetted. Applying all of `put`'s rules had failed twice. |
| A region hides in a map's key, a getter, a pattern or a bean that is a reply | Both writers refuse it wherever it stands. |
| An older class with no map of other fields finds the renamed field missing, and reads null | Every class now reads the notes, and not only those that carry fields. |
| The getter has `@JsonIgnore`, or belongs to a bean | Its name is undeclared too. |
| An earlier release reads the space as a bit of a rename | It counts bits from the end, so the space comes first. The build of level 11 read seven such records rightly, so the note needs no feature level. |
| A `Map` rewrites a record | It keeps the notes that it read, and adds none. Otherwise it would pass a getter's old output off as a field, and bar the class with that getter. A Java record that carries such output does that, and its error names the cure. |
| A message's reply or an outcome has the same guessed unit | A whole number fails there too. Only stored records keep the guess, since `put` checked it. |
| An earlier release's reply has a region, and is read as text during the roll | It arrives with its region. Keeping the reader that dropped it would keep its bug. |

## Options that lost

| Option | Why |
|---|---|
| Compare an input with its copy by `equals`, now that inputs are records | A sorted set equals one in another order, and a record may compare only its ID. |
| Keep giving a command the client's form of a value whose empty fields it cannot read | It is a wrong answer too. A fee of 0 was left out with the empty list, and the command ran with its default of 30. |
| Let an outcome read a number with no unit as seconds, and fail from 10¹¹ up | Jackson writes milliseconds under the same format, so a reply of 1972 still reads as 4384. |
| Note "no getters" in every record | It changes the bytes of the built-in outbox's and workers' records, for nothing. |
| Tell a getter's output from a field by calling the getter | A getter may read the clock, or have changed since. |

## What it costs

A stored Java record is one byte longer, which takes the place of the writer's last comma and so costs no work. A class with an alias pays 32 bytes for each. A timer's input with a `@JsonFormat` that rounds, or with a sorted set under `naturalOrder()`, now fails its sender, who can pass `tx.toJson(value)`.

## Evidence

`AlternatingJarsTest` compiles 120 pairs of older and newer classes, and has each pair take 30 turns. Fields are renamed, added, added over a getter, cleared and defaulted, in seven places of a record, and a sorted map rewrites it in between. Every read must give the last value that was set, and a `put` may throw only if it would lose one. It fails at its first pair without these rules.

It also showed a wrong guess: that noting every alias was enough. Jackson reads an unwrapped part as a nested object even at the top, so the part's note did not match, and its constructor's default replaced the stored value. Such a part now notes its renames under its class as well. A test of null elements found that an array which is a whole input took them.
