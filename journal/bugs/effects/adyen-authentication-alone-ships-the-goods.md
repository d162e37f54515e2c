# An authentication at Adyen read as a payment

Status: fixed.

**Found by** an outside check by a model, with a mock on real nodes.

**How it showed.** A `/payments` with `authenticationOnly` succeeded, and its chain shipped the goods. Nothing was authorised.

**Cause.** `AuthenticationFinished` and `AuthenticationNotRequired` were listed beside `Authorised`, since the specification calls all three final.

**Fix.** Both are unknown. An application that only authenticates adds a `done` rule.

**Test.** `PresetOperationsTest`. Its two rows for these results had demanded a success.
