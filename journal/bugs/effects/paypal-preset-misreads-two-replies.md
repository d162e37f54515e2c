# PayPal's preset misreads two replies

Status: fixed.

Fixed.

**Found by** a model that did not write the code, with a mock on real processes. Neither reply was seen from PayPal itself.

**An expired token.** Clients' code shows that PayPal answers one with 401 and OAuth's `{"error": "invalid_token", "error_description": ...}`. The preset knew only the specification's
`AUTHENTICATION_FAILURE`. So each effect that met an expired token fell into doubt, and with no `account` the new token made it unknown. That reply is now a `retry`.

**Several payments in one purchase unit.** Only the first was looked at, so captures that were `DECLINED` and `COMPLETED` read as refused. An order with a second capture or authorization
is now unknown, as the manual said already.

**Test.** `ReplyRulesTest.inTheManual`.
