# A file with no settings reset them all

Status: fixed.

**Found by** a model that did not write the rule, with settings files as people save them. No release had it.

`semel deploy --settings FILE` took an empty file for no settings, so every one would take its default. A failed `--show-settings > FILE` leaves such a file, as does the manual's `kubectl exec` without `-i`. A cluster file is one too, once the operator has deleted its tables as the manual allows.

**Fix.** A file with no `settings`, or with only the outbox's, is refused. An empty table still removes them all.

**Test.** `SettingsFindingsTest.aFileThatSaysNothingOfSettingsDoesNotRemoveThemAll`.
