# A distant bucket failed every deployment

Status: fixed.

**Found by** an outside check by a model, on real nodes.

**How it showed.** With 64 groups and a healthy bucket 150 ms away, every group ran the new jar after 75 s, and `semel deploy` exited with 1 after 308 s.

**Cause.** A proposal stored a manifest, which asked for each group's last checkpoint in turn. That outlasted the 30 s that the command waits, and each of its ten repeats stored another manifest first.

**Fix.** A deployment's manifest repeats the latest one's spans, which takes no request for any group, and the repeat of a committed deployment stores none. Wherever else each group must be asked, `Vault.forEachGroup` asks a bucket for 32 at once: in manifests, plans, `backup status`, `verify` and `attach`. A folder is still asked in turn. The deployment now takes 5 s. In one run with three nodes at that distance, on four busy cores, `backup attach` took 3 s, `backup status` 43 s and `backup verify --latest` 98 s, so those are still slow.

**Test.** `DistantArchiveTest` counts the serial requests of each, with 2 and 64 groups.
