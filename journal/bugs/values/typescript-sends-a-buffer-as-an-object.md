# A Buffer was sent as an object

Status: fixed.

**Found by** an outside check by a model.

**How it showed.** A call's `body` was a `Buffer` with a form, and the service got `{"type":"Buffer","data":[…]}`.

**Cause.** The writer let every value convert itself by `toJSON`, as a `Date` does.

**Fix.** Bytes are refused wherever JSON is written, so the run fails and sends nothing. `text` carries a form.

**Test.** `json.test.ts`: "bytes are refused, and not written as an object".
