package dev.semel.cli.check;

import dev.semel.http.Headers;
import dev.semel.http.HttpRequest;
import dev.semel.http.HttpResponse;
import dev.semel.http.Transport;
import dev.semel.http.client.ClientOptions;
import dev.semel.http.client.HttpClient;
import dev.semel.http.client.HttpFailure;
import io.netty.channel.EventLoopGroup;
import java.net.URI;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/** The processes of the receiver under test. Requests go to each in turn. */
final class ReceiverUnderTest implements AutoCloseable {
  private static final long TIMEOUT_MILLIS = 10_000;
  private static final int ATTEMPTS = 5;
  private static final long PAUSE_MILLIS = 200;

  private final EventLoopGroup loops = Transport.loops("check", 1);
  private final List<URI> urls;
  private final List<HttpClient> clients;
  private final AtomicInteger turn = new AtomicInteger();

  ReceiverUnderTest(List<URI> urls, ClientOptions options) {
    this.urls = urls;
    this.clients = urls.stream().map(url -> new HttpClient(loops.next(), url, options)).toList();
  }

  /** Blocks for a response, and asks again while the service says that it is busy. */
  HttpResponse send(String method, String path, Headers headers, byte[] body) {
    for (int attempt = 1; ; attempt++) {
      HttpResponse response = sendOnce(method, path, headers, body);
      boolean busy = response.status() == 429 || response.status() == 503;
      if (!busy || response.headers().contains("semel-result") || attempt == ATTEMPTS) {
        return response;
      }
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(attempt * PAUSE_MILLIS));
    }
  }

  private HttpResponse sendOnce(String method, String path, Headers headers, byte[] body) {
    int index = turn.getAndIncrement() % urls.size();
    URI url = urls.get(index);
    String base = Objects.toString(url.getRawPath(), "").replaceAll("/$", "");
    try {
      return clients
          .get(index)
          .send(new HttpRequest(method, base + path, headers, body), TIMEOUT_MILLIS)
          .join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof HttpFailure failure) {
        throw new ProtocolViolation("no reply from " + url + ": " + failure.getMessage());
      }
      throw e;
    }
  }

  @Override
  public void close() {
    clients.forEach(HttpClient::close);
    loops.shutdownGracefully(0, 0, TimeUnit.SECONDS);
  }
}
