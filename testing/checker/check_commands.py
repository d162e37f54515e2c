"""The rules for the commands and queries of tally.py."""

import collections
import itertools
import math
import operator
from typing import Any

from records import Case, Floor, Json, Lists, did_nothing, group_of, is_answer, many, version_in


def judge(case: Case) -> dict[str, Json]:
    """Answers, repeats and errors. Gives the commands by name."""
    plan, finished, counts, by, need = case.plan, case.finished, case.counts, case.by, case.need
    commands, tries = {each["c"]: each for each in by["cmd"]}, many()
    groups: dict[str, int] = {}
    for event in by["try"] + by["read"] + by["decision"]:
        counts[f"{event['e']} {event['s']}"] += 1
        counts["answers from a further loop"] += event.get("loop", "0") != "0"
        reply = event["r"] or {}
        if event["s"] >= 400:
            need(
                "type" not in reply and reply.get("applied") in ("no", "maybe") and "detail" in reply,
                "H5 an error is a problem document",
                event,
            )
            need(
                event["s"] != 500 or "boom" in commands.get(event.get("c"), {"body": ()})["body"],
                "H5 no 500 without a failing handler",
                event,
            )
            need(
                reply.get("code") not in ("malformed", "unauthorized", "too-large"), "H6 a good request is taken", event
            )
            need(event["s"] != 421 or event["direct"], "H12 only a direct request gets 421", event)
        if event["e"] == "try":
            tries[event["c"]].append(event)
            event["key"] = commands[event["c"]]["key"]
        if "key" in event:
            event["g"] = groups[event["key"]] = (
                groups[event["key"]] if event["key"] in groups else group_of(event["key"], plan["groups"])
            )
            need(reply.get("group", event["g"]) == event["g"], "H12 the published hash gives the group", event)
    writes: dict[str, dict[int, Json]] = collections.defaultdict(dict)
    steps, places = many(), many()
    for name, command in commands.items():
        for each in tries[name]:
            if each["other"]:
                need(not is_answer(each), "H3 another body gets 422", command, each)
            else:
                need(each["s"] != 422, "H3 the same body gets no 422", command, each)
        own = [each for each in tries[name] if not each["other"]]
        if plan.get("forget") and any(
            not did_nothing(each)
            and (not is_answer(each) or each["t1"] - own[0]["t0"] > plan["forget"])
            or each["other"]
            and each["s"] == 0
            for each in tries[name]
        ):
            command |= {
                "t0": math.inf,
                "version": None,
                "open": True,
            }  # An attempt may have arrived after the retention.
            continue
        answers = [each for each in own if is_answer(each)]
        possible = [each for each in own if not did_nothing(each)]
        command["t0"], command["version"] = min((each["t0"] for each in possible), default=math.inf), None
        counts["commands that only ever got 'no' until the end"] += (
            len(own) > 1 and len(possible) == 1 and own[-1] is possible[0] and own[-1]["t0"] - own[-2]["t1"] > 2
        )
        if "boom" in command["body"]:
            need(
                not any(each["s"] in (200, 202) or each["rep"] and each["s"] == 500 for each in own),
                "C5 a thrown handler is not remembered",
                command,
            )
        if not answers:
            need(
                "boom" in command["body"] or "repeat" not in finished or plan.get("forget"),
                "B5 every command gets an answer at last",
                command,
            )
            command["open"] = "boom" not in command["body"] and bool(possible)
            continue
        first = min(answers, key=operator.itemgetter("t1"))
        reply, command["t1"] = first["r"], first["t1"]
        for each in answers:
            counts["repeated answers"] += each["rep"]
            counts["forwarded answers marked as repeats though every earlier attempt got 'no'"] += (
                each["rep"]
                and len(own) > 1
                and not any(other is not each and other["t0"] < each["t1"] for other in possible)
            )
            counts["repeated refusals marked applied:no"] += each["rep"] and each["r"].get("applied") == "no"
            need(
                all(
                    each["r"].get(field) == reply.get(field)
                    for field in ("result", "effects", "detail", "status", "op")
                ),
                "C4 a repeat gets the first answer",
                command,
                first,
                each,
            )
            need(each["rep"] or each["t0"] < first["t1"], "H3 a repeat is marked", command, first, each)
            need(
                not (each["rep"] and each["direct"])
                or any(other is not each and other["t0"] < each["t1"] for other in possible),
                "H5 applied:no changed nothing",
                command,
                own,
            )
            need(each["s"] != 202 or each["wait"], "H4 202 only when waiting", each)
        need(sum(not each["rep"] for each in answers) <= 1, "H3 only one answer is unmarked", command, answers)
        version, wanted = version_in(reply), command["body"].get("expectedVersion")
        if not need(version is not None, "A17 an answer has a version", command, first):
            continue
        places[first["g"]].append((command["t0"], first["t1"], reply["op"], first))
        if first["s"] < 400:
            command["version"], command["reply"] = version, reply
            need(
                version not in writes[command["key"]],
                "C1/C2 one command has each version",
                command,
                writes[command["key"]].get(version),
            )
            need(wanted in (None, version - 1), "A17 a wrong expectedVersion gets 409", command, first)
            need(
                len(reply["effects"]) == len(command["body"]["effects"]),
                "A1 the reply lists its effects",
                command,
                first,
            )
            writes[command["key"]][version] = command
            steps[command["key"]].append((command["t0"], first["t1"], 2 * version - 1, first))
        else:
            need(wanted not in (None, version), "A17 a right expectedVersion gets no 409", command, first)
            steps[command["key"]].append((command["t0"], first["t1"], 2 * version, first))
    counts["commands applied"] = sum(map(len, writes.values()))

    judge_keys(case, commands, writes, steps, places)
    return commands


def judge_keys(
    case: Case, commands: dict[str, Json], writes: dict[str, dict[int, Json]], steps: Lists, places: Lists
) -> None:
    """Each key's history."""
    counts, by, need = case.counts, case.by, case.need
    reads, unresolved = many(), {each["key"] for each in commands.values() if each.get("open")}
    for each in by["read"]:
        if is_answer(each):
            places[each["g"]].append((each["t0"], each["t1"], each["r"]["op"], each))
            if each["q"] != "outcome":
                reads[each["key"]].append(each)
                if each["s"] == 200:
                    steps[each["key"]].append((each["t0"], each["t1"], 2 * version_in(each["r"]), each))
    for key, history in steps.items():
        floor, written = Floor((t1, place, event) for _, t1, place, event in history), writes[key]
        for t0, _, place, event in history:
            need(floor.before(t0)[1] <= place, "C2 no step goes back behind an earlier answer", event, floor.before(t0))
        top = max((place + 1) // 2 for _, _, place, _ in history)
        if key in unresolved or not need(
            all(version in written for version in range(1, top + 1)),
            "C4/H5 every version is one known command's",
            key,
            [v for v in range(1, top + 1) if v not in written][:5],
        ):
            continue
        states: list[Json] = [{}]
        for version in range(1, top + 1):
            body = written[version]["body"]
            states.append(
                {name: source for name, source in states[-1].items() if name not in body["delete"]}
                | {name: written[version] for name in body["put"]}
            )
        for _, t1, place, event in history:
            need(place == 0 or written[(place + 1) // 2]["t0"] < t1, "C2/H5 nothing shows before it was sent", event)
        gone: dict[tuple[str, str], Any] = {}
        present = []
        views = [
            (each["t0"], each["t1"], version_in(each["r"]), each["r"]["result"], each)
            for each in reads[key]
            if each["s"] == 200
        ]
        views += [
            (each["t0"], each["t1"], version - 1, each["reply"]["result"], each)
            for version, each in written.items()
            if key.startswith("tally")
        ]
        for t0, t1, version, result, event in views:
            found = (
                result["records"]
                if "records" in result
                else {event["name"]: result["value"]}
                if "value" in result
                else {}
            )
            for name in "abcd" if "records" in result else found:
                source: Any = states[version].get(name)
                if name in found:
                    if need(
                        source and found[name] == source["c"],
                        "C2/C7 a record holds its latest write",
                        name,
                        event,
                        source,
                    ):
                        present.append((t0, source["c"], name, event))
                elif source:
                    lifetime = source["body"].get("ttl", {}).get(name, math.inf) / 1000
                    counts["expired records read"] += 1
                    need(
                        t1 - source["t0"] >= lifetime,
                        "C1/A9 a record lasts its lifetime",
                        name,
                        t1 - source["t0"],
                        event,
                        source,
                    )
                    gone[source["c"], name] = min(gone.get((source["c"], name), (math.inf,)), (t1, id(event), event))
        for t0, source, name, event in present:
            if (source, name) in gone:
                case.lapses.append((key, t0, gone[source, name][0], f"{name} of {source}"))
            need(
                gone.get((source, name), (math.inf,))[0] > t0,
                "C2 an expired record stays away",
                name,
                event,
                gone.get((source, name)),
            )
        for each in reads[key]:
            if each["s"] == 404:
                later = range((max(0, floor.before(each["t0"])[1]) + 1) // 2, top + 1)
                open_to = itertools.takewhile(
                    lambda version: version == 0 or written[version]["t0"] < each["t1"], later
                )
                need(
                    any(each["name"] not in states[version] for version in open_to),
                    "C1/C2 a record that exists is found",
                    each,
                )
    for group, history in places.items():
        floor = Floor((t1, op, event) for _, t1, op, event in history)
        for t0, _, op, event in history:
            need(floor.before(t0)[1] <= op, "C2 a group's op never goes back", event, floor.before(t0))
