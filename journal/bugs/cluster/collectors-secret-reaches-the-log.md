# A tracing collector's secret reached the log

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** A collector answered 401 and quoted its key, and the node's output had that key.

**Cause.** OpenTelemetry's exporter logs a failed reply's body through `java.util.logging`.

**Fix.** That library's records go to a handler that logs only the status, or the class of the exception.

**Test.** `ExporterLogTest`.
