"""The rules for examples/marketplace: histories, lists, the order of events, money and stock."""

import collections
import itertools
import re

from records import LISTED, Case, Json, Lists, many

STOCK = 100
MONEY = (
    "(!/authorisations |/authorisations (!/bookings |/bookings /cancellations )?/voids )?cancelled"
    "|/authorisations (/bookings !/cancellations !?/voids|(!/bookings |/bookings /cancellations )?!/voids) needs-staff"
    "|/authorisations /bookings (!/captures capture-failed|/captures (/payouts )+paid"
    "|/captures (/payouts )*!/payouts (!?/payouts )*needs-staff)"
)


def deeds(runs: list[Json], prefix: str) -> list[str]:
    return [deed.removeprefix(prefix) for run in runs for deed in run["did"] if deed.startswith(prefix)]


def by_order(events: list[Json]) -> Lists:
    found = many()
    for event in events:
        found[event["order"]].append(event)
    return found


def judge(case: Case) -> None:
    ends = {each["order"]: each["state"] for each in case.by["state"] if each["last"]}
    histories = {each["order"]: each["found"] for each in case.by["runs"] if each["last"]}
    orders = {each["order"]: each["items"] for each in case.by["order"]}
    if not case.need(case.drained and set(ends) == set(histories) == set(orders), "K0 every order ends and is read"):
        return
    judge_lists(case, ends)
    for order, runs in histories.items():
        states = ["new", *deeds(runs, "order -> ")]
        case.need(states[-1:] == [ends[order]], "K3 a history ends in its key's state", order, states, ends[order])
    for reads in by_order(case.by["runs"]).values():
        for read, later in itertools.pairwise(reads):
            if read["t1"] < later["t0"] and case.era(read) == case.era(later):
                case.counts["histories read under load"] += 1
                case.need(read["found"] == later["found"][: len(read["found"])], "K4 a history only grows", read, later)
    verdicts, sent, kept = by_order(case.by["verdict"]), by_order(case.by["sent"]), many()
    judge_actions(case)
    for order, items in orders.items():
        kept[order] = kept_verdicts(case, order, histories[order], verdicts[order])
        judge_history(case, order, histories[order], kept[order], sent[order])
        if ends[order] != "new" or not case.rewound:
            judge_calls(case, order, histories[order], kept[order], ends[order], len(items))
    if not case.lossy:  # P11 then allows lost runs of messages.
        judge_stock(case, orders, kept)
        judge_schedules(case)
    for each in case.by["overstep"]:
        refusal = 404 if each["target"].endswith("/take") else 403
        case.counts["requests beyond a right refused"] += each["s"] == refusal
        # An internal command's refusal is an answer, so a restore can drop it like any other.
        is_dropped = case.rewound and refusal == 404 and each["s"] == 409 and "dropped this" in each["r"]["detail"]
        case.counts["refusals that a restore dropped"] += is_dropped
        case.need(is_dropped or each["s"] in (refusal, -1, 0, 429, 503), "K15 no request goes beyond its rights", each)
    judge_thinness(case, ends)


def judge_lists(case: Case, ends: dict[str, str]) -> None:
    """An order enters each state at most once, so two reads of one state prove that it stayed there."""
    reads = by_order(case.by["state"])
    for listing in case.by["keys"]:
        keys, wanted = [each["key"] for each in listing["found"]], listing["state"]
        ages = [each["since"].removesuffix("Z") for each in listing["found"]]
        case.need(ages == sorted(ages) and len(set(keys)) == len(keys), "K2 a list is oldest first", listing)
        if listing["last"]:
            differing = set(keys) ^ {order for order in ends if ends[order] == wanted}
            case.need(not differing, "K1 a list ends with exactly the keys in its state", wanted, differing)
            continue
        case.counts["lists read under load"] += 1
        for order, all_reads in reads.items():
            own = [each for each in all_reads if case.era(each) == case.era(listing)]
            before = {each["state"] for each in own if each["t1"] < listing["t0"]}
            after = {each["state"] for each in own if each["t0"] > listing["t1"]}
            if before & after:
                case.counts["entries proved under load"] += wanted in before & after
                case.need((order in keys) == (wanted in before & after), "K2 a list never lags", order, wanted, own)
    case.need({each["state"] for each in case.by["keys"] if each["last"]} == set(LISTED), "K1 every list is read")


def judge_actions(case: Case) -> None:
    """These hold across all histories, since the operator looks each unknown call up by its content."""
    actions = many()
    for verdict in case.by["verdict"]:
        actions[verdict["order"], verdict["path"], verdict["item"]].append(verdict)
    cancelled = {each["order"]: each["first"] for each in case.by["sent"] if each["command"] == "cancel"}
    for (order, path, _), made in actions.items():
        # A command that no earlier cluster got may do what a dropped run did for another reason.
        is_new = any(
            made[0]["t"] < each["t"] < cancelled.get(order, 0) for each in case.faults if each["e"] == "restoring"
        )
        if case.rewound and is_new and path in ("/events/cancelling", "/events/cancelled"):
            made = made[1:] or made
        settled = [each for each in case.by["settled"] if each["order"] == order] if made[1:] else []
        case.need(len(made) == 1, "K11 no action is done twice", made, settled)
    for reuse in case.by["reuse"]:
        case.need(False, "K12 no two actions share a key", reuse)
    case.counts["actions"] = len(actions)
    case.counts["unknown calls settled"] = sum(each["s"] == 200 for each in case.by["settled"])


def answers_in(runs: list[Json]) -> list[tuple[int, int]]:
    return [(run["status"], int(n[1])) for run in runs if (n := re.fullmatch(r'{"n": ?(\d+)}', run.get("answer", "")))]


def kept_verdicts(case: Case, order: str, runs: list[Json], verdicts: list[Json]) -> list[Json]:
    """All of them, unless a restore has dropped some. Then those that the last history has heard, in its order."""
    if not case.rewound:
        return verdicts
    given = {(each["status"], each["n"]): each for each in verdicts}
    kept = [given.pop(answer) for answer in answers_in(runs) if answer in given]
    found = {each["path"] for each in case.record["findings"] if each["key"] == order} if given else set()
    for dropped in given.values():
        case.counts["actions of dropped runs"] += 1
        excused = case.lossy or dropped["key"].startswith("operator-")
        case.need(excused or dropped["path"] in found, "K13 a restore lists each action that it drops", dropped)
    # A dropped history may have made early what the last one wants later, so only one history's calls have an order.
    eras = {sum(each["t"] > restore["t"] for restore in case.faults if restore["e"] == "restored") for each in verdicts}
    return kept if given or len(eras) > 1 else verdicts


def judge_history(case: Case, order: str, runs: list[Json], verdicts: list[Json], sent: list[Json]) -> None:
    taken = {each["command"] for each in sent if each["last"] and each["s"] == 200}
    commands = [run["ran"] for run in runs if run["cause"] in ("client", "event")]
    holds = sorted(commands) == sorted(set(commands) if case.lossy else taken)  # Lossy runs repeat no old command.
    case.need(holds, "K5 a history has each command once", order, commands, taken)
    heard, given = answers_in(runs), [(each["status"], each["n"]) for each in verdicts]
    case.need(sorted(heard) == sorted(given), "K6 a history has each answer once", order, heard, given)
    called = collections.Counter(deed.split(" ")[1] for deed in deeds(runs, "calls "))
    made = collections.Counter(each["path"] for each in verdicts)
    withdrawn = sum(run["cause"] == "withdrawn" for run in runs)
    holds = made <= called and (called - made).total() == withdrawn
    case.need(holds, "K7 a history has each call once", order, called, made)


def judge_calls(case: Case, order: str, runs: list[Json], verdicts: list[Json], end: str, items: int) -> None:
    events = [each["path"].removeprefix("/events/") for each in verdicts if "/events/" in each["path"]]
    case.counts["events"] += len(events)
    case.need(events == deeds(runs, "order -> "), "K8 events arrive once and in order", order, events, runs)
    calls = ["!" * (each["status"] != 200) + each["path"] for each in verdicts if "/events/" not in each["path"]]
    payouts = sum(each.endswith("/payouts") for each in calls)
    ran = [run["ran"] for run in itertools.takewhile(lambda run: "order -> cancelling" not in run["did"], runs)]
    money = MONEY
    if "scan" in ran and len(ran) < len(runs):  # It was undone after its goods had arrived.
        case.counts["orders undone after an early scan"] += 1
        case.need(runs[len(ran)]["ran"] != "cancel", "K9 goods that have arrived cannot be cancelled", order, runs)
        money = MONEY.replace("cancelled", "needs-staff")
    holds = re.fullmatch(money, " ".join([*calls, end])) and payouts == items * ("/captures" in calls)
    case.need(holds, "K9 an order's state says what its providers did", order, calls, end)


def judge_stock(case: Case, orders: dict[str, list[Json]], verdicts: Lists) -> None:
    sold: collections.Counter[str] = collections.Counter()
    for order in (each for each in orders if any(it["path"] == "/captures" for it in verdicts[each])):
        sold.update({item["sku"]: item["count"] for item in orders[order]})
    for read in case.by["stock"]:
        case.counts["items sold out"] += read["left"] < 2
        case.need(0 <= read["left"] == STOCK - sold[read["sku"]], "K10 only delivered goods leave the stock", read)


def judge_schedules(case: Case) -> None:
    for series in case.by["series"]:
        runs, first = series["runs"], series["beganMillis"] // 60000 + 1
        minutes = sorted(due / 60000 for due, _ in runs)
        case.counts["scheduled runs"] += len(runs)
        if series["runsAtStop"] < 0:
            last = int(max([series["until"] // 60, *minutes]))
            holds = minutes == list(range(first, last + 1))
        else:  # A stop ends the runs that are on their way too, in any order.
            holds = len(set(minutes)) == len(runs) == series["runsAtStop"]
        case.need(holds, "K14 a schedule runs once for each time, until it is stopped", series)
        early = [run for run in runs if case.wall(run[1] / 1e9) < run[0] / 1000 - 0.01]
        case.need(not early, "K14 no scheduled run is early", series)


def judge_thinness(case: Case, ends: dict[str, str]) -> None:
    counts, faults = case.counts, case.faults
    counts.update(f"orders {end}" for end in ends.values())
    counts["restores"] = sum(each["e"] == "released" for each in faults)
    counts["faults"] = sum(each["e"] == "begin" for each in faults) + counts["restores"]
    least = {f"orders {end}": 5 for end in ("paid", "cancelled", *LISTED[1:])}
    least |= dict.fromkeys(["histories read under load", "lists read under load", "entries proved under load"], 5)
    least |= {"requests beyond a right refused": 5, "scheduled runs": 5 * (not case.lossy)}
    least |= {"faults": bool(case.plan["faults"]), "restores": "restore" in case.plan["faults"]}
    for what in (each for each in least if counts[each] < least[each]):
        case.thin[f"too few {what}"].append((counts[what], "of", least[what]))
    for event in (each for each in faults if each["e"] == "harness"):
        case.thin["a client or a fault's thread failed"].append((event,))
