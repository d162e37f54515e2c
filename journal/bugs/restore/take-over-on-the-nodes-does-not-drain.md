# A take-over with only the node token lost acknowledged commands

Status: fixed.

**Found by** a model that tested from outside.

**How it showed.** A busy, secured cluster was taken over by commands that ran on the new nodes, as the manual says. The old nodes were neither drained nor told of the seal, and their last acknowledged commands were lost.

**Cause.** Both requests needed the operator token, which nodes are not given. Their 403 was only a warning.

**Fix.** The node token suffices. With a lesser one, the take-over is refused before its seal, since it cannot ask the old nodes as witnesses.

**Test.** `OpenApiTest` compares the routes' tokens with the manual's.
