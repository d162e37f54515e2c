package dev.semel.server.apps.remote;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.semel.base.LogLimiter;
import dev.semel.http.Headers;
import dev.semel.http.HttpRequest;
import dev.semel.http.HttpResponse;
import dev.semel.http.client.ClientOptions;
import dev.semel.http.client.HttpClient;
import dev.semel.http.client.HttpFailure;
import dev.semel.http.client.ResponseHandler;
import dev.semel.server.destinations.Secrets;
import dev.semel.server.settings.BadSetting;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Posts lines to a worker, which answers each with a line. The lines of one turn of a loop share a
 * request, and so do those that come while the worker is busy. Thread-safe.
 *
 * <p>One run can spoil a whole request, or keep it until it times out. So the lines of such a
 * request are repeated singly. Runs like one that has timed out are kept apart from the others, and
 * {@link SlowRuns} paces its repeats.
 */
final class WorkerClient {
  private static final Logger LOG = LoggerFactory.getLogger(WorkerClient.class);

  // The limits of each loop.
  private static final int MOST_REQUESTS = 8;
  private static final int MOST_SLOW_REQUESTS = 4;
  private static final int MOST_HELD_BYTES = 32 << 20;

  /** A probe follows a trial by one part in so many of the timeout, so as not to overtake it. */
  private static final int PROBE_DELAY_PARTS = 16;

  // The limits of one request. It takes a larger line by itself.
  private static final int MOST_LINES = 128;
  private static final int MOST_BYTES = 512 << 10;
  private static final int MOST_ANSWER_BYTES = 8 << 20;

  /** Stands for an answer that is over that limit, since no line can hold it. */
  static final byte[] TOO_LARGE = {'\n'};

  private record Line(
      SlowRuns.Run run, byte[] json, long sinceNanos, Consumer<byte @Nullable []> then) {}

  private final SlowRuns.Blocks blocks =
      new SlowRuns.Blocks(System.nanoTime() - TimeUnit.DAYS.toNanos(365));
  private final RemoteSettings settings;
  private final Secrets secrets;
  private final List<OnLoop> loops;
  private final AtomicBoolean isReadingToken = new AtomicBoolean();
  private volatile Headers headers;

  WorkerClient(RemoteSettings settings, Secrets secrets, List<? extends EventLoop> loops) {
    this.settings = settings;
    this.secrets = secrets;
    headers = readHeaders();
    ClientOptions options =
        new ClientOptions()
            .http2(false)
            .tls(settings.tls())
            .maxBodyBytes(MOST_ANSWER_BYTES)
            .truncateBodies(true);
    try {
      this.loops =
          loops.stream()
              .map(loop -> new OnLoop(loop, new HttpClient(loop, settings.url(), options)))
              .toList();
    } catch (IllegalArgumentException e) {
      throw new BadSetting(settings + ".tls is not valid: " + e.getMessage());
    }
  }

  /** Later, {@code then} gets the answer on some loop, or null if there is none. */
  void post(SlowRuns.Run run, byte[] json, Consumer<byte @Nullable []> then) {
    Line line = new Line(run, json, System.nanoTime(), then);
    for (OnLoop each : loops) {
      if (each.loop.inEventLoop()) {
        each.add(line);
        return;
      }
    }
    loops.getFirst().loop.execute(() -> loops.getFirst().add(line));
  }

  private Headers readHeaders() {
    try {
      String token = secrets.expand(settings.token());
      if (!token.matches("[!-~]+")) {
        throw new IllegalArgumentException("it must be printable ASCII, with no space");
      }
      return Headers.of(HttpHeaderNames.AUTHORIZATION, "Bearer " + token)
          .add(HttpHeaderNames.CONTENT_TYPE, "application/jsonl")
          .add(HttpHeaderNames.USER_AGENT, "Semel");
    } catch (IllegalArgumentException e) {
      throw new BadSetting(settings + ".token is not valid: " + e.getMessage());
    }
  }

  private void readTokenAgain() {
    try {
      headers = readHeaders();
    } catch (BadSetting unreadable) {
      LOG.debug("The old token stays in use", unreadable);
    } finally {
      isReadingToken.set(false);
    }
  }

  /** One loop's lines and connections. Only that loop uses it. */
  private final class OnLoop {
    final EventLoop loop;
    private final HttpClient client;
    private final LogLimiter warnings = LogLimiter.perPeriod(1, Duration.ofSeconds(10));
    private final Lane usual = new Lane(MOST_REQUESTS, MOST_LINES);
    private final Lane repeats = new Lane(MOST_REQUESTS, 1);
    private final Lane firstTrials = new Lane(MOST_REQUESTS, 1);
    private final Lane laterTrials = new Lane(MOST_SLOW_REQUESTS, 1);
    private final long timeoutNanos = settings.timeout().toNanos();
    private final SlowRuns slow = new SlowRuns(timeoutNanos, blocks, System.nanoTime());

    private long heldBytes;
    private boolean isProbing;

    OnLoop(EventLoop loop, HttpClient client) {
      this.loop = loop;
      this.client = client;
    }

    void add(Line line) {
      if (heldBytes > MOST_HELD_BYTES) {
        loop.execute(() -> line.then.accept(null));
        return;
      }
      heldBytes += line.json.length;
      if (!slow.isSuspect(line.run)) {
        usual.add(line);
      } else if (isResting(line)) {
        loop.execute(() -> end(line, null));
      } else {
        (slow.strikesOf(line.run.self()) == 0 ? firstTrials : laterTrials).add(line);
      }
    }

    private boolean isResting(Line line) {
      return slow.isResting(line.run, System.nanoTime());
    }

    /** Whatever has ended may have made room for a trial. */
    private void flushTrials() {
      firstTrials.flush();
      laterTrials.flush();
    }

    private void fail(List<Line> lines, String why) {
      if (warnings.allows(settings.name(), System.nanoTime())) {
        LOG.warn("The worker of {} is unavailable: {}", settings.name(), why);
      }
      lines.forEach(line -> end(line, null));
    }

    private void end(Line line, byte @Nullable [] answer) {
      heldBytes -= line.json.length;
      if (answer != null) {
        slow.onAnswered(line.run);
      }
      line.then.accept(answer);
    }

    private void request(Headers with, byte[] body, ResponseHandler then) {
      String path = settings.url().getRawPath().isEmpty() ? "/" : settings.url().getRawPath();
      client.send(HttpRequest.post(path, with, body), settings.timeout().toMillis(), then);
    }

    /** Asks whether the worker is free. With no token, a worker refuses it and runs nothing. */
    private void probeSoon() {
      if (!isProbing && !slow.mayTry(System.nanoTime())) {
        isProbing = true;
        Headers bare = Headers.of(HttpHeaderNames.USER_AGENT, "Semel");
        var _ =
            loop.schedule(
                () -> request(bare, new byte[0], new Probe()),
                timeoutNanos / PROBE_DELAY_PARTS,
                TimeUnit.NANOSECONDS);
      }
    }

    private final class Probe implements ResponseHandler {
      private final long sentNanos = System.nanoTime();

      @Override
      public void onResponse(HttpResponse response) {
        onEnded(true);
      }

      @Override
      public void onFailure(HttpFailure failure) {
        onEnded(failure.kind() != HttpFailure.Kind.TIMEOUT);
      }

      private void onEnded(boolean inTime) {
        isProbing = false;
        if (inTime) {
          slow.onHeard(sentNanos, System.nanoTime());
        }
        flushTrials();
        probeSoon();
      }
    }

    /** Lines that wait only for each other. */
    private final class Lane {
      private final ArrayDeque<Line> queue = new ArrayDeque<>();
      private final int mostRequests;
      private final int mostLines;
      private int requests;

      /**
       * A worker may run all its lines in turn, and those under way must end within one timeout.
       */
      private int linesAtOnce;

      /** What a request takes however few lines it has, as at a distant worker. */
      private long floorNanos;

      Lane(int mostRequests, int mostLines) {
        this.mostRequests = mostRequests;
        this.mostLines = mostLines;
        linesAtOnce = mostLines;
        floorNanos = settings.timeout().toNanos();
      }

      void onEnded(long tookNanos) {
        requests--;
        if (tookNanos < floorNanos || (linesAtOnce == 1 && tookNanos < timeoutNanos)) {
          floorNanos = tookNanos;
        }
        boolean wasPrompt = tookNanos < (floorNanos + timeoutNanos) / 2;
        linesAtOnce = Math.clamp(wasPrompt ? linesAtOnce + 1 : linesAtOnce / 2, 1, mostLines);
      }

      void add(Line line) {
        if (queue.isEmpty()) {
          loop.execute(this::flush);
        }
        queue.add(line);
      }

      boolean isOfTrials() {
        return equals(firstTrials) || equals(laterTrials);
      }

      void flush() {
        // A repeat may have spent one timeout in its first request.
        long patienceNanos = timeoutNanos * (equals(repeats) || equals(firstTrials) ? 2 : 1);
        while (!queue.isEmpty()) {
          long nowNanos = System.nanoTime();
          if (nowNanos - queue.element().sinceNanos > patienceNanos
              || (isOfTrials() && isResting(queue.element()))) {
            fail(List.of(queue.remove()), "it does not keep up");
          } else if (isOfTrials() && !slow.isSuspect(queue.element().run)) {
            usual.add(queue.remove());
          } else if (requests < mostRequests && (!isOfTrials() || slow.mayTry(nowNanos))) {
            new Batch(takeLines(), this).send();
          } else {
            return;
          }
        }
      }

      private List<Line> takeLines() {
        List<Line> lines = new ArrayList<>();
        int bytes = 0;
        do {
          lines.add(queue.remove());
          bytes += lines.getLast().json.length;
        } while (!queue.isEmpty()
            && lines.size() < linesAtOnce
            && bytes + queue.element().json.length <= MOST_BYTES);
        return lines;
      }
    }

    /** One request. */
    private final class Batch implements ResponseHandler {
      private final List<Line> lines;
      private final Lane lane;
      private final long sentNanos = System.nanoTime();
      private final boolean wasWorkerFree = slow.isWorkerFree();

      Batch(List<Line> lines, Lane lane) {
        this.lines = lines;
        this.lane = lane;
      }

      void send() {
        ByteArrayOutputStream body = new ByteArrayOutputStream(512 * lines.size());
        for (Line line : lines) {
          body.writeBytes(line.json);
          body.write('\n');
        }
        lane.requests++;
        if (lane.isOfTrials()) {
          slow.onTrialSent(lines.getFirst().run, sentNanos);
          probeSoon();
        }
        request(headers, body.toByteArray(), this);
      }

      private void onEnded(boolean inTime) {
        long nowNanos = System.nanoTime();
        lane.onEnded(nowNanos - sentNanos);
        if (!inTime) {
          boolean isStrike = lane.isOfTrials() && wasWorkerFree;
          lines.forEach(it -> slow.onTimedOut(it.run, isStrike, nowNanos));
          probeSoon();
        } else if (lane.isOfTrials()) {
          slow.onTrialPassed();
        } else {
          slow.onHeard(sentNanos, nowNanos);
        }
      }

      @Override
      public void onResponse(HttpResponse response) {
        onEnded(true);
        // This charset keeps every byte as it is.
        List<String> answers = new String(response.body(), ISO_8859_1).lines().toList();
        if (response.status() == 401) {
          if (!isReadingToken.getAndSet(true)) {
            Thread.startVirtualThread(WorkerClient.this::readTokenAgain);
          }
          fail(lines, "it refuses " + settings + ".token");
        } else if (response.status() == 413 || response.status() == 500) {
          repeatSingly("it answers with status " + response.status());
        } else if (response.status() != 200) {
          fail(lines, "it answers with status " + response.status());
        } else if (response.truncated()
            && lines.size() == 1
            && response.body().length >= MOST_ANSWER_BYTES) {
          end(lines.getFirst(), TOO_LARGE);
        } else if (response.truncated()) {
          repeatSingly("its answer is cut short");
        } else if (answers.size() != lines.size()) {
          repeatSingly("it answers " + lines.size() + " lines with " + answers.size());
        } else {
          for (int i = 0; i < lines.size(); i++) {
            end(lines.get(i), answers.get(i).getBytes(ISO_8859_1));
          }
        }
        lane.flush();
        flushTrials();
      }

      @Override
      public void onFailure(HttpFailure failure) {
        onEnded(failure.kind() != HttpFailure.Kind.TIMEOUT);
        String why = String.valueOf(failure.getMessage());
        switch (failure.kind()) {
          case BROKEN, INVALID -> repeatSingly(why);
          case TIMEOUT -> {
            if (lines.size() > 1) {
              lines.forEach(firstTrials::add);
            } else {
              fail(lines, why);
            }
          }
          default -> fail(lines, why);
        }
        lane.flush();
        flushTrials();
      }

      /**
       * One run may have spoilt the others' request. A run has no effects, so repeating is safe.
       */
      private void repeatSingly(String why) {
        if (lane.equals(repeats)) {
          fail(lines, why);
        } else {
          lines.forEach(repeats::add);
        }
      }
    }
  }
}
