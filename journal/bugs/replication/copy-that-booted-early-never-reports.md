# A copy that booted beside a majority of originals never reported

Status: fixed.

**Found by.** A model, testing from outside.

**How it showed.** One folder of three was moved, and the primary's too while the first still caught up. All were up and one had kept running, yet the
group stayed down.

**Cause.** A copy decided once, as its recovery ended, whether the group needed its log.

**Fix.** A copy always reports its log, once a majority has announced the view.

**Cost.** One small message in each view change.

**Test.** `RestartWaitTest.aCopyThatBootedBesideAMajorityOfOriginalsReportsOnceTheyAreTooFew`.
