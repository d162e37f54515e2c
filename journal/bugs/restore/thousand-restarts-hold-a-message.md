# A thousand sound restarts make a message unknown

Status: open.

**Found by** a model that compared the guarantees with those of earlier releases. It is what remains of [the same after eight](eight-restarts-hold-a-message.md).

**How it shows.** Every member of a group restarts over 1,000 times, as a lone node does in a crash loop, and another group hears nothing from it meanwhile. A message to that group which is older than the last 1,000 restarts becomes unknown. Nothing is lost or runs twice, and `semel messages repeat` sends it.

**Cause.** The sender has forgotten the restart that followed the target's last batch, so the target cannot tell whether that one lost entries.

**Not built.** With no bound, the list grows in every checkpoint of a node that crashes in a loop, and in the end fits in no batch. Believing a forgotten restart could run a message twice. The sender could drop just those restarts that no target needs, if it stored the last one that each target has heard of.

**Test.** `RestartedMessagesTest.aMessageThatStaysOpenThroughMoreSoundRestartsThanAreKeptRuns` is expected to fail.
