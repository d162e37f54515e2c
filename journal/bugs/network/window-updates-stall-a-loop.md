# Window updates froze a loop

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** One connection with 60,000 blocked streams sent a megabyte of `WINDOW_UPDATE` frames. Health checks took over
10 s.

**Cause.** Every such frame, and every `SETTINGS` frame with a window, walked all blocked streams.

**Fix.** They are walked once, at the end of the read.

**Cost.** A ping's answer can now pass the data that an earlier frame of its read admits. The tests' peer pings twice for that
reason.

**Test.** `FlowControlTest`.
