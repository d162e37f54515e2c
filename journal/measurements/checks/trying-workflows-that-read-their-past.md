# Trying to break workflows that read their past, and schedules as sets

Status: latest.

A model that wrote neither change read both, and tried them on real nodes with jars and workers.

## What held

| Trial | Result |
|---|---|
| A rolling upgrade from c083cef6f, of three nodes and three groups under 20 customers. The old release had left 80 orders in every state. One node went back once, both TypeScript packages took turns behind one URL, and two nodes were killed afterwards. | All 2,019 orders ended, in a jar and in a worker. No call was made twice or was missing, and each undo matched its call. |
| 20 schedules for every minute during that upgrade, half of which changed their expression and zone all the time | Each of the 40 times ran once. |
| 6,000 random expressions in nine zones around changes of daylight time, through the four libraries and without a node | Whatever an old library took has the same next six times, apart from `SUN-SUN`. Java and TypeScript agree on all. |

## What did not

All seven are fixed, and none is in a release.

- [A TypeScript undo got a copy of its item](../../bugs/applications/undo-gets-a-copy-of-its-item.md).
- [Undoing replaced a wait's value](../../bugs/applications/undoing-replaces-a-waits-value.md).
- [Large items hung a handler](../../bugs/applications/large-stage-hangs-its-handler.md).
- [Equal items with arrays stopped a workflow](../../bugs/applications/equal-arrays-stop-a-stage.md).
- [A filter stopped a retry](../../bugs/applications/filter-stops-items-with-optional-fields.md).
- [An old failure's retry got 409](../../bugs/applications/old-failure-over-the-inputs-list-gets-409.md).
- [A schedule trusted another zone's offset](../../bugs/applications/schedule-trusts-another-zones-offset.md).

## Not tried

Restores of open workflows, a wait's timeout during the upgrade, and a change of a zone's rules on a real node.
