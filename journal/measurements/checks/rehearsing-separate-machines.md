# Rehearsing the runs on separate machines

Status: latest.

[The scripts](../../../testing/machines/README.md) were tried on one overloaded machine, with a loopback address for each host, at 100 to 300 orders a second. That shows that their steps work, and no time in it means anything.

| Row | Result |
|---|---|
| `lost-small-site` | Five followers took over from SeaweedFS, clients moved by themselves, and the audit was clean. |
| `cheap-disks`, `week`, `ten` | Clean audits. No disk was capped, and no memory held back. |
| `real-peak` | Fifteen nodes lost a zone and became whole again, with a clean audit. |

- **Fifteen new nodes took over two minutes to attach to SeaweedFS,** and their effects waited meanwhile. We blamed `NameIndex`, where a writer that had lost tried each version in turn. It now goes on from the end, which is 3 writes for 16 in its test, but the start was no quicker. The scripts now wait for the archive before they offer load.
- SeaweedFS's first server made the other machines' volumes on its own disk while they used the same ports. That would have filled one disk, and may explain the slow start. They now use other ports.
- A client that is given five addresses of the main site and four of the standby starts with the first, and follows the take-over with no restart.
- A load that failed while it registered customers left all machines waiting for ever. Any load's end now ends the run.
