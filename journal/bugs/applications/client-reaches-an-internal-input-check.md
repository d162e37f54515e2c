# A client reached an internal command's input check

Status: fixed.

**Found by** a model, as the Java twin of [a fault of the TypeScript package](workers-differ-from-their-kit.md).

**How it showed.** A client that sent an internal command a body of the wrong shape got 400 with the shape's details, and not 404.

**Cause.** `Registry.internal` asked for the run's cause inside the handler, after the input had been bound.

**Fix.** It declares a `Registry.Internal`, which `Handlers.run` asks first. A tracked registry passes `internal` on as it is. An application's own registry that wraps handlers must do the same, or else its clients are refused only after the input check.

**Test.** `InternalCommandsTest.aClientGets404WhateverItsInput`.
