package dev.semel.server.rehearsal;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.turbo.TurboFilter;
import ch.qos.logback.core.spi.FilterReply;
import org.slf4j.LoggerFactory;
import org.slf4j.Marker;

/** Keeps a rehearsal's faults out of the log, where an operator would take them for real ones. */
final class MutedThreads extends TurboFilter {
  private static final ThreadLocal<Boolean> MUTED = new InheritableThreadLocal<>();

  static {
    ((LoggerContext) LoggerFactory.getILoggerFactory()).addTurboFilter(new MutedThreads());
  }

  private MutedThreads() {}

  /** Mutes this thread until the result is closed, and for good those that it starts meanwhile. */
  static AutoCloseable begin() {
    MUTED.set(true);
    return MUTED::remove;
  }

  @Override
  public FilterReply decide(
      Marker marker, Logger logger, Level level, String format, Object[] values, Throwable cause) {
    return MUTED.get() == null ? FilterReply.NEUTRAL : FilterReply.DENY;
  }
}
