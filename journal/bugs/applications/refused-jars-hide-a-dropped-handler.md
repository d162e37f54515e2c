# Nodes that refuse their jars do not see a dropped handler

Status: open.

**Found by** [a model that read the code](../../measurements/checks/trying-values-and-settings.md), and shown by the test below.

**How it shows.** While no node can load its jars, `semel deploy` takes jars that lack a handler, and asks for no `--drop`. That handler's outcomes then wait until it is back.

**Cause.** `DroppedParts` compares the next jars with those that are loaded.

**Not built.** Asking for `--drop` whenever nothing is loaded would put that option into every mending deployment, where it would hide the real case as well. The handlers' names would have to be logged with each deployment.

**Test.** `NodeJarsTest.aNodeThatRunsNoJarsStillNamesWhatTheNextOnesLack` is expected to fail.
