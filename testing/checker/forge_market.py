"""Planted errors for the rules of check_market.py, in the form that forge.py describes."""

from collections.abc import Callable
from typing import Any

from records import Json, pick


def forgeries(record: Json) -> dict[str, Callable[[], Any]]:
    def one(kind: str, test: Callable[[Json], Any]) -> Any:
        return pick(each for each in reversed(record["clients"]) if each["e"] == kind and test(each))

    def changed(event: Json, change: Callable[[list[Json]], list[Json]]) -> Any:
        return event, event | {"found": change(event["found"])}

    def final_list() -> Any:
        return one("keys", lambda each: each["last"] and len({it["since"] for it in each["found"]}) > 1)

    def paid() -> Any:
        return one("runs", lambda each: each["last"] and "order -> paid" in str(each["found"]))

    def without_deed(start: str) -> Any:
        return changed(
            paid(), lambda runs: [run | {"did": [it for it in run["did"] if not it.startswith(start)]} for run in runs]
        )

    def lagging() -> Any:
        """An early listing that lacks an order, whose state was read before it too."""
        last = final_list()
        listing = last | {"last": False, "found": last["found"][1:], "t0": 2, "t1": 3}
        read = one("state", lambda each: each["last"] and each["order"] == last["found"][0]["key"])
        return None, listing, read | {"last": False, "t0": 0, "t1": 1}

    def verdict(path: str) -> Any:
        return one("verdict", lambda each: each["order"] == paid()["order"] and each["path"] == path)

    def series() -> Any:
        return one("series", lambda each: each["runs"] and each["runsAtStop"] < 0)

    def dropped_only() -> bool:
        restores = [each for each in record["faults"] if each["e"] == "restore"]
        return any(each["at"] for each in restores) and all(each["kind"] != "lossy" for each in restores)

    return {
        "K0": lambda: (paid(),),
        "K1 a list ends": lambda: changed(final_list(), lambda keys: keys[1:]),
        "K1 a list ends with": lambda: changed(final_list(), lambda keys: [*keys, keys[-1] | {"key": paid()["order"]}]),
        "K1 every": lambda: (final_list(),),
        "K2 a list is": lambda: changed(final_list(), lambda keys: keys[::-1]),
        "K2 a list never": lagging,
        "K3": lambda: without_deed("order -> paid"),
        "K4": lambda: (None, paid() | {"last": False, "t0": paid()["t1"] + 1, "found": paid()["found"][1:]}),
        "K5": lambda: changed(paid(), lambda runs: [run for run in runs if run["ran"] != "scan"]),
        "K6": lambda: (verdict("/captures"), verdict("/captures") | {"n": -1}),
        "K7": lambda: without_deed("calls courier"),
        "K8": lambda: (verdict("/events/shipping"), verdict("/events/shipping")),  # It moves to the record's end.
        "K9": lambda: (verdict("/captures"), verdict("/captures") | {"status": 402}),
        "K10": lambda: (stock := one("stock", bool), stock | {"left": stock["left"] + 1}),
        "K11": lambda: (None, verdict("/captures") | {"n": -1, "key": "another"}),
        "K12": lambda: (None, {"e": "reuse"}),
        "K13": lambda: dropped_only() and (None, verdict("/captures") | {"path": "/unlisted", "n": -1, "key": "k"}),
        "K14 a schedule": lambda: (series(), series() | {"runs": series()["runs"][1:]}),
        "K14 a schedule runs": lambda: (series(), series() | {"runs": series()["runs"] * 2}),
        "K14 a schedule runs once": lambda: (series(), series() | {"runsAtStop": 0}),
        "K14 no": lambda: (series(), series() | {"runs": [[due, 0] for due, _ in series()["runs"]]}),
        "K15": lambda: (None, one("overstep", bool) | {"s": 200}),
        "too few lists": lambda: ([each for each in record["clients"] if each["e"] == "keys" and not each["last"]],),
    }
