#!/usr/bin/env python3
"""Writes a folder that holds all that the machines of some rows need, apart from Java and Python."""

import argparse
import json
import random
import secrets
import shutil
import subprocess
from dataclasses import replace
from pathlib import Path

from rows import ROLES, ROWS, SERVICES, Plan, Row

HERE = Path(__file__).resolve().parent
ROOT = HERE.parent.parent
SECURITY = '[security]\ndirectory = "certs"'
THIRD_PARTY = """kind = "idempotency-key"
provider = "http-status"
key-lifetime = "10m"
http = "2"
timeout = "5s"
concurrency = 65536"""


def copy_programs(bundle: Path) -> None:
    subprocess.run([ROOT / "bin/larkfield", "--help"], check=True, stdout=subprocess.DEVNULL)
    for folder in ("bin", "lib"):
        shutil.rmtree(bundle / folder, ignore_errors=True)
        (bundle / folder).mkdir(parents=True)
    for file in [
        *(ROOT / "bin").glob("node-*.options"),
        *(ROOT / "bin" / it for it in ("semel", "larkfield", "launch.sh")),
    ]:
        shutil.copy(file, bundle / "bin")
    target = ROOT / "testing/lab/target"
    for jar in [*target.glob("*.jar"), *target.glob("lib/*.jar")]:
        if not jar.name.startswith("semel-larkfield-"):
            shutil.copy(jar, bundle / "lib")
    for file in [ROOT / "examples/larkfield-plain/target/larkfield.jar", *HERE.glob("*.py")]:
        shutil.copy(file, bundle)


def node_tables(plan: Plan, members: dict[int, str], zones: int = 0) -> list[str]:
    return [
        f'[[nodes]]\nid = {number}\nhttp = "{host}:{plan.port("http")}"\npeer = "{host}:{plan.port("peer")}"'
        + (f'\nzone = "zone-{number % zones}"' if zones else "")
        for number, host in members.items()
    ]


def cluster_file(plan: Plan, role: str, key: str) -> str:
    retention = f'"{plan.row.retention_seconds}s"'
    tables = [
        f'applications = ["../../larkfield.jar"]\nidempotency-retention = {retention}',
        *(["groups = 8\nloops = 1"] if plan.is_rehearsal else []),
        f"[settings.larkfield]\nretention = {retention}",
        SECURITY,
        *node_tables(plan, plan.members(role), plan.row.zones),
    ]
    for offset, service in enumerate(SERVICES):
        urls = [f"https://{host}:{plan.first_port + offset}" for host in plan.hosts["services"]]
        kind = THIRD_PARTY if service in ("payment", "courier") else 'kind = "fenced"'
        tables.append(
            f'[destinations.{service}]\nurls = {json.dumps(urls)}\n{kind}\ntls.authority = "certs/ca.pem"\n'
            'headers.authorization = "Bearer ${file:certs/client.token}"'
        )
    if "archives" in plan.hosts:
        tables.append(
            f'[backup]\nurl = "s3://semel/archive"\nendpoint = "http://{plan.hosts["archives"][0]}:{plan.port("s3")}"\n'
            f'region = "us-east-1"\naccess-key = "lab"\nsecret-key = "{key}"\nkey = "{key}"\nretention = "{plan.row.archive_retention}"'
        )
    return "\n\n".join(tables) + "\n"


def write_row(bundle: Path, name: str, plan: Plan) -> None:
    folder = bundle / "rows" / name
    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir(parents=True)
    plan.write(folder / "plan.json")
    key = secrets.token_hex(20)
    for role in ("nodes", "standby"):
        if role in plan.hosts:
            (folder / f"{role}.toml").write_text(cluster_file(plan, role, key))
    # The services get certificates as if they were nodes from 101 on.
    holders = plan.members("nodes") | plan.members("standby") | dict(enumerate(plan.hosts["services"], 101))
    (folder / "certs.toml").write_text("\n\n".join([SECURITY, *node_tables(plan, holders)]) + "\n")
    subprocess.run(
        [bundle / "bin/semel", "certs", "--config", folder / "certs.toml"], check=True, stdout=subprocess.DEVNULL
    )
    if "archives" in plan.hosts:
        identity = {"name": "lab", "actions": ["Admin"], "credentials": [{"accessKey": "lab", "secretKey": key}]}
        (folder / "identities.json").write_text(json.dumps({"identities": [identity]}))
        weed = shutil.which("weed")
        if weed is None:
            raise SystemExit(f"{name} needs SeaweedFS: put `weed` on the path")
        if not (bundle / "weed").exists():
            shutil.copy(weed, bundle)


def deal(row: Row, hosts: list[str]) -> dict[str, list[str]]:
    if len(hosts) < sum(row.counts.values()):
        raise SystemExit(f"--hosts needs {sum(row.counts.values())} names, for {row.counts}")
    left = iter(hosts)
    return {role: [next(left) for _ in range(row.counts[role])] for role in ROLES if role in row.counts}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("bundle", type=Path)
    parser.add_argument("rows", nargs="+", choices=ROWS)
    parser.add_argument("--hosts", required=True, help="names with commas, dealt out in the order " + ", ".join(ROLES))
    parser.add_argument("--first-port", type=int, default=9000)
    parser.add_argument(
        "--change", type=json.loads, default={}, help="""other fields for the rows, such as '{"rate": 60000}'"""
    )
    parser.add_argument("--rehearse", nargs=2, type=int, metavar=("RATE", "SECONDS"), help="in small, for one machine")
    options = parser.parse_args()
    copy_programs(options.bundle)
    for name in options.rows:
        row = replace(ROWS[name].rehearsal(*options.rehearse) if options.rehearse else ROWS[name], **options.change)
        plan = Plan(
            row,
            deal(row, options.hosts.split(",")),
            options.first_port,
            random.randrange(10**9),
            bool(options.rehearse),
        )
        write_row(options.bundle, name, plan)
        print(name, *(f"{role}={','.join(hosts)}" for role, hosts in plan.hosts.items()))


if __name__ == "__main__":
    main()
