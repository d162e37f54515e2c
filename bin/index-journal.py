#!/usr/bin/env python3
"""Writes the journal's three indexes from its pages' titles and status lines. With --check, fails if one is stale.

journal/README.md says where a page goes, and what its status may be.
"""

import re
import sys
from pathlib import Path

JOURNAL = Path(__file__).resolve().parent.parent / "journal"
# An index lists each area's pages in this order of statuses.
STATUSES = {
    "decisions": ["in force", "partly replaced", "replaced", "rejected"],
    "measurements": ["latest", "superseded"],
    "bugs": ["open", "accepted", "fixed", "obsolete"],
}


def row(page: Path, statuses: list[str]) -> tuple[int, str]:
    head = re.match(rf"# (.+)\n\nStatus: ({'|'.join(statuses)})\b", page.read_text("utf-8"))
    if not head:
        sys.exit(f"{page} must begin with its title, an empty line, and 'Status: ' with one of {statuses}.")
    title, status = head.groups()
    return statuses.index(status), f"| [{title}]({page.parent.name}/{page.name}) | {status} |\n"


def index(kind: str) -> str:
    text = f"# {kind.capitalize()}\n\n`bin/index-journal.py` writes this page. [The journal](../README.md) explains the statuses.\n"
    for area in sorted({page.parent for page in (JOURNAL / kind).glob("*/*.md")}):
        rows = sorted(row(page, STATUSES[kind]) for page in area.glob("*.md"))
        text += f"\n## {area.name.capitalize()}\n\n| Page | Status |\n|---|---|\n" + "".join(line for _, line in rows)
    return text


def main() -> None:
    for page in JOURNAL.rglob("*.md"):
        parts = page.relative_to(JOURNAL).parts
        if page.name != "README.md" and (len(parts) != 3 or parts[0] not in STATUSES):
            sys.exit(f"{page} is in no index. Move it to journal/KIND/AREA/, where KIND is one of {list(STATUSES)}.")
    for kind in STATUSES:
        path = JOURNAL / kind / "README.md"
        if "--check" not in sys.argv:
            path.write_text(index(kind), "utf-8")
        elif path.read_text("utf-8") != index(kind):
            sys.exit(f"{path} is stale. Run bin/index-journal.py.")


if __name__ == "__main__":
    main()
