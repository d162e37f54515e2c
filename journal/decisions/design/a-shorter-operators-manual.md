# A shorter manual for operators

Status: in force.

**The problem.** Each fix had left a sentence in the manual, so a newcomer could not tell a rule from its rare exceptions. The pages for operators, the reference and the internals were rewritten around a task, an example, the rule and a table of failures.

| Pages, in words by `wc -w` | Before | Aim | After |
|---|---:|---:|---:|
| The 13 pages on operating | 15,801 | 8,000 | 9,899 |
| Guarantees | 4,562 | 2,200 | 3,162 |
| Settings | 2,363 | 1,800 | 1,992 |
| The fenced protocol | 2,710 | 2,000 | 2,121 |
| Architecture, replication and formats | 4,695 | 3,800 | 3,667 |
| The lab, the scenarios and the simulator | 5,051 | 0 | 0 |

**Where the text went.**

| Kind | Now in |
|---|---|
| Refusals of a restore, an import, a deployment, a change of nodes or a setting | The program's messages, which already gave cause and cure. The message for a missing or damaged object gives no cure, so the manual keeps that one. |
| Options' details | `--help`, which already had them |
| The pairs of runs that prove the assumptions | [Three losses that no fix can close](three-limits.md#the-pairs-of-runs-behind-the-assumptions) |
| Thresholds, and rules that the program applies with no choice for the operator | A section "As built in 2.0.0" at the end of the decision's page |
| The table of replication's messages | The Javadoc of `Message`, which already said the same |
| The lab, the scenarios and the simulator | `testing/` |

**Two aims were missed by far.** The guarantees hold 17 promises and 10 assumptions, and with the proofs gone, nearly all that is left is a promise or a limit. Moving a limit to another page would save no word, and dropping one would strengthen a promise. The pages on operating keep each step and each limit whose ignorance can lose money. A sixth of them is the restore, which can shrink further only if it has fewer cases.

**One rule replaced a list.** The manual named three kinds of copied folder that look like originals. It now says to mark every copy, which does no harm, since an emptied `stamp` only makes a folder count as a copy.
