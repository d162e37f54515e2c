"""The runs that need separate machines. README.md says what each shows, and how it fits their disks."""

import json
from dataclasses import asdict, dataclass, field, replace
from pathlib import Path

ROLES = ("loads", "services", "nodes", "standby", "archives")
SERVICES = ("payment", "stock", "courier", "store", "notification")
FIRST_STANDBY_ID = 21

Step = tuple[float, str, list[float]]
"""A second after the warm-up, an action of play.py, and its nodes or its figure."""


@dataclass(frozen=True)
class Row:
    counts: dict[str, int]
    rate: int
    seconds: int
    retention_seconds: int = 60
    steps: list[Step] = field(default_factory=list)
    zones: int = 0
    archive_retention: str = "7d"
    heap_megabytes: int | None = None
    memory_megabytes: int | None = None
    load_options: list[str] = field(default_factory=list)

    def rehearsal(self, rate: int, seconds: int) -> "Row":
        """The same steps in a shorter time, with few helpers."""
        scale = seconds / self.seconds
        return replace(
            self,
            counts={role: n if role in ("nodes", "standby") else min(n, 2) for role, n in self.counts.items()},
            rate=rate,
            seconds=seconds,
            retention_seconds=max(60, round(self.retention_seconds * scale)),
            steps=[(round(second * scale), action, figures) for second, action, figures in self.steps],
            heap_megabytes=500,
            memory_megabytes=None,
        )


def ladder(nodes: int, rate: int) -> Row:
    steps: list[Step] = [(15 * step, "pace", [(6 + step) / 20]) for step in range(15)]
    counts = {"loads": 4, "services": 5, "nodes": nodes}
    return Row(counts, rate, 225, steps=steps, load_options=["--skew=0", "--shoppers=16"])


def lost_site(fill_seconds: int) -> Row:
    return Row(
        {"loads": 1, "services": 2, "nodes": 5, "standby": 5, "archives": 3},
        rate=40_000,
        seconds=fill_seconds + 240,
        retention_seconds=3600,
        steps=[(fill_seconds, "lose-site", [])],
        load_options=["--deadline=5s"],
    )


FIVE = {"loads": 2, "services": 2, "nodes": 5}
FIRST_ZONE: list[float] = [1, 4, 7, 10, 13]

ROWS = {
    "cheap-disks": Row(FIVE, 80_000, 270, steps=[(180, "kill", [2]), (210, "start", [2])]),
    "week": Row(
        FIVE,
        rate=40_000,
        seconds=900,
        retention_seconds=480,
        steps=[(600, "mark", []), (690, "kill", [2, 4]), (720, "mark", [])],
        heap_megabytes=1640,
        memory_megabytes=6400,
        load_options=["--customers=1800000"],
    ),
    "lost-site": lost_site(500),
    "lost-small-site": lost_site(100),
    "real-peak": Row(
        {"loads": 2, "services": 3, "nodes": 15, "archives": 6},
        rate=80_000,
        seconds=2460,
        retention_seconds=900,
        steps=[(1170, "pause", FIRST_ZONE), (1200, "destroy", FIRST_ZONE), (1230, "start", FIRST_ZONE)],
        zones=3,
        archive_retention="4m",
    ),
    "five": ladder(5, 200_000),
    "ten": ladder(10, 400_000),
    "control": Row(FIVE, 10_000, 180),
}


@dataclass(frozen=True)
class Plan:
    """A row on certain machines. Each uses the 200 ports from `first_port` on."""

    row: Row
    hosts: dict[str, list[str]]
    first_port: int
    seed: int
    is_rehearsal: bool

    def port(self, name: str) -> int:
        names = ("http", "peer", "load", "s3", "master", "filer", "volume", "other volume")
        return self.first_port + 10 + 2 * names.index(name)

    def members(self, role: str) -> dict[int, str]:
        return dict(enumerate(self.hosts.get(role, []), FIRST_STANDBY_ID if role == "standby" else 1))

    def urls(self, role: str) -> list[str]:
        return [f"https://{host}:{self.port('http')}" for host in self.hosts.get(role, [])]

    def loads(self) -> list[str]:
        return [f"{host}:{self.port('load')}" for host in self.hosts["loads"]]

    def ledgers(self) -> list[str]:
        return [f"{host}:{self.first_port + 100 + n}" for host in self.hosts["services"] for n in range(len(SERVICES))]

    def write(self, file: Path) -> None:
        file.write_text(json.dumps(asdict(self), indent=1))

    @staticmethod
    def read(file: Path) -> "Plan":
        fields = json.loads(file.read_text())
        return Plan(**fields | {"row": Row(**fields["row"])})
