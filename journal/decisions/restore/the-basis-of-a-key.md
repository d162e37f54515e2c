# The basis of a key

Status: in force.

## The problem

With `stable-names`, a run that is made again after a restore sends its call as a retry of its twin's. An outside check by a model showed three double charges in which the names were stable, and something else had changed: the jar, the destination's kind, or the key's lifetime.

## The rule

A restore stores a `KeyBasis`, from every state that it has read at or after the cut. A twin's call is a retry only if all of these hold, and is otherwise unknown.

- All those states, and the present one, have the same deployment: number, jars and settings.
- Its name was keyed in all of them. Its mark takes the shortest lifetime that any had.
- Its address is the same, as before.

If the length of the roots' periods has varied, it counts as unknown, as it already did beside an earlier lost history.

## Options

These were weighed by reasoning. None was measured.

| Rejected | Why |
|---|---|
| Pair the new call with the ledger's by its content | The new jar may change the content too, and an incomplete archive has no ledger. |
| Compare only the jars' digests | A setting can choose a path. And a rollback would hide a chain that other code had begun. |
| Trust no name that has ever had another kind | This was built first, and `SwappedRunsTest` refused it: a change long before the cut held calls for good. A kind that takes no key now counts if it is the name's newest, or has issued an effect since the cut. |
| Keep one basis for each restore | A timer's twin is ascribed to every earlier restore, so one deployment between two restores would end all trust. The one basis instead has a time after which the earlier lost histories had stopped. |

## Cost

With `stable-names`, more calls need an operator: those after a restore to before any deployment, even one that changed nothing, and those that are made again after a deployment in the restored cluster. The same holds for what is left of a restore by an earlier release, which stored no basis. A run with a twin hashes the deployment's fields. No other run pays anything.

## What it cannot see

A worker's code, and a deployment in a part that an incomplete archive has lost, leave no record. The operator's declaration covers those. Each group judges by its own log, so a message that crosses between groups in the moment in which they switch is judged by its target alone.
