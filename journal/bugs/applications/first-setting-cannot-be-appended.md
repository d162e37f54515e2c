# The manual's way to add a setting failed for the first one

Status: fixed.

**Found by.** An outside check by a model, on real processes.

**How it showed.** With no settings deployed, a line that was appended to the output of `--show-settings` made it invalid TOML.

**Cause.** The output was `settings = {}`, and TOML lets no later line add to an inline table.

**Fix.** It is now a comment. As with any file that has no jar's settings, `--settings` refuses it unchanged.

**Test.** `DeployTest.namingNoJarNeverBringsAReplacedOneBackAndAFirstSettingCanBeAppended`.
