# The PostgreSQL guide kept a record's old value

Status: fixed.

**Found by** a model, reading the guide.

**How it showed.** An order was paid by a change that also stored a zero character. The table went on listing it as unpaid.

**Cause.** `jsonb` cannot hold that character. The procedure set the whole line aside, and left the row as it was.

**Fix.** Such a line is still set aside, and the row's value becomes null. Replacing the character would have stored what the user never wrote.

**Test.** `ExportGuideTest`.
