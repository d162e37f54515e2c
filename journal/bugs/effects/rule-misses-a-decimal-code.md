# A rule missed a decimal code

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** The rule `is = "4.10"` missed `{"code":4.10}`, so a decline succeeded.

**Cause.** The reply's number was printed again as `4.1` before the comparison.

**Fix.** A number with a fraction or an exponent is also compared by value.

**Cost.** None.

**Test.** `ReplyRulesTest`, the rows with `4.10` and `1e3`.
