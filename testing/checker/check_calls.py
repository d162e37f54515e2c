"""The rules for the calls of Flow.java."""

import bisect
import json
import math

from journals import Flows
from records import Case, Floor, Json, group_of, is_answer, many

RECOVERY_SECONDS = 10  # After a fault on the way to a service, a connection that it broke may still lose a call.


class LostAttempts:
    """Says whether Semel may have had an attempt in doubt that its service never saw."""

    def __init__(self, case: Case) -> None:
        self.groups, self.answers, self.breaks = case.plan["groups"], many(), many()
        for event in case.by["do"] + case.by["head"] + case.by["list"] + case.by["try"] + case.by["read"]:
            if is_answer(event) and "view" in event["r"]:
                self.answers[event["r"]["group"]].append((event["t0"], event["r"]["view"], event["t1"]))
        for answers in self.answers.values():
            answers.sort()
        self.floors = {group: Floor((t1, view, 0) for _, view, t1 in each) for group, each in self.answers.items()}
        for at, event in enumerate(case.faults):
            if event["e"] == "begin" and event["kind"] in ("service-kill", "service-pause"):
                names, end = [event["service"]], {"e": "end", "kind": event["kind"]}
            elif event["e"] == "rules" and any("192.0.2.100" in rule for rule in event["rules"]):
                names, end = case.plan["services"], {"e": "unrules", "node": event["node"]}
            else:
                continue
            until = next((each["t"] for each in case.faults[at:] if end.items() <= each.items()), math.inf)
            for name in names:
                self.breaks[name].append((event["t"], until + RECOVERY_SECONDS))

    def are_possible(self, effect: Json, lapsed: float, arrived: float) -> bool:
        """The way to the service broke before the call lapsed, or its group changed view before it arrived."""
        emitted, group = effect["emitted"]["t0"], group_of(f"flow/{effect['from']}", self.groups)
        answers = self.answers[group]
        at = bisect.bisect(answers, (arrived,))
        return (
            any(began < lapsed and emitted < ended for began, ended in self.breaks[effect["destination"]])
            or at == len(answers)
            or answers[at][1] != self.floors[group].before(emitted)[1]
        )


def judge(case: Case, flows: Flows) -> None:
    """Outcomes, deadlines and cancelling."""
    plan, faults, counts, by, seen = case.plan, case.faults, case.counts, case.by, case.seen
    decisions, listed, drained, restores, lossy = case.decisions, case.listed, case.drained, case.restores, case.lossy
    rewound, findings, need, era = case.rewound, case.findings, case.need, case.era
    runs, effects, committed = flows.runs, flows.effects, flows.committed
    stalls, lost_attempts = ends_of_pauses(case), LostAttempts(case)
    troubles = [
        each["t"]
        for each in faults
        if each["e"] in ("begin", "clock") and each.get("kind") not in ("backlog", "deploy", "timers", "lull")
    ]
    by_tag, by_key = many(), many()
    for effect in effects.values():
        if "tag" in effect:
            by_tag[effect["tag"]].append(effect)
    for tag in seen:
        need(tag[0] != "f" or tag in by_tag, "P5 no call is invented", seen[tag])
    for tag, twins in by_tag.items():
        events, decided, kind = seen.get(tag, []), decisions.get(tag, []), twins[0]["destination"]
        acts, emitted = [each for each in events if each["e"] == "act"], [each for each in twins if each["emitted"]]
        given_up = [each for each in decided if "status=499" in each["verb"]]
        if events:
            by_key[events[0]["key"]] += events
            need(
                any(each["emitted"]["t0"] < events[0]["t"] or rewound for each in emitted) or tag in findings or lossy,
                "P5/BR1/BR7 a call's run is kept, or a restore lists the call",
                events[:3],
                twins[0],
            )
            need(
                len(
                    {
                        (each["sum"], each["path"], each["dest"]) + (each["id"], each["key"]) * (not rewound)
                        for each in events
                    }
                )
                == 1,
                "P5/P13 every attempt is the same",
                events,
            )
        need(len(acts) <= 1, "P3 a call acts at most once", events, decided, twins[0])
        for each in given_up if acts else ():
            if each["s"] == 200 and not (rewound and era(each) < len(restores)):
                need(
                    each["found"] or acts[0]["t"] < each["looked"] + 0.3,
                    "OP2 no call acts after the operator has looked and given it up",
                    each,
                    events,
                )
                need(
                    each["r"]["effects"][0]["mayHaveActed"] or acts[0]["status"] != 200,
                    "OP1 a call that is given up as not acted never acts",
                    each,
                    events,
                )
        for t0, _, _, may_have_acted, *_ in listed.get(tag, []):
            need(
                may_have_acted or not any(each["t"] < t0 and each["status"] == 200 for each in acts),
                "OP1 ACTED is no only if nothing was done",
                tag,
                listed[tag],
                events,
            )
        for effect in emitted:
            end, deadline = runs.get(effect["id"] + "!"), effect.get("notAfter", math.inf) / 1000 - plan["wall"]
            counts["flow calls"] += 1
            if end and end["withdrawn"]:
                counts[f"{kind} withdrawn"] += 1
                need(
                    not acts or len(restores) > 1 and tag in findings,
                    "P12 a withdrawn call never acts",
                    end,
                    events,
                    effect,
                )
                need(
                    effect["cancelled"] or deadline < end["t1"] + 0.003 or rewound and tag in findings,
                    "P12/TM6 only a cancelled or overdue call is withdrawn",
                    deadline - end["t1"],
                    end,
                    effect,
                )
                need((end["ok"], end["status"], end["body"]) == (False, 0, ""), "TM5 a withdrawn outcome is empty", end)
            elif end:
                body = json.loads(end["body"] or "{}")
                true = [
                    (each["status"] == 200, each["status"], each["n"]) for each in acts if each["t"] < end["t1"]
                ] + [(False, 499, 0)] * bool(given_up)
                counts["outcomes of once names"] += "once" in effect
                need(
                    body.get("t") == tag and (end["ok"], end["status"], body.get("n")) in true,
                    "P8 an outcome is the service's or the operator's word",
                    end,
                    events,
                    decided,
                )
            elif drained:
                need(
                    ("bare" in effect or effect["purged"])
                    and (
                        acts
                        or given_up
                        or effect["cancelled"]
                        or deadline < by["journal"][0]["t"]
                        or rewound
                        and tag in findings
                    ),
                    "P3 every call ends, and its handler runs",
                    effect,
                    events,
                    listed.get(tag, [])[-2:],
                )
            first = next(
                (
                    each
                    for each in events
                    if not each.get("res", "").startswith("429") or kind in ("fenced", "reserving")
                ),
                None,
            )
            lapses = {
                "TM6 no call starts after its deadline": deadline,
                "P12 no call starts after its cancellation": committed(effect["cancelled"])
                if effect["cancelled"]
                else math.inf,
            }
            for claim, lapsed in lapses.items() if not decided and not restores else ():
                latest = lapsed + plan["timeout"] + 1
                arrived = first["t"] if first else latest
                # An attempt that got lost makes a later one right, where attempts are resent.
                if (
                    latest < math.inf
                    and not any(-3 < t - arrived < 8 for t in stalls)
                    and (
                        kind == "once"
                        or not any(t < arrived for t in troubles)
                        or not lost_attempts.are_possible(effect, latest, arrived)
                    )
                ):
                    counts["lapses judged"] += 1
                    need(not first or arrived < latest, claim, arrived - lapsed, events, effect)
            if first and kind == "once" and not decided and not rewound:
                need(
                    deadline > effect["emitted"]["t0"] - 0.003
                    or {"clock", "bare"} & set(plan["faults"])
                    and deadline > effect["emitted"]["t0"] - 0.5,
                    "TM6 a call that is overdue when emitted is never sent",
                    effect["emitted"]["t0"] - deadline,
                    events,
                    effect,
                )
    for key, events in by_key.items():
        for act in (each for each in events if key and each["e"] == "act"):
            need(
                not any(
                    each["tag"] != act["tag"] and 0 < each["t"] - act["t"] < plan["key_seconds"] for each in events
                ),
                "ED8/ED9 no other call is sent under a key in use",
                key,
                events,
            )


def judge_restores(case: Case, flows: Flows) -> None:
    """The archive and restores."""
    record, plan, faults, counts, seen = case.record, case.plan, case.faults, case.counts, case.seen
    decisions, restores, need = case.decisions, case.restores, case.need
    runs, effects = flows.runs, flows.effects
    stalls = ends_of_pauses(case)
    for outage in (each for each in faults if each["e"] == "thawing"):
        for name, effect in effects.items():
            if effect["emitted"] and outage["since"] < effect["emitted"]["t0"] < outage["t"]:
                counts["effects emitted while the archive hung"] += 1
                left = [each["t"] for each in seen.get(name, [])]
                left += (
                    [runs[name]["t1"]]
                    if name in runs
                    and len({group_of(f"flow/{key}", plan["groups"]) for key in (effect["from"], effect["to"])}) > 1
                    else []
                )
                need(
                    not any(effect["emitted"]["t0"] < t < outage["t"] for t in left),
                    "BR1 nothing leaves before the archive has it",
                    effect,
                    left,
                    outage,
                )
    released = {each["number"]: each["t"] for each in faults if each["e"] == "releasing"} | {0: 0}
    sealed = [each["t"] for each in faults if each["e"] == "restoring" and not each["code"]] + [math.inf]
    for event in (
        each
        for events in seen.values()
        for each in events
        if restores and "second" not in each and each["from"] != "100"
    ):
        number = int(event["from"]) // 10
        need(
            event["t"] > released.get(number, math.inf),
            "BR4 a restored cluster makes no call before its release",
            event,
        )
        need(
            event["t"] < sealed[number] + 5 + plan["timeout"] or any(-3 < t - event["t"] < 8 for t in stalls),
            "BR3 a cluster that is shut out stops calling",
            event,
        )
    for finding in record["findings"]:
        tag = finding["path"][3:]
        acts = [each for each in seen.get(tag, []) if each["e"] == "act"]
        status = finding.get("status")
        if (
            acts
            and finding["state"] in ("succeeded", "refused")
            and status != 499
            and all(each["id"] != finding["id"] for each in seen[tag])
        ):
            need(False, "BR7 no finding is a later history's copy of a call", finding, acts)
            continue
        need(
            all(each["id"] != finding["id"] or is_allowed_repeat(case, finding, each) for each in acts)
            if finding["state"] == "withdrawn"
            else finding["state"] not in ("succeeded", "refused")
            or status == 499
            or any(each["status"] == status and shows_answer(finding, each) for each in acts),
            "BR7 a restore's findings are true",
            finding,
            acts,
        )
        need(
            finding["state"] != "closed" or acts or tag in decisions,
            "BR7 a finding is closed only if it succeeded or an operator settled it",
            finding,
        )


def shows_answer(finding: Json, act: Json) -> bool:
    """Only a refusal may be cut. It must say so, and be the answer's first 8,193 bytes."""
    shown = finding.get("answer")
    whole = json.dumps({"t": act["tag"], "n": act["n"]}).rjust(act["size"])
    if finding.get("answerTruncated"):
        return finding["state"] == "refused" and shown == whole[:8193] != whole
    try:
        return json.loads(shown or "{}").get("n") in (None, act["n"])
    except ValueError:
        return False


def is_allowed_repeat(case: Case, withdrawn: Json, act: Json) -> bool:
    """A withdrawn call acts under its ID only at an operator's word, in a history that has dropped the withdrawal."""
    history = int(act["from"]) // 10
    is_unknown = history > withdrawn["restore"] or (
        history == withdrawn["restore"]
        and withdrawn["why"] == "withdrawn-later"
        and withdrawn["destination"] in ("keyed", "once")  # At a fenced receiver it gets a new ID.
    )
    return is_unknown and any(
        each["id"] == act["id"] and each["verb"].startswith("repeat") and each["t0"] < act["t"]
        for each in case.decisions.get(act["tag"], [])
    )


def ends_of_pauses(case: Case) -> list[float]:
    return [
        each["t"]
        for each in case.faults
        if each["e"] == "end" and each["kind"] in ("service-pause", "pause", "stutter", "pauseall")
    ]
