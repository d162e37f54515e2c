# A schedule ran late after an old worker had changed its zone

Status: fixed.

**Found by** a model that tried to break the stored wall times, on a real node with both TypeScript packages in turn. No release has it. The new package started a daily series in Tokyo, and the old one moved it to the same instant in UTC. That run was put off by nine hours.

**Cause.** The old library leaves the record of wall times as it is. The new one trusted it if the next instant was the same, and took Tokyo's offset for a change of UTC's rules.

**Fix.** The record names its zone, in both languages, and counts only for that zone.

**Tests.** `ScheduleTest.anotherZonesOffsetMovesNoTime`, and its twin in `flows.test.ts`.
