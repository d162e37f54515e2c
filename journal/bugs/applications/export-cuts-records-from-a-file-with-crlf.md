# An export cut records from a file with CRLF

Status: fixed.

**Found by** an outside check by a model.

**How it showed.** After an editor had saved the file, the next `export --output` exited with 0, and left 595 of 600 records and a broken line.

**Cause.** It counted one byte for each line's end, and cut the file at that count. The check also suspected that a power cut can leave zeros before the last cursor, which were passed over.

**Fix.** Each byte of a line's end is counted. Reading stops at zeros, so the export goes on from the cursor before them.

**Test.** `ExportFileTest`. The zeros were written by the test, and not seen after a real power cut.
