# Field names of refused commands filled the heap

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** A thousand refused commands with long, new field names killed a node with a heap of 512 MB.

**Cause.** Jackson's factory keeps thousands of the names that it has parsed, however long they are.

**Fix.** Each input, record and provider's reply is parsed with a factory of its own, whose names go with it.

**Cost.** A small table is allocated for each document, and names are decoded each time.

**Test.** `ValueJsonTest.theNamesOfFieldsAreNotKeptAfterTheyAreBound`.
