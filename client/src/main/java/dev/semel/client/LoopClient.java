package dev.semel.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.semel.base.Backoff;
import dev.semel.client.routing.ApiNames;
import dev.semel.client.routing.ClientLoop;
import dev.semel.client.routing.ClientLoop.Connection;
import dev.semel.client.routing.Delivery;
import dev.semel.client.routing.RequestRouter;
import dev.semel.client.routing.Routing;
import dev.semel.http.Body;
import dev.semel.http.Headers;
import dev.semel.http.HttpRequest;
import dev.semel.http.HttpResponse;
import dev.semel.http.client.HttpFailure;
import dev.semel.http.client.ResponseHandler;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The part of a client that lives on one event loop. It shares no state with the other loops. */
final class LoopClient {
  /** The longest wait is short, so that the retries of an overload end soon after it does. */
  private static final Backoff BACKOFF =
      Backoff.exponential(Duration.ofMillis(50), Duration.ofMillis(400));

  /**
   * A call that the retry budget turns down waits again, unless it has waited more often than this.
   */
  private static final int MAX_WAITS_FOR_BUDGET = 5;

  /** A retry is made only if it would have this long before the call's deadline. */
  private static final long MIN_ATTEMPT_NANOS = MILLISECONDS.toNanos(50);

  private static final String CLOSED = "the client was closed";

  final ClientLoop loop;
  private final int maxCalls;
  private final Headers credentials;
  private final RoutingFetcher fetcher;

  /** For requests that are meant for a given node and not for a primary. */
  private final Map<URI, Connection> nodes = new HashMap<>();

  private final List<PendingCall> awaitingRouting = new ArrayList<>();
  private final Set<PendingCall> backingOff = new HashSet<>();
  private final RetryBudget budget;

  private @Nullable RequestRouter router;
  private Headers direct;
  private int delivering;
  private boolean closed;

  LoopClient(ClientLoop loop, List<URI> seeds, Headers credentials, int maxCalls) {
    this.loop = loop;
    this.budget = new RetryBudget(loop.nanos());
    this.maxCalls = maxCalls;
    this.credentials = credentials;
    this.direct = credentials;
    this.fetcher = new RoutingFetcher(loop, seeds, this::node, credentials, this::follow);
    // A bad URL or certificate file then fails the builder, and not some later call.
    seeds.forEach(this::node);
  }

  void send(PendingCall job) {
    if (closed) {
      job.giveUp(null, CLOSED);
    } else if (delivering + awaitingRouting.size() + backingOff.size() >= maxCalls) {
      SemelException full = new SemelException(0, "overloaded", false, "too many calls are open");
      loop.execute(() -> job.fail(full));
    } else if (job.target(loop).length() > Body.MAX_HEAD_BYTES) {
      // A node ends a connection, with all its calls, at a head that is far over the limit.
      String why = "the URL is over the limit of " + Body.MAX_HEAD_BYTES + " bytes";
      loop.execute(() -> job.fail(new SemelException(413, "too-large", false, why)));
    } else if (job.call.node() != null) {
      sendOnce(job, job.call.node());
    } else if (router != null) {
      delivering++;
      router.deliver(Keys.groupOf(job.call.key(), router.groups()), new Sending(job));
    } else {
      awaitingRouting.add(job);
      if (awaitingRouting.size() == 1) {
        seekRouting();
      }
    }
  }

  void close() {
    closed = true;
    nodes.values().forEach(Connection::close);
    if (router != null) {
      router.close();
    }
    resend(awaitingRouting);
    resend(backingOff);
  }

  private Connection node(URI url) {
    return nodes.computeIfAbsent(url, unused -> loop.connect(url, ClientLoop.ANY_SERVER_LOOP));
  }

  private void sendOnce(PendingCall job, URI url) {
    delivering++;
    node(url)
        .send(
            Codec.request(job.call, job.target(loop), credentials),
            NANOSECONDS.toMillis(job.deadlineNanos - loop.nanos()),
            new ResponseHandler() {
              @Override
              public void onResponse(HttpResponse response) {
                delivering--;
                job.end(response);
              }

              @Override
              public void onFailure(HttpFailure failure) {
                delivering--;
                job.inDoubt = failure.maybeSent();
                job.giveUp(null, String.valueOf(failure.getMessage()));
              }
            });
  }

  private void seekRouting() {
    SemelException trouble = fetcher.trouble();
    boolean unauthorized = trouble.status() == 401;
    long nowNanos = loop.nanos();
    List<PendingCall> failed = new ArrayList<>();
    awaitingRouting.removeIf(
        job -> (unauthorized || nowNanos - job.deadlineNanos >= 0) && failed.add(job));
    if (!closed && router == null) {
      fetcher.fetch(null);
    }
    if (!awaitingRouting.isEmpty()) {
      loop.schedule(RoutingFetcher.INTERVAL_NANOS, this::seekRouting);
    }
    if (!failed.isEmpty()) {
      loop.execute(() -> failed.forEach(job -> job.fail(trouble)));
    }
  }

  private void follow(Routing routing) {
    direct =
        Headers.of(ApiNames.DIRECT, ApiNames.TRUE)
            .add(ApiNames.CLUSTER, routing.cluster())
            .addAll(credentials)
            .shared();
    if (router != null) {
      router.follow(routing);
    } else if (!closed) {
      router = new RequestRouter(loop, routing, fetcher::fetch);
      resend(awaitingRouting);
    }
  }

  private void resend(Collection<PendingCall> waiting) {
    List<PendingCall> jobs = List.copyOf(waiting);
    waiting.clear();
    jobs.forEach(this::send);
  }

  /** Waits a random, growing time after a 429, unless the deadline comes first. */
  private void backOff(PendingCall job, HttpResponse overloaded) {
    long waitNanos = BACKOFF.jitteredNanos(++job.overloads, loop.random());
    if (job.deadlineNanos - loop.nanos() <= waitNanos + MIN_ATTEMPT_NANOS) {
      job.end(overloaded);
      return;
    }
    backingOff.add(job);
    Runnable resume =
        () -> {
          if (!backingOff.remove(job)) {
            return;
          }
          if (budget.tryRetry(loop.nanos())) {
            send(job);
          } else if (job.overloads <= MAX_WAITS_FOR_BUDGET) {
            backOff(job, overloaded);
          } else {
            // Keeping calls until their deadlines would make the overload last that much longer.
            job.end(overloaded);
          }
        };
    loop.schedule(waitNanos, resume);
  }

  private final class Sending extends Delivery {
    private final PendingCall job;

    Sending(PendingCall job) {
      super(job.deadlineNanos, job.deadlineNanos);
      this.job = job;
    }

    @Override
    protected HttpRequest request() {
      return Codec.request(job.call, job.target(loop), direct);
    }

    @Override
    protected boolean isWait() {
      return job.call.isCommand() && job.call.settleWithin() != null;
    }

    @Override
    protected boolean isSafeToRepeat() {
      return true;
    }

    @Override
    protected void onResponse(HttpResponse response) {
      delivering--;
      job.inDoubt |= inDoubt();
      if (response.status() == 429) {
        job.inDoubt |= !ApiNames.NO.equals(response.headers().get(ApiNames.APPLIED));
        backOff(job, response);
      } else {
        budget.onAnswer();
        job.end(response);
      }
    }

    @Override
    protected void onGaveUp(@Nullable HttpResponse refusal, String trouble) {
      delivering--;
      job.inDoubt |= inDoubt();
      job.giveUp(refusal, trouble);
    }
  }
}
