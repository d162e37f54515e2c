package dev.semel.server.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.core.read.ListAppender;
import dev.semel.host.port.Loop;
import io.netty.util.concurrent.DefaultEventExecutor;
import java.util.List;
import java.util.concurrent.Phaser;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.slf4j.LoggerFactory;

@Isolated
class StallLogTest implements Loop {
  private final Logger logger = (Logger) LoggerFactory.getLogger(StallLog.class);
  private final ListAppender<ILoggingEvent> log = new ListAppender<>();
  private final DefaultEventExecutor watched = new DefaultEventExecutor();
  private final Phaser gate = new Phaser(2);
  private Runnable due;

  @BeforeEach
  void listen() {
    log.start();
    logger.addAppender(log);
  }

  @AfterEach
  void end() {
    gate.forceTermination();
    logger.detachAppender(log);
    var _ = watched.shutdownGracefully();
  }

  @Test
  void aStuckLoopIsLoggedOnceWithItsStack() {
    watched.execute(this::holdTheLoop);
    gate.arriveAndAwaitAdvance();
    new StallLog(this, List.of(watched)).watch();
    for (int period = 0; period < 30; period++) {
      due.run();
    }
    assertThat(log.list)
        .filteredOn(event -> event.getThrowableProxy() != null)
        .map(event -> ThrowableProxyUtil.asString(event.getThrowableProxy()))
        .singleElement()
        .asString()
        .contains("holdTheLoop");
  }

  @Test
  void aProcessThatStoodStillSaysSo() throws InterruptedException {
    new StallLog(this, List.of()).watch();
    Thread.sleep(450);
    due.run();
    assertThat(log.list).singleElement().asString().contains("stood still", "collector");
  }

  private void holdTheLoop() {
    gate.arriveAndAwaitAdvance();
    gate.arriveAndAwaitAdvance();
  }

  @Override
  public void execute(Runnable task) {
    task.run();
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    due = task;
  }
}
