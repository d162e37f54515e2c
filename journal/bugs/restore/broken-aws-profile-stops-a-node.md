# Another program's AWS profile stopped a node

Status: fixed.

An outside check by a model found it. With `output: json` in `~/.aws/config`, a node with a bucket did not start.

**Cause.** The client was given an empty profile, but the SDK parses the default files anyway while it builds one.

**Fix.** `NoProfiles` points the SDK at no file for the length of that build.

**Test.** `StoresTest.anotherProgramsProfileIsNotRead`.
