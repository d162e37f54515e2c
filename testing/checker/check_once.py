"""The rules for the once names of Flow.java (P16)."""

import math
import operator

from journals import Flows
from records import Case, Json, is_name_taken, many


def judge(case: Case, flows: Flows) -> None:
    holders = judge_runs(case, flows)
    judge_refusals(case, flows, holders)
    judge_actions(case, flows)


def acts_of(case: Case, effect: Json) -> list[Json]:
    return [each for each in case.seen.get(effect["tag"], []) if each["e"] == "act"]


def withdrawal(flows: Flows, effect: Json) -> Json | None:
    """The run in which the call's handler heard that it was withdrawn."""
    end = flows.runs.get(effect["id"] + "!")
    return end if end and end["withdrawn"] else None


def may_be_free(case: Case, flows: Flows, holder: Json, line: Json) -> bool:
    """Whether the name of this earlier call may have been free again in this run."""
    plan = case.plan
    if plan["forget"] and line["t1"] - holder["emitted"]["t0"] > max(plan["forget"], 2 * plan["key_seconds"]):
        return True
    if "bare" not in holder and not holder["purged"]:
        return (end := withdrawal(flows, holder)) is not None and end["n"] <= line["n"]
    # No handler hears of this call's end.
    is_cancelled = holder["cancelled"] and holder["cancelled"]["n"] < line["n"]
    is_overdue = holder.get("notAfter", math.inf) / 1000 < case.wall(line["t1"]) + 0.003
    return (is_cancelled or is_overdue) and (not acts_of(case, holder) or holder["tag"] in case.findings)


def judge_runs(case: Case, flows: Flows) -> dict[tuple[str, str], list[Json]]:
    """Gives the calls that have held each name of each key, in order."""
    holders = many()
    for key, lines in flows.journals.items():
        for line in lines:
            for effect in (flows.effects[each["id"]] for each in line["step"].get("effects", []) if "once" in each):
                earlier = holders[key, effect["once"]]
                if line.get("skipped") == effect["id"]:
                    case.counts["races lost"] += 1
                    case.need(
                        earlier and (withdrawal(flows, earlier[-1]) or {"n": math.inf})["n"] > line["n"],
                        "P16 hasEmitted is true only of a name that is taken",
                        line,
                        earlier[-1:],
                    )
                    continue
                case.counts["once names emitted again" if earlier else "once names emitted"] += 1
                case.need(
                    not earlier or may_be_free(case, flows, earlier[-1], line),
                    "P16 a key emits a name once, unless it was withdrawn",
                    line,
                    earlier[-1:],
                )
                earlier.append(effect)
    return holders


def judge_refusals(case: Case, flows: Flows, holders: dict[tuple[str, str], list[Json]]) -> None:
    sent = {each["c"]: each for each in sorted(case.by["do"], key=operator.itemgetter("t0"), reverse=True)}
    for event in case.by["do"]:
        if is_name_taken(event) and case.era(event) == len(case.restores):
            step, key, _ = flows.steps[event["c"]]
            case.counts["races lost"] += not event["rep"]
            case.counts["second emissions refused"] += not event["rep"]
            known = flows.floor(sent[event["c"]], key) if case.era(sent[event["c"]]) == len(case.restores) else 0
            case.need(event["c"] not in flows.runs, "P16 a second emission changes nothing", event)
            case.need(
                any(
                    holder["emitted"]["t0"] < event["t1"]
                    and (withdrawal(flows, holder) or {"n": math.inf})["n"] > known
                    for effect in step.get("effects", [])
                    if "once" in effect and "ask" not in effect
                    for holder in holders[key, effect["once"]]
                ),
                "P16 only a name that is taken is refused",
                event,
                step,
            )


def judge_actions(case: Case, flows: Flows) -> None:
    """What the services saw, in every history."""
    acts = many()
    for effect in flows.effects.values():
        if "once" in effect:
            acts[effect["from"], effect["once"]] += acts_of(case, effect)
    for name, events in acts.items():
        events.sort(key=operator.itemgetter("t"))
        for event in events[1:]:
            is_repeated = case.rewound and any(
                each["verb"].startswith("repeat") and each["t0"] < event["t"]
                for each in case.decisions.get(event["tag"], [])
            )
            case.counts["dropped names sent again by the operator"] += is_repeated
            case.need(
                is_repeated or case.plan["forget"] and event["t"] - events[0]["t"] > 2 * case.plan["key_seconds"],
                "P16 a name acts once, unless an operator repeats one that a restore dropped",
                name,
                events,
            )
