package dev.semel.lab.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executors;

/**
 * Serves a process's records to the audit, on a port and threads apart from the measured traffic.
 *
 * <pre>
 * GET    /v1/clock                     this process's {@link WallClock}
 * GET    /v1/cpu                       the microseconds of CPU that it has used
 * GET    /v1/streams                   the names, one a line
 * GET    /v1/streams/{name}?{offset}   the next published bytes, if any; may end within a record
 * DELETE /v1/streams/{name}?{offset}   what lies before the offset has been checked
 * </pre>
 */
public final class RecordServer implements AutoCloseable {
  /** A reply shorter than this reached the published end of its stream. */
  public static final int PAGE_BYTES = 2 << 20;

  private static final String STREAMS = "/v1/streams";

  /** Produces the body of a reply. */
  public interface Page {
    byte[] render(HttpExchange request) throws IOException;
  }

  private final HttpServer server;

  /** Starts serving {@code streams}, whose names are unique among all processes of a run. */
  public RecordServer(InetSocketAddress address, Map<String, RecordFile> streams)
      throws IOException {
    System.setProperty("sun.net.httpserver.nodelay", "true");
    server = HttpServer.create(address, 0);
    server.setExecutor(Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory()));
    serve("/v1/clock", _ -> Long.toString(WallClock.micros()).getBytes(UTF_8));
    serve("/v1/cpu", _ -> Long.toString(cpuMicros()).getBytes(UTF_8));
    serve(STREAMS, _ -> String.join("\n", new TreeMap<>(streams).keySet()).getBytes(UTF_8));
    streams.forEach((name, file) -> serve(STREAMS + "/" + name, request -> page(file, request)));
    server.start();
  }

  /** Adds a page. One that throws {@link IllegalArgumentException} is answered with 400. */
  public void serve(String path, Page page) {
    server.createContext(
        path,
        exchange -> {
          try (exchange) {
            int status = 200;
            byte[] body;
            try {
              body = page.render(exchange);
            } catch (IOException | RuntimeException e) {
              status = e instanceof IllegalArgumentException ? 400 : 500;
              body = e.toString().getBytes(UTF_8);
            }
            exchange.sendResponseHeaders(status, body.length == 0 ? -1 : body.length);
            exchange.getResponseBody().write(body);
          }
        });
  }

  public InetSocketAddress address() {
    return server.getAddress();
  }

  @Override
  public void close() {
    server.stop(0);
  }

  /** The CPU time of this process so far. */
  public static long cpuMicros() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos() / 1000;
  }

  private static byte[] page(RecordFile file, HttpExchange request) throws IOException {
    long offset = Long.parseLong(request.getRequestURI().getQuery());
    long end = file.published();
    if (offset < 0 || offset > end) {
      throw new IllegalArgumentException("offset " + offset + " is outside 0.." + end);
    }
    if (request.getRequestMethod().equals("DELETE")) {
      file.discardBefore(offset);
      return new byte[0];
    }
    return file.read(offset, Math.min(end, offset + PAGE_BYTES));
  }
}
