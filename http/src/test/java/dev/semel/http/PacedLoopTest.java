package dev.semel.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.base.ThreadAbandoned;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.Future;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class PacedLoopTest {
  private final EventLoopGroup loops = Transport.loops("paced", 1);
  private final PacedLoop loop = (PacedLoop) loops.next();

  @AfterEach
  void stop() {
    loops.shutdownGracefully(0, 1, SECONDS);
  }

  @Test
  void aTurnEndsAfterItsTasksAndTheNextEndNeedsNoInput() {
    List<String> steps = new ArrayList<>();
    CompletableFuture<List<String>> done = new CompletableFuture<>();
    loop.execute(
        () -> {
          loop.atEndOfTurn(
              () -> {
                steps.add("end");
                loop.atEndOfTurn(() -> done.complete(steps));
                loop.execute(() -> steps.add("flush"));
              });
          loop.execute(() -> steps.add("task"));
        });

    assertThat(done.join()).containsExactly("task", "end", "flush");
  }

  @Test
  void aTurnGoesOnAfterTheTasksThatCameMeanwhileAndBeforeTheNextOneEnds() {
    List<String> steps = new ArrayList<>();
    CompletableFuture<List<String>> done = new CompletableFuture<>();
    loop.execute(
        () ->
            loop.atEndOfTurn(
                () -> {
                  loop.atEndOfTurn(() -> done.complete(List.copyOf(steps)));
                  loop.laterInTurn(
                      () -> {
                        steps.add("first slice");
                        loop.laterInTurn(() -> steps.add("second slice"));
                        loop.execute(() -> steps.add("second answer"));
                      });
                  loop.execute(() -> steps.add("first answer"));
                }));

    assertThat(done.join())
        .containsExactly("first answer", "first slice", "second answer", "second slice");
  }

  @Test
  void timersWaitUntilAPacedTurnHasEnded() {
    loop.setInterval(1);
    List<String> steps = new ArrayList<>();
    CompletableFuture<List<String>> done = new CompletableFuture<>();
    Runnable lastTurn =
        () -> {
          loop.schedule(() -> done.complete(List.copyOf(steps)), 0, SECONDS);
          loop.atEndOfTurn(
              () -> {
                steps.add("seal");
                loop.execute(() -> steps.add("answer"));
              });
        };
    loop.execute(() -> loop.atEndOfTurn(lastTurn));

    assertThat(done.join()).containsExactly("seal", "answer");
  }

  @Test
  void aNudgeRunsASleepingLoopsTasksAndBeginsNoTurn() throws Exception {
    Thread thread = loop.submit(Thread::currentThread).get();
    loop.setInterval(SECONDS.toNanos(50));
    while (thread.getState() != Thread.State.TIMED_WAITING) {
      loop.execute(() -> {});
      Thread.sleep(10);
    }
    CompletableFuture<Void> ended = new CompletableFuture<>();

    Future<?> task = loop.submit(() -> loop.atEndOfTurn(() -> ended.complete(null)));
    loop.nudge();
    task.sync();
    task = loop.submit(() -> {});
    loop.nudge();
    task.sync();

    assertThat(ended).isNotDone();
  }

  @Test
  void theLoopGoesOnInNewThreadsAndThoseThatWakeDoNotDisturbIt() throws Exception {
    List<String> steps = new ArrayList<>();
    BlockingQueue<Thread> stuck = new LinkedBlockingQueue<>();
    CompletableFuture<Void> cure = new CompletableFuture<>();
    CompletableFuture<Thread> last = new CompletableFuture<>();
    loop.execute(
        () -> {
          loop.atEndOfTurn(
              () -> {
                steps.add("end");
                if (steps.size() <= 2) {
                  loop.execute(() -> steps.add("queued"));
                  stuck.add(Thread.currentThread());
                  cure.join();
                  ThreadAbandoned.raise();
                }
              });
          loop.atEndOfTurn(() -> last.complete(Thread.currentThread()));
        });
    Thread first = stuck.take();
    loop.replaceThread(first);
    Thread second = stuck.take();
    loop.replaceThread(second);
    Thread third = last.join();
    cure.complete(null);
    second.join();

    assertThat(Stream.of(first, second, third).map(loop::inEventLoop))
        .containsExactly(false, false, true);
    assertThat(loop.schedule(() -> steps, 1, MILLISECONDS).get())
        .containsExactly("end", "end", "end", "queued", "queued");
    assertThat(busyNanosWhileAccepting()).isPositive();
    loops.shutdownGracefully(0, 1, SECONDS).sync();
    first.join();
    third.join();
  }

  @Test
  void waitingIsNotWork() throws InterruptedException {
    loop.submit(() -> {}).sync();
    long before;
    do {
      before = loop.busyNanos();
      Thread.sleep(1);
    } while (loop.busyNanos() != before);

    assertThat(before).isPositive();
  }

  /** This rests on when Netty asks its questions, so it must be seen to hold after an upgrade. */
  @Test
  void workCountsWhileASocketsHandlerIsStillRunning() throws Exception {
    assertThat(busyNanosWhileAccepting()).isGreaterThanOrEqualTo(1_000);
  }

  private long busyNanosWhileAccepting() throws Exception {
    CompletableFuture<Long> seen = new CompletableFuture<>();
    Channel listener =
        new ServerBootstrap()
            .group(loop)
            .channel(Transport.serverChannel())
            .handler(
                new ChannelInboundHandlerAdapter() {
                  @Override
                  public void channelRead(ChannelHandlerContext context, Object accepted) {
                    long before = loop.busyNanos();
                    for (long start = System.nanoTime(); System.nanoTime() - start < 1_000; ) {
                      Thread.onSpinWait();
                    }
                    seen.complete(loop.busyNanos() - before);
                    context.fireChannelRead(accepted);
                  }
                })
            .childHandler(new ChannelInboundHandlerAdapter())
            .bind(InetAddress.getLoopbackAddress(), 0)
            .sync()
            .channel();

    int port = ((InetSocketAddress) listener.localAddress()).getPort();
    try (Socket caller = new Socket(InetAddress.getLoopbackAddress(), port)) {
      assertThat(caller.isConnected()).isTrue();
      return seen.join();
    }
  }
}
