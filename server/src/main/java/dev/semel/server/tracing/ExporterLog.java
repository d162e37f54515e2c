package dev.semel.server.tracing;

import java.util.logging.Handler;
import java.util.logging.Level;
import java.util.logging.LogRecord;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs the exporter's failures without its words, since it quotes replies that may echo a secret.
 */
final class ExporterLog extends Handler {
  private static final Logger LOG = LoggerFactory.getLogger(ExporterLog.class);
  private static final Pattern STATUS = Pattern.compile("status code ([0-9]{3})");

  /** A logger forgets its settings once nothing refers to it. */
  private static final java.util.logging.Logger LIBRARY =
      java.util.logging.Logger.getLogger("io.opentelemetry");

  static void install() {
    LIBRARY.setUseParentHandlers(false);
    LIBRARY.setLevel(Level.WARNING);
    LIBRARY.addHandler(new ExporterLog());
  }

  @Override
  public void publish(LogRecord record) {
    Matcher status = STATUS.matcher(String.valueOf(record.getMessage()));
    String cause =
        record.getThrown() == null
            ? record.getLoggerName()
            : record.getThrown().getClass().getName();
    LOG.warn(
        "spans did not reach the collector: {}", status.find() ? "HTTP " + status.group(1) : cause);
  }

  @Override
  public void flush() {}

  @Override
  public void close() {}
}
