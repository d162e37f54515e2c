# A finding showed a cut answer as if it were whole

Status: fixed.

**Found by** the record checker, in seed 9103 with `--size 1 --faults restore,services,backlog`. It could not parse a finding's answer, and gave no verdict.

**How it showed.** Eleven lines of `restore-findings.jsonl` had the first 8,193 bytes of a refusal as their `answer`, and nothing said that more had come. Their states and statuses were right.

**Cause.** From level 12, a refusal that no handler hears keeps 8 KiB of its answer, and one more byte as a sign of the cut. Only `semel effects show` knew that sign. The findings also dropped the flag of an answer that was cut at 64 KiB.

**Fix.** The kept answer is flagged as truncated, and a finding has `answerTruncated`.

**The checker** demanded whole JSON, which such an answer never was. It now takes a flagged refusal only if it is exactly the first 8,193 bytes of what the service said. An unflagged one that is cut is `WRONG`, as these eleven are. The model that changed this rule also wrote the fix.

**Test.** `FindingsFileTest`.
