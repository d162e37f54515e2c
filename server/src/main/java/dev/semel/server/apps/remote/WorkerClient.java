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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Posts lines to a worker, which answers each with a line. The lines of one turn of a loop share a
 * request, and so do those that come while the worker is busy. Thread-safe.
 *
 * <p>One run can spoil a whole request, or keep it until it times out. So the lines of such a
 * request are repeated singly, and runs like one that has timed out alone are kept apart from the
 * others.
 */
final class WorkerClient {
  private static final Logger LOG = LoggerFactory.getLogger(WorkerClient.class);

  // The limits of each loop.
  private static final int MOST_REQUESTS = 8;
  private static final int MOST_SLOW_REQUESTS = 4;
  private static final int LONGEST_REST_TIMEOUTS = 16;
  private static final int MOST_REMEMBERED = 1024;
  private static final int MOST_HELD_BYTES = 32 << 20;

  // The limits of one request. It takes a larger line by itself.
  private static final int MOST_LINES = 128;
  private static final int MOST_BYTES = 512 << 10;
  private static final int MOST_ANSWER_BYTES = 8 << 20;

  private record Line(
      String handler, String key, byte[] json, long sinceNanos, Consumer<byte @Nullable []> then) {
    // A client chooses these names, so only their hashes are kept. A clash merely costs speed.
    int handlerHash() {
      return handler.hashCode();
    }

    int runHash() {
      return Objects.hash(handler, key);
    }
  }

  /**
   * A worker may go on with a run that has timed out, so that run is not sent again for a time.
   *
   * @param signsOfLife the worker's, when the run last timed out
   * @param isToBlame whether it timed out again after a sign of life. Until then the whole worker
   *     may have been silent, and the next sign ends the rest.
   */
  private record Rest(int timeouts, long untilNanos, long signsOfLife, boolean isToBlame) {}

  private final AtomicLong signsOfLife = new AtomicLong();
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
        new ClientOptions().http2(false).tls(settings.tls()).maxBodyBytes(MOST_ANSWER_BYTES);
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
  void post(String handler, String key, byte[] json, Consumer<byte @Nullable []> then) {
    Line line = new Line(handler, key, json, System.nanoTime(), then);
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
    private final Lane ofSlowHandlers = new Lane(MOST_SLOW_REQUESTS, MOST_LINES);
    private final Lane ofSlowRuns = new Lane(MOST_SLOW_REQUESTS, 1);

    /** The handlers, and the runs of one on a key, that have timed out and had no answer since. */
    private final SequencedMap<Integer, Rest> slow = new LinkedHashMap<>();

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
      Rest rest = slow.get(line.runHash());
      if (rest != null
          && line.sinceNanos - rest.untilNanos < 0
          && (rest.isToBlame || rest.signsOfLife == signsOfLife.get())) {
        if (!rest.isToBlame && !isProbing) {
          new Probe().send();
        }
        loop.execute(() -> end(line, null));
      } else if (rest != null) {
        ofSlowRuns.add(line);
      } else {
        (slow.containsKey(line.handlerHash()) ? ofSlowHandlers : usual).add(line);
      }
    }

    private void onTimedOut(Line line, long signsWhenSent) {
      Rest last = slow.get(line.runHash());
      int timeouts = last == null ? 2 : Math.min(2 * last.timeouts, LONGEST_REST_TIMEOUTS);
      boolean isToBlame = last != null && (last.isToBlame || signsWhenSent > last.signsOfLife);
      Rest rest =
          new Rest(
              timeouts,
              System.nanoTime() + timeouts * settings.timeout().toNanos(),
              signsOfLife.get(),
              isToBlame);
      slow.putLast(line.runHash(), rest);
      slow.putLast(line.handlerHash(), rest);
      while (slow.size() > MOST_REMEMBERED) {
        slow.pollFirstEntry();
      }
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
        slow.remove(line.runHash());
        slow.remove(line.handlerHash());
      }
      line.then.accept(answer);
    }

    private void request(Headers with, byte[] body, ResponseHandler then) {
      String path = settings.url().getRawPath().isEmpty() ? "/" : settings.url().getRawPath();
      client.send(HttpRequest.post(path, with, body), settings.timeout().toMillis(), then);
    }

    /** Asks for a sign of life. It has no token, so a worker refuses it and runs nothing. */
    private final class Probe implements ResponseHandler {
      void send() {
        isProbing = true;
        request(Headers.of(HttpHeaderNames.USER_AGENT, "Semel"), new byte[0], this);
      }

      @Override
      public void onResponse(HttpResponse response) {
        isProbing = false;
        if (response.status() < 500) {
          signsOfLife.incrementAndGet();
        }
      }

      @Override
      public void onFailure(HttpFailure failure) {
        isProbing = false;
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

      Lane(int mostRequests, int mostLines) {
        this.mostRequests = mostRequests;
        this.mostLines = mostLines;
        linesAtOnce = mostLines;
      }

      void onEnded(long tookNanos) {
        requests--;
        boolean wasPrompt = tookNanos < settings.timeout().toNanos() / 2;
        linesAtOnce = Math.clamp(wasPrompt ? linesAtOnce + 1 : linesAtOnce / 2, 1, mostLines);
      }

      void add(Line line) {
        if (queue.isEmpty()) {
          loop.execute(this::flush);
        }
        queue.add(line);
      }

      void flush() {
        // A repeat may have spent one timeout in its first request.
        long oldestNanos =
            System.nanoTime() - settings.timeout().toNanos() * (equals(repeats) ? 2 : 1);
        while (!queue.isEmpty()) {
          if (queue.element().sinceNanos - oldestNanos < 0) {
            fail(List.of(queue.remove()), "it does not keep up");
          } else if (requests < mostRequests) {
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
      private final long signsWhenSent = signsOfLife.get();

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
        request(headers, body.toByteArray(), this);
      }

      @Override
      public void onResponse(HttpResponse response) {
        lane.onEnded(System.nanoTime() - sentNanos);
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
        } else if (answers.size() != lines.size()) {
          repeatSingly("it answers " + lines.size() + " lines with " + answers.size());
        } else {
          signsOfLife.incrementAndGet();
          for (int i = 0; i < lines.size(); i++) {
            end(lines.get(i), answers.get(i).getBytes(ISO_8859_1));
          }
        }
        lane.flush();
      }

      @Override
      public void onFailure(HttpFailure failure) {
        lane.onEnded(System.nanoTime() - sentNanos);
        String why = String.valueOf(failure.getMessage());
        switch (failure.kind()) {
          case BROKEN, INVALID -> repeatSingly(why);
          case TIMEOUT -> {
            if (lines.size() > 1) {
              repeatSingly(why);
            } else {
              onTimedOut(lines.getFirst(), signsWhenSent);
              fail(lines, why);
            }
          }
          default -> fail(lines, why);
        }
        lane.flush();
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
