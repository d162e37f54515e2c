# A parallel build left empty jars in Maven's repository

Status: fixed.

**Found by** a model, in the first run of `.ci/run` on a new machine: the build failed after 7 s with `zip file is empty` for two test libraries. Every later build failed too, since the empty files stayed.

**Cause.** Maven 3.8 downloads into one partial file for each artifact, so that it can resume. `bin/test` builds with a thread for each core, and runs several Mavens. Three threads fetched the same jar, and two of them moved an empty file over the finished one.

**Fix.** `.mvn/maven.config` turns resuming off, which gives each download a file of its own.

**Shown by** two Mavens of 32 threads that resolve the project into an empty repository, five times each way. With resuming they left 3, 4, 5, 3 and 2 empty files, and without it none. That needs the registry, so it is no test of the suite.
