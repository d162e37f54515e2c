# A removed application's flows keep their outcomes

Status: open.

**Found by** reading, and shown by the test below.

**How it shows.** A deployment drops an application while a join or another library awaits a call. The outcome stays pending, and `discard` refuses it. Its advice to purge the key needs a handler too.

**Cause.** No flow may be left waiting for good, and the rule does not ask whether the flow still exists.

**Not built.** Allowing it while the application is absent is one line, but a rollback would then bring back a flow that never ends. Nothing is lost as it is.

**Test.** `JoinsTest.anOperatorCanDiscardTheOutcomesOfAnApplicationThatIsGone` is expected to fail.
