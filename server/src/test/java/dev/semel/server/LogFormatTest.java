package dev.semel.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.AsyncAppender;
import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.joran.JoranConfigurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.LoggingEvent;
import ch.qos.logback.core.OutputStreamAppender;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The shipped log format, given text such as a key or a service's reply could hold. */
class LogFormatTest {
  private static final String TEXT =
      "a\n2030-01-01T00:00:00.000Z WARN  an operator paused\rb\u0085c\u2028d\u009b2J\033[2J\u202e";

  @Test
  void aUsersTextNeitherStartsALineNorSteersATerminal() throws Exception {
    LoggerContext context = new LoggerContext();
    JoranConfigurator configurator = new JoranConfigurator();
    configurator.setContext(context);
    configurator.doConfigure(Node.class.getResource("/logback.xml"));
    Logger root = context.getLogger(Logger.ROOT_LOGGER_NAME);
    AsyncAppender queue = (AsyncAppender) root.getAppender("queued");
    var encoder = ((OutputStreamAppender<ILoggingEvent>) queue.getAppender("stderr")).getEncoder();
    Throwable failure = new IllegalStateException(TEXT, new IllegalArgumentException(TEXT));

    String plain =
        new String(encoder.encode(new LoggingEvent("", root, Level.WARN, TEXT, null, null)), UTF_8);
    String traced =
        new String(
            encoder.encode(new LoggingEvent("", root, Level.WARN, TEXT, failure, null)), UTF_8);
    context.stop();

    assertThat(plain).hasLineCount(1).endsWith("\n");
    List<String> lines = List.of(traced.split("\\R", 0));
    assertThat(lines.subList(1, lines.size())).allMatch(line -> line.startsWith("  "));
    assertThat(traced)
        .containsOnlyOnce("java.lang.IllegalStateException: a")
        .contains("\tat dev.semel.server.LogFormatTest")
        .doesNotContain("\033", "\u009b", "\u202e");
  }
}
