"""The rules for the feed of Flow.java's records."""

import collections
import operator

from journals import Flows
from records import Case, Json, group_of, many


def judge(case: Case, flows: Flows) -> None:
    plan, counts, by, drained, restores = case.plan, case.counts, case.by, case.drained, case.restores
    need, era = case.need, case.era
    journals, stands, floor = flows.journals, flows.stands, flows.floor
    readers, members = many(), many()
    for page in by["page"]:
        readers[page["reader"], page["group"]].append(page)
    for key in journals:
        members[group_of(f"flow/{key}", plan["groups"])].append(key)
    for (_, group), pages in readers.items():
        table: dict[str, Json] = collections.defaultdict(dict)
        touched: set[str] = set()
        op, source = 0, 0
        for page in sorted(pages, key=operator.itemgetter("t0")):
            counts[f"feed pages {page.get('state', page['s'])}"] += 1
            brief = page | {"lines": len(page.get("lines", []))}
            if page["s"] != 200:
                need(page["s"] == 410 and not page["fresh"], "P15 a cursor holds or gets 410", brief)
                continue
            if page["fresh"] or page["reset"]:
                table, op, touched, source = collections.defaultdict(dict), 0, set(), era(page)
            need(era(page) == source, "P15 a cursor from before a restore gets 410", brief)
            for line in page["lines"]:
                at, key, name, value = line
                need(at >= op, "P15 ops never fall", line, op, brief)
                op = at
                if name == "head" and value:
                    need(
                        era(page) < len(restores) or stands(key, value["n"], value["nonce"]),
                        "P15 a line is a committed record",
                        line,
                        brief,
                    )
                    need(
                        value["n"] >= table[key].get("head", {"n": 0})["n"], "P15 a record never goes back", line, brief
                    )
                table[key].pop(name, None) if value is None else table[key].update({name: value})
                touched.add(key)
            if page["state"] == "current":
                for key in members[group]:
                    head = table[key].get("head", {"n": 0, "firstPage": 0, "data": {}, "purged": False})
                    need(
                        head["n"] >= (len(journals[key]) if page["last"] and drained else floor(page, key)),
                        "P15 a current reader lacks no change",
                        key,
                        head,
                        floor(page, key),
                        brief,
                    )
                    if key in touched or page["last"]:
                        wanted = head["data"] | {
                            f"j{1000000 + number}": True for number in range(head["firstPage"], head["n"] // 8)
                        }
                        found = {name: name[0] == "j" or value for name, value in table[key].items() if name != "head"}
                        lags = head["purged"] and not (page["last"] and page["t0"] > journals[key][-1]["t1"] + 30)
                        need(
                            wanted.items() <= found.items() if lags else wanted == found,
                            "P15 a current reader has exactly the records",
                            key,
                            head,
                            sorted(wanted.items() ^ found.items(), key=str),
                            brief,
                        )
                touched = set()
