#!/usr/bin/env python3
"""check.py FOLDER judges a record, and exits with 1 if a promise is broken.

With --forge [RULE...] it plants errors, and exits with 1 if one is missed.
"""

import gc
import json
import operator
import pathlib
import sys

import check_commands
import check_effects
import check_flows
import check_nodes
from forge import forgeries
from records import Case, Json, Lists, load


def judge(record: Json) -> tuple[Lists, Lists, dict[str, int]]:
    case = Case(record)
    calls = check_effects.judge(case, check_commands.judge(case))
    check_flows.judge(case)
    check_nodes.judge_waits(case, check_nodes.judge(case), calls, check_effects.judge_views(case))
    check_nodes.judge_rates(case)
    return case.wrong, case.notes, +case.counts


def main() -> bool:
    gc.disable()
    folder = pathlib.Path(sys.argv[1])
    record = load(folder)
    if "--forge" in sys.argv:
        missed, before = 0, judge(load(folder))[0]
        for claim, old, *new in forgeries(record):
            if not claim.startswith(tuple(sys.argv[3:]) or ""):
                continue
            if old is False:
                print("not in this record:", claim)
                continue
            forged = record | {
                part: [dict(each) for each in record[part] if each is not old]
                + [
                    each
                    for each in new
                    if part == ("services" if "dest" in each else "faults" if "wall" in each else "clients")
                ]
                for part in ("clients", "services", "faults")
            }
            caught = [
                each
                for each, cases in judge(forged)[0].items()
                if each.startswith(claim) and len(cases) > len(before.get(each, []))
            ]
            print("caught" if caught else "MISSED", caught or claim, flush=True)
            missed += not caught
            gc.collect()
        return bool(missed)
    wrong, notes, counts = judge(record)
    print("counts:", ", ".join(f"{name}: {count}" for name, count in sorted(counts.items())))
    (folder / "verdict.json").write_text(
        json.dumps(
            {
                "wrong": {claim: cases[:50] for claim, cases in wrong.items()},
                "notes": {claim: cases[:50] for claim, cases in notes.items()},
                "counts": counts,
            },
            indent=1,
            default=list,
        )
    )
    for word, found in ("note", notes), ("WRONG", wrong):
        for claim, cases in found.items():
            print(
                f"{word} {claim}: {len(cases)}, such as {json.dumps(max(cases, key=operator.itemgetter(0)) if claim[:2] in ('C8', 'C3') or claim[:3] == 'E16' else cases[0], default=list)[:400 if word == 'note' else 1300]}"
            )
    print("FAIL" if wrong else "PASS")
    return bool(wrong)


if __name__ == "__main__":
    sys.exit(main())
