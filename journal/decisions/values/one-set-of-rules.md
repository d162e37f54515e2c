# One set of rules for what Semel carries

Status: partly replaced by [Refuse a value that needs a guess](no-guessed-values.md).

Timers, messages and replies were written for outsiders, and read as clients' inputs. Events were read as answers. With no fault, false became true, times lost their zones, and flows stuck.

All mappers now share constructors and subtypes (`ValueAnnotations`), and `JsonSource` says what each tolerates. A timer or a message is written by the codec of `put`.

| For a class that no codec takes | Verdict |
|---|---|
| Refuse it | It breaks programs that work |
| Read it back, and compare the JSON | It misses a field that is never written |
| Read back every one, and compare fields | Built first. It [stranded flows](../../bugs/values/one-set-of-rules-went-too-far.md) whose readers had another class. |
| **Do so only if a command takes the class** | Chosen. Nobody knows a reply's reader, so a reply holds what its accessors give. |

A worker must get no zone ID. So a message says whether a jar reads its reply, by a notice that earlier releases ignore.

| For a rename across a rollback | Verdict |
|---|---|
| Let the first name always hold | It loses the value that the older jar never saw |
| Bar the write if a field is missing and another unknown | It freezes every record with free-form fields after a field is added |
| Write both names | It doubles the field at each level of nesting |
| A field that names the old name | Built first. Maps and exports showed it, and older nodes failed on it. |
| **32 bytes of white space after the JSON for each rename** | Chosen. No other reader sees it, so it needs no feature level. |

## Cost

Microseconds of a thread's time for a value of four fields, before and after: the best of 15 rounds of 40,000, in two runs on a busy machine.

| Class | Sent and read | A client's input | `put` and `get` |
|---|---|---|---|
| Plain | 1.5 → 1.2 | 0.8 → 0.7 | 1.1 → 1.1 |
| `NON_DEFAULT`, with a zoned time | 4.5 → 3.4 | 2.6 → 2.3 | 3.3 → 3.4 |
| An alias and a map of other fields | 2.7 → 2.1 | 1.6 → 1.7 | 1.7 → 2.9 |
| No record | 2.8 → 2.8 | 2.2 → 2.3 | |

Runs differed by up to three quarters, so only the 2.9 is a clear change. No command took these classes. In one earlier run that read it back, the last class took 9.1 in place of 3.0.
