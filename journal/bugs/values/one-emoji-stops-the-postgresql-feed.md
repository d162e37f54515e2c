# One emoji stopped the manual's feed into PostgreSQL

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** In a database with the encoding SQL_ASCII, the table got no further row of a group after one value with an emoji. Each restart failed at the same line.

**Cause.** PostgreSQL raises `feature_not_supported` for a Unicode escape that it cannot convert, and the recipe caught only two other classes of error.

**Fix.** The recipe catches that class too, so the line goes to `rejected`. The page says which encoding holds every value.

**Test.** `ExportGuideTest`, with both encodings.
