package dev.semel.http.client;

import dev.semel.http.h2.FrameWriter;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Pings the server of an HTTP/2 connection, and gives the connection up if no answer comes. */
final class Liveness {
  /**
   * The silence timeout is counted in periodic checks. A pause of this process then counts as one
   * check, and does not drop a healthy connection.
   */
  private static final int SILENT_CHECKS = 4;

  /** How long a server has to show that it has read a request that has timed out. */
  private static final long DELIVERY_PROOF_MILLIS = 750;

  private final EventLoop loop;
  private final FrameWriter writer;
  private final Duration silenceTimeout;
  private final BooleanSupplier anyOpen;
  private final Consumer<String> giveUp;

  /** Nothing has been read since a request was sent. */
  private boolean awaitingRead;

  private int silentChecks;
  private boolean stopped;

  /** Pings are numbered. An answer shows that the server has read all that came before its ping. */
  private long lastPing;

  private long lastPingAnswered;

  /** {@code anyOpen} tells whether requests are open, and {@code giveUp} is told the reason. */
  Liveness(
      EventLoop loop,
      FrameWriter writer,
      Duration silenceTimeout,
      BooleanSupplier anyOpen,
      Consumer<String> giveUp) {
    this.loop = loop;
    this.writer = writer;
    this.silenceTimeout = silenceTimeout;
    this.anyOpen = anyOpen;
    this.giveUp = giveUp;
  }

  void start() {
    loop.schedule(this::check, silenceTimeout.toNanos() / SILENT_CHECKS, TimeUnit.NANOSECONDS);
  }

  void stop() {
    stopped = true;
  }

  void onSent() {
    awaitingRead = true;
  }

  void onRead() {
    awaitingRead = false;
    silentChecks = 0;
  }

  /**
   * A stream's reset travels behind its request, and so cannot withdraw one that is stuck in a
   * buffer. Only the connection's reset can, but that leaves every other request there in doubt.
   */
  void demandProofOfDelivery() {
    long ping = ++lastPing;
    writer.ping(false, ping);
    Runnable check =
        () -> {
          if (lastPingAnswered < ping) {
            giveUp.accept("a request timed out, and the server did not answer a ping");
          }
        };
    loop.schedule(check, DELIVERY_PROOF_MILLIS, TimeUnit.MILLISECONDS);
  }

  void onPingAnswered(long payload) {
    lastPingAnswered = Math.max(lastPingAnswered, payload);
  }

  /** Whether a request that has timed out may still be in a buffer. */
  boolean awaitsProof() {
    return lastPingAnswered < lastPing;
  }

  private void check() {
    if (stopped) {
      return;
    }
    if (awaitingRead || anyOpen.getAsBoolean()) {
      silentChecks++;
      if (silentChecks == 2) {
        awaitingRead = true;
        writer.ping(false, 0);
      } else if (silentChecks > SILENT_CHECKS) {
        giveUp.accept("silent for " + silenceTimeout.toMillis() + " ms");
      }
    }
    start();
  }
}
