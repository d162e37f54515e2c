# The TypeScript client missed a successor at a new address

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** A backup got a new address, and took over from a frozen primary. Calls waited for their whole deadline, and failed.

**Cause.** The client asked the other nodes who led, but ignored the later map that their answers named. It fetched the map only after an attempt had ended.

**Fix.** Those answers cast doubt on the map as any other does, and a waiting call goes by the latest map.

**Test.** "a silent primary's successor is found at a new address", in `routing.test.ts`.
