# `semel deploy` says that nothing was deployed after an attempt in doubt

Status: fixed.

Fixed.

**Found by** a model, reading the code. It was not shown on real nodes.

**Cause.** A proposal that gets no answer is repeated. If the first had committed, and the repeat was refused because the archive had failed or a later deployment had come,
the command still said "nothing was deployed".

**Fix.** It says that only if the first attempt is refused. After a later one it says that the jars may have been deployed.

**Test.** `DeployerTest`.
