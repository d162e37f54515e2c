# A layout and a vocabulary that a newcomer can read

Status: partly replaced by [Five modules in place of the engine](modules-of-the-engine.md).

## The problem

A review of 1.0.0 found four folders of 23 to 40 types each, 19 class names that meant two or more things, and some 70 private
words (`Seat`, `Wishes`, `Lobby`, `Witness`, `Tip`) where the field has its own. `storage` depended on `engine`, and the server's
module held the command line. The data path and the store are to be rewritten next, and should not inherit that.

## How it was done

The moves and renames were made by a throwaway program on the compiler's tree API, from a table of old and new names. That
renamed by symbol and not by text, and made public only the members that a new package boundary cut. It could be run again on
each new commit, so the move was rehearsed while other work went on, and took one minute when its turn came. Seeds 1 to 600
gave the digest `b70a9a540fd22667` before and after.

| Option | Why not, or why |
|---|---|
| Row types in `base` | They need fastutil, which the published client would then carry. They have a module of their own, `rows`. |
| Row types in `storage` | The engine would depend on RocksDB's module |
| Keep `Role` sealed | Outside a Java module, a sealed type's subtypes must share its package. Folders for commit, view change and recovery were worth more. |
| A package for snapshots in `host` | They and `Group` call each other, and the store's rewrite replaces them |
| The server's fixtures as a test jar | A build that skips tests then cannot resolve it. Both modules compile one folder of fixtures. |
| Rename `host` to `cluster` | It holds one node's replicas, not a cluster. Renaming `node` to `server` was enough to tell them apart. |

Splitting the outbox needed one real change first. An effect pointed at its queue, which put nearly every class of the outbox in
one cycle. It now knows only its destination's number.

## The experiments

The Java under `experiments/` was compiled against internals, and is gone. Commit `dfd883a` is the last that has it, and
`b2a142f` the last at which it was run. Other pages of this journal use the names and paths of their time.
