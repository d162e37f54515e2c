# After a deployment, a restart takes a misspelt setting

Status: open.

**Found by** a model, testing from outside.

With `refund_limit` for `refund-limit`, restarted nodes warned, and served the default of 1,000,000.

**Cause.** `NodeJars.start` looks for slips only until the second deployment, since after a rollback the file has settings that only the later jar reads. Looking always would widen [the opposite bug](next-jars-setting-stops-a-restart.md).

**Not yet tried.** Keeping with a deployment the names of the settings that it was given, and refusing only if one of those is gone.

**Test.** `NodeJarsTest.aMisspeltSettingStopsANodeAfterADeploymentToo`. It is expected to fail.
