"""The rules for the runs, answers and messages of Flow.java."""

import itertools
import json
import math
import operator
from typing import Any

import check_calls
import check_feed
import check_once
from journals import Flows, place
from records import Case, Json, group_of, is_name_taken, many


def judge(case: Case) -> None:
    finished, by, need = case.finished, case.by, case.need
    if not by["journal"] or "sweep" not in finished:
        return
    flows = Flows(case)
    for key, lines in flows.journals.items():
        lines.sort(key=operator.itemgetter("n"))
        if not need(
            [(line["n"], line["after"]) for line in lines]
            == [(n + 1, line["nonce"]) for n, line in enumerate(([{"nonce": ""}] + lines)[:-1])],
            "P1/P2 a key's runs form one chain",
            key,
        ):
            return
        for line in lines:
            need(
                flows.runs.setdefault(line["id"], line) is line,
                "P3/P6/P10/P11/P14 nothing runs twice",
                line,
                flows.runs[line["id"]],
            )

    for rules in (
        judge_runs,
        judge_answers,
        judge_waiting_timers,
        judge_repeats,
        judge_messages,
        check_calls.judge,
        check_calls.judge_restores,
        check_once.judge,
        judge_deployments,
        check_feed.judge,
    ):
        rules(case, flows)


def judge_runs(case: Case, flows: Flows) -> None:
    """Each key's journal against a model."""
    plan, notes, counts, drained = case.plan, case.notes, case.counts, case.drained
    lossy, need, wall = case.lossy, case.need, case.wall
    journals, steps, effects, states, purges = flows.journals, flows.steps, flows.effects, flows.states, flows.purges
    for key, lines in journals.items():
        data: Json = {}
        timers: dict[Any, Json] = {}
        opened: dict[str, Json] = {}
        stock, states[key] = 100, [{}]
        for line in lines:
            name = line["id"]
            if name.endswith("!"):
                effect, kind = effects[name[:-1]], "outcome"
                need(
                    opened.pop(name[:-1], None),
                    "FE6/P5 only an open effect of an unpurged key has an outcome",
                    line,
                    effect,
                )
                step = effect.get("then" if line["ok"] else "otherwise", {}) if line["kept"] else {}
                stock += effect.get("step", {}).get("gift", 0) * (line["kept"] and not line["ok"])
            else:
                step, home, kind = steps[name]
                need(
                    home == key and line.get("event") == (f"hook:{name}" if kind == "event" else None),
                    "P11/TM16 a run has its own key and event ID",
                    line,
                    home,
                    kind,
                )
                stock += step.get("gift", 0)
            counts[f"flow {kind} runs"] += 1
            line["step"] = step
            need(line.get("kept", True), "RV5 a waiting chain keeps its records", line)
            need(
                line.get("saw", data) == data and line.get("names", sorted(data)) == sorted(data),
                "P2/RV9/FE5 a run sees the records of the run before",
                line,
                data,
            )
            if "left" in line:
                before = lines[line["n"] - 2]["step"]
                need(
                    {each[1:] for each in line["left"]}
                    <= {each.get("step", each)["id"] for each in before.get("timers", []) + before.get("effects", [])},
                    "FE5 no record with a lifetime outlasts a purge",
                    line,
                )
            if kind == "timer":
                slot = next((slot for slot, timer in timers.items() if timer["id"] == name), None)
                if need(slot, "P10/FE5 a replaced, unscheduled or purged timer never fires", line):
                    timer = timers.pop(slot)
                    need(
                        wall(line["t1"]) > timer["due"] - 0.003,
                        "P10 no timer fires early",
                        timer["due"] - wall(line["t1"]),
                        line,
                        timer,
                    )
                    if (
                        (late := wall(line["t0"]) - max(timer["due"], wall(timer["run"]["t1"]))) > 3
                        and key[0] != "p"
                        and set(plan["faults"]) <= {"lull", "burst", "services", "backlog", "term", "clock"}
                    ):
                        notes["TM11 a timer fired over 3 s late with nothing to delay it"].append((late, line))
                    passed = [
                        other
                        for other in timers.values()
                        if other["ahead"] and (other["latest"], other["name"]) < (timer["due"], slot)
                    ]
                    need(
                        not passed or {"deploy", "clock", "bare"} & set(plan["faults"]),
                        "TM11 a key's timers fire in order, unless stuck",
                        line,
                        timer,
                        passed,
                    )
            if "now" in line:
                ahead, behind = line["now"] / 1000 - wall(line["t1"]), wall(line["t0"]) - line["now"] / 1000
                need(
                    ahead < (5.1 if {"clock", "bare"} & set(plan["faults"]) else 0.01),
                    "TM11 two wrong clocks cannot put tx.now() ahead",
                    ahead,
                    line,
                )
                if behind > 5.5:
                    notes["TM11 tx.now() was over 5.5 s behind (a slow primary's late heartbeats excuse it)"].append(
                        (behind, line)
                    )
            if step.get("purge"):
                purges[key].append(line)
                counts["purges"] += 1
                for effect in opened.values():
                    effect["purged"], effect["cancelled"] = line, effect["cancelled"] or line
                data, timers, opened = {}, {}, {}
            data = {
                each: value
                for each, value in (data | dict.fromkeys(step.get("put", []), name)).items()
                if each not in step.get("delete", [])
            }
            for effect in opened.values() if "cancel" in step else ():
                if effect.get("name") in step["cancel"]:
                    effect["cancelled"] = effect["cancelled"] or line
            for slot in step.get("unschedule", []):
                counts["timers unscheduled"] += bool(timers.pop(slot, None))
            for timer in step.get("timers", []):
                due = (timer["at"] if "at" in timer else line.get("now", 0) + timer["after"]) / 1000
                next_run = lines[line["n"]]["t0"] if line["n"] < len(lines) else math.inf
                timers[timer["name"]] = {
                    "id": timer["step"]["id"],
                    "name": timer["name"],
                    "due": due,
                    "latest": latest_due(case, timer, due, next_run),
                    "ahead": due > wall(line["t1"]) + 0.01,
                    "asked": timer,
                    "run": line,
                }
            for effect in (each for each in step.get("effects", []) if each["id"] != line.get("skipped")):
                opened[effect["id"]] = effects[effect["id"]]
                opened[effect["id"]]["emitted"] = line
                stock -= effect.get("step", {}).get("gift", 0)
            need(line["stock"] == stock, "P2 a key's stock follows from its runs", line, stock)
            stock = line["stock"]
            states[key].append(data)
        flows.waiting |= {(key, slot): timer for slot, timer in timers.items()}
    if drained:
        need(
            lossy or sum(lines[-1]["stock"] - 100 for lines in journals.values() if lines) == 0,
            "P11 stock is conserved",
        )


def latest_due(case: Case, asked: Json, due: float, taken_by: float) -> float:
    """A worker's `after` counts from when its answer is taken. Every other timer's due time is exact."""
    if not case.plan["worker"] or "at" in asked:
        return due
    ahead = 5.1 if {"clock", "bare"} & set(case.plan["faults"]) else 0.01
    return float(case.wall(taken_by) + ahead + asked["after"] / 1000)


def judge_waiting_timers(case: Case, flows: Flows) -> None:
    if not case.drained:
        return
    shown = {(key, name): due for each in case.by["timers"] for key, name, due in each["lines"]}
    for slot in shown.keys() | flows.waiting.keys():
        timer = flows.waiting.get(slot)
        case.need(
            timer
            and timer["due"] - 0.0005
            < shown.get(slot, 0) / 1000
            < min(timer["latest"], latest_due(case, timer["asked"], timer["due"], flows.committed(timer["run"])))
            + 0.0005,
            "P10 a timer has fired or still waits",
            slot,
            timer,
            shown.get(slot),
        )


def is_answer(event: Json) -> bool:
    return (
        event["s"] in (200, 202)
        or (event["r"] or {}).get("code") == "refused"
        and event["r"]["detail"].startswith("at ")
    )


def judge_answers(case: Case, flows: Flows) -> None:
    """Only a restore may undo an answer, and then all later ones of its group."""
    plan, notes, counts, by, restores = case.plan, case.notes, case.counts, case.by, case.restores
    lossy, rewound, need, era = case.lossy, case.rewound, case.need, case.era
    journals, runs, steps, states, known = flows.journals, flows.runs, flows.steps, flows.states, flows.known
    stands = flows.stands
    shown, lost = many(), many()
    kept: dict[tuple[int, int], int] = {}
    for event in by["do"] + by["head"] + by["event"]:
        event["of"] = key = event.get("of") or steps[event["c"]][1]
        if event["s"] == 422 and rewound and key[0] == "p":
            need(False, "BR7 a dropped command gets no 422, though its purge was dropped too", event)
            continue
        need(
            event["s"] not in (400, 404, 413, 422, 500)
            and (event["s"] != 401 or event.get("forged") or {"clock", "bare"} & set(plan["faults"])),
            "HC2 a good request is taken",
            event,
        )
        if event["e"] != "event" and is_answer(event):
            event["at"], where = place(event["r"]), (era(event), event["r"]["group"])
            shown[era(event), key].append((event["t1"], event["at"][0]))
            if event["e"] == "do" and event["s"] < 400:
                counts["flow commands acknowledged"] += not event["rep"]
            if not stands(key, *event["at"]):
                event["lost"] = True
                lost[where].append(event)
                continue
            kept[where] = max(
                kept.get(where, 0),
                event["r"]["op"] if event["e"] == "do" and event["s"] < 400 and not event["rep"] else 0,
            )
            if event["e"] == "head":
                need(
                    event["r"]["result"]["saw"] == states[key][event["at"][0]],
                    "P2/FE5 a query sees one run's records",
                    event,
                    states[key][event["at"][0]],
                )
            elif event["s"] < 400:
                need(journals[key][event["at"][0] - 1]["id"] == event["c"], "P6 an answer is its own command's", event)
        elif event["e"] == "event" and event["s"] == 200 and event["c"] in runs and era(event) == len(restores):
            shown[era(event), key].append((event["t1"], runs[event["c"]]["n"]))
    for (number, group), events in lost.items():
        for event in events:
            counts["answers undone by a restore"] += 1
            if need(number < len(restores), "P1 an answered run is kept", event):
                need(
                    event["r"]["op"] > kept.get((number, group), 0) or event["rep"],
                    "BR2 a restore keeps a prefix of each group's log",
                    event,
                    kept.get((number, group)),
                )
                cut = min(each["at"] or each["lost"] for each in restores[number:])
                if event["t1"] < cut - 10 and not lossy:
                    notes["BR2 a restore lost an answer from over 10 s before its time"].append(
                        (cut - event["t1"], event)
                    )
    for where, pairs in shown.items():
        pairs.sort()
        known[where] = [t for t, _ in pairs], list(itertools.accumulate((n for _, n in pairs), max))


def may_be_refused(step: Json) -> bool:
    """By its own rule, or since it emits a once name that is not its own without asking."""
    return "even" in step or any(
        each.get("once", each["id"]) != each["id"] and "ask" not in each for each in step.get("effects", [])
    )


def judge_repeats(case: Case, flows: Flows) -> None:
    counts, by, restores, rewound, need = case.counts, case.by, case.restores, case.rewound, case.need
    era = case.era
    runs, roots, effects, purges, floor = flows.runs, flows.roots, flows.effects, flows.purges, flows.floor
    tries = many()
    for event in by["do"] + by["event"]:
        tries[event["c"]].append(event)

    def unsettled(step: Json, t: float) -> Any:
        for effect in (effects[each["id"]] for each in step.get("effects", [])):
            end = runs.get(effect["id"] + "!")
            if (
                "bare" not in effect
                and effect["emitted"]
                and not effect["purged"]
                and (not end or end["t0"] > t or unsettled(end["step"], t))
            ):
                return effect["id"]

    for event in by["head"]:
        need(
            "at" not in event or event["at"][0] >= floor(event, event["of"]),
            "P2 a query is not stale",
            event,
            floor(event, event["of"]),
        )
    for name, root in roots.items():
        line, key, own = runs.get(name), root["step"]["key"], tries[name]
        possible = [
            each
            for each in own
            if each["s"] != -1
            and not each.get("forged")
            and ((each["r"] or {}).get("applied") != "no" or each["s"] == 410)
        ]
        need(
            not line or any(each["t0"] < line["t1"] for each in possible),
            "HC2/P14 nothing runs from a forged event or an attempt with applied:no",
            line,
            own,
        )
        if root["event"]:
            taken = [each for each in own if each["s"] == 200 and era(each) == len(restores)]
            counts["events answered with 200"] += len(taken)
            if taken and not line and rewound and purges[key] and era(own[0]) < len(restores):
                need(False, "BR7/P14 a dropped event gets no 200 after a purge", taken)
                continue
            need(
                all(line and line["t0"] < each["t1"] for each in taken),
                "P14 an event gets 200 only once it has committed",
                taken,
                line,
            )
            fresh, purged = [each for each in taken if each["r"]["result"] != "repeated"], min(
                (purge["t0"] for purge in purges[key] if line and purge["n"] > line["n"]), default=math.inf
            )
            if need(
                sum(each["t1"] < purged for each in fresh) <= 1
                and all(each["r"]["result"] == "taken" for each in fresh),
                "P14 an event is taken once",
                fresh,
            ):
                need(len(fresh) <= 1, "TM7 an event's repeat is called a repeat after a purge too", fresh)
            continue
        answers = [
            each
            for each in own
            if "at" in each and "lost" not in each and (each["s"] < 400 or era(each) == len(restores))
        ]
        need(
            len({(each["s"] < 400, each["at"]) for each in answers}) <= 1
            and not (line and any(each["s"] >= 400 for each in answers)),
            "P6 a repeat gets the first answer",
            answers,
            line,
        )
        for each in own:
            later = [purge for purge in purges[key] if purge["n"] > (line["n"] if line else 0)]
            if each["s"] == 410 and era(each) == len(restores):
                counts["repeats after a purge"] += 1
                need(
                    (line or may_be_refused(root["step"]) or rewound)
                    and any(purge["t0"] < each["t1"] for purge in later),
                    "FE5 410 means that it ran and was purged",
                    each,
                    line,
                )
            elif each["s"] in (200, 202) and line and era(each) == len(restores):
                need(
                    not later or later[0]["n"] > floor(each, key),
                    "FE5 a repeat after a purge gets 410",
                    each,
                    later[:1],
                )
            elif each["s"] == 409 and "at" not in each and not is_name_taken(each):
                counts["retries of dropped commands"] += 1
                need(
                    rewound and not (line and era(each) == len(restores)),
                    "BR7 only a dropped command's retry gets the restore's 409",
                    each,
                    line,
                )
            if each["s"] == 200 and each["wait"] and line and era(each) == len(restores):
                need(
                    not unsettled(root["step"], each["t1"]),
                    "HC3 settled means that every outcome handler has run",
                    each,
                    unsettled(root["step"], each["t1"]),
                )


def judge_messages(case: Case, flows: Flows) -> None:
    counts, by, drained, lossy, need = case.counts, case.by, case.drained, case.lossy, case.need
    runs, effects, stands = flows.runs, flows.effects, flows.stands
    called_off = {each["c"] for each in by["call-off"]}
    for name, effect in effects.items() if not lossy else ():
        if "to" in effect:
            line, end = runs.get(name), runs.get(name + "!")
            need(
                not line or effect["emitted"] and effect["emitted"]["t0"] < line["t1"],
                "P11 only a committed message runs",
                line,
                effect,
            )
            if end and end["ok"]:
                need(
                    line and place(json.loads(end["body"])) == (line["n"], line["nonce"]),
                    "P11 a message's outcome is the reply of its one run",
                    end,
                    line,
                )
            elif end:
                counts[f"messages answered {end['status']}"] += 1
                need(
                    not line
                    and (
                        name in called_off
                        if end["status"] == 410
                        else end["status"] == 409 and stands(effect["to"], *place(json.loads(end["body"])))
                    ),
                    "P11 a refused message never ran",
                    end,
                    line,
                )
            elif effect["emitted"] and drained:
                need(
                    ("bare" in effect or effect["purged"])
                    and (line or name in called_off or {"even", "gift"} & set(effect["step"])),
                    "P11 every message runs and is answered",
                    effect,
                )


def judge_deployments(case: Case, flows: Flows) -> None:
    plan, faults, rewound, need = case.plan, case.faults, case.rewound, case.need
    journals = flows.journals
    deploys, by_group = [{"jar": 0, "t0": 0, "t": 0, "code": 0}] + [
        each for each in faults if each["e"] == "deployed"
    ], many()
    for key, lines in journals.items():
        for line in lines:
            need(
                line.get("setting", 0) == (0 if plan["old"] else line["jar"]),
                "RV15 a jar runs with the settings that were deployed with it",
                line,
            )
        by_group[group_of(f"flow/{key}", plan["groups"])] += lines
    for group, lines in by_group.items() if not rewound else ():
        at = 0
        for line in sorted(lines, key=operator.itemgetter("t0")):
            at = max(
                [at] + [index for index, each in enumerate(deploys) if each["code"] == 0 and each["t"] < line["t0"]]
            )
            found = next(
                (
                    index
                    for index in range(at, len(deploys))
                    if deploys[index]["jar"] == line["jar"] and deploys[index]["t0"] < line["t1"]
                ),
                -1,
            )
            at = (
                found
                if need(found >= 0, "RV10 a group runs the deployed jar, and never goes back", group, line, deploys[at])
                else at
            )
