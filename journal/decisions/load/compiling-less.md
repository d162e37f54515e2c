# Compiling less

Status: in force.

## The problem

A node's optimising compiler worked for 70 to 80 s after each start. In a 30 s run at the peak that was 22 to 32 µs an order, on a machine with no core to spare.
Fewer inlined methods had [lost twice](../../measurements/speed/regaining-the-peak.md#the-compilers), as a lasting cost for a passing gain.

The compilers' log showed where the time went. A node compiled 5,000 methods, and 41 to 47% of the time was spent on versions that were later thrown away.
The JVM optimises a method after 5,000 calls. At that point its profile covers a fraction of a second of traffic, so the next rare branch voids the code.
A method that the control loop calls 100 times a second gets there too, and never repays its compiling.

## The options

Each node of one cluster had other options, so all shared one host and about one load. These are two runs of the headline set-up on 16 cores, at 28,000 and 25,000 orders a second.
"Later" multiplies the three `Tier4` thresholds. "Smaller" is `InlineSmallCode=1200` and `FreqInlineSize=150`. Nodes' loads differed by a tenth, which moves their loops' cost by a few percent.

| Options | Optimising compiler, s | Loops' µs an order in seconds 65 to 75 | A primary's time in `testing/primary-cost/run` |
|---|---|---|---|
| The JVM's own | 70, 82 | 212, 195 | 1 |
| Ten times later | 43 | 225 | 1.08 |
| Ten times later, and smaller | 27, 28 | 213, 220 | 1.06 |
| The same with 1000 and 100 | 22 | 221 | |
| Thirty times later, and smaller | 21 | 232 | |
| No second trap in a method | 69 | 215 | |
| No uncommon traps | 68 | 255 | |
| No traps, ten times later, and smaller | 29 | 224 | 1.38 |
| **Four times later, and smaller**, in another run | 30 | 174 to 186 | |

Ten times later leaves a turn's methods unoptimised for a minute, and saves no more than four times does. Without traps the compiler throws little away, but each method is so much larger that it saves nothing.

## At the peak

Three runs each, in turn on 32 cores: the tuned jar at 80,000 a second, with 64 s measured. One node was restarted in each, so the figures include a whole cold start.
The new build also had [the rehearsal](warming-up.md), and the lab's load runs with a node's options.

| µs an order | Compilers | Loops | All |
|---|---|---|---|
| `29c44fb8` | 21, 20, 24 | 136, 135, 134 | 234, 216, 210 |
| Four times later, and smaller | 10, 9, 9 | 144, 138, 140 | 223, 209, 209 |

**It is a trade-off:** the loops took 4% more, and part of that may last. No run was long enough to tell.
It was taken because the compiling comes just when cores are scarce: at a start under load, after a fault and after a deploy.
The old options fell into an overload as the load reached the peak in two runs of three, for 8 and 23 s. The new ones did in none, though one had 10 s of it earlier in the climb.
On 16 slow cores the old options were still overloaded after 32 s, and the new ones, without the rehearsal, had recovered after 26.
