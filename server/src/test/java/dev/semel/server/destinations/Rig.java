package dev.semel.server.destinations;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import dev.semel.format.destination.DestinationKind;
import dev.semel.http.HttpRequest;
import dev.semel.http.Transport;
import dev.semel.http.server.HttpHandler;
import dev.semel.http.server.HttpServer;
import dev.semel.http.server.ServerOptions;
import dev.semel.primary.port.DestinationChannel;
import dev.semel.primary.port.EffectCall;
import dev.semel.primary.port.Result;
import dev.semel.primary.port.Sender;
import dev.semel.server.settings.SettingsTable;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** A sender with one destination, named "service", and servers on loopback for it to call. */
final class Rig implements AutoCloseable {
  static final long CLUSTER = 0xc0ffee1234L;
  static final Map<String, String> ENVIRONMENT = Map.of("API_KEY", "sk_$1_secret");

  /** What the servers received, in order. */
  final List<HttpRequest> requests = new CopyOnWriteArrayList<>();

  final List<HttpServer> servers = new ArrayList<>();
  Destinations destinations;

  /** Whether the last probe was served. */
  volatile boolean reachable;

  private final EventLoopGroup loops = Transport.loops("test", 1);
  private final EventLoop loop = loops.next();
  private final Path folder;
  private Sender sender;

  Rig(Path folder) {
    this.folder = folder;
  }

  static Destinations configure(Path folder, String settings) throws IOException {
    return new Destinations(settings(folder, settings), folder, ENVIRONMENT);
  }

  static List<DestinationSettings> settings(Path folder, String settings) throws IOException {
    SettingsTable file =
        new SettingsTable(new TomlMapper().readTree("[destinations.service]\n" + settings), folder);
    List<DestinationSettings> all = DestinationSettings.readAll(file.table("destinations"));
    file.refuseUnknown();
    return all;
  }

  /** Returns the server's host and port. */
  String serve(ServerOptions options, HttpHandler handler) throws IOException {
    HttpServer server =
        HttpServer.start(
            loops,
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            options,
            (request, responder) -> {
              requests.add(request);
              handler.handle(request, responder);
            });
    servers.add(server);
    return "127.0.0.1:" + server.address().getPort();
  }

  /** Returns the server's URL. */
  String serve(HttpHandler handler) throws IOException {
    return "http://" + serve(new ServerOptions(), handler);
  }

  void start(String... settings) throws IOException {
    if (destinations != null) {
      destinations.close();
    }
    destinations = configure(folder, String.join("\n", settings));
    sender = destinations.sender(loop, new Spool(folder));
  }

  void addSenders(int count) {
    for (int i = 0; i < count; i++) {
      destinations.sender(loop, new Spool(folder));
    }
  }

  void watch() {
    destinations.watch(loop, (_, _) -> true, (_, _, served) -> reachable = served);
  }

  DestinationChannel channel(int group, long view, String store) {
    return new DestinationChannel(
        destinations.declared().getFirst(), CLUSTER, group, 2, view, store);
  }

  Result.OfSend send(DestinationChannel channel, long sequence, String path, String body) {
    byte[] bytes = body.getBytes(UTF_8);
    return send(
        channel,
        channel.destination().kind() == DestinationKind.FENCED
            ? new EffectCall.Fenced(sequence, path, bytes, null, 0)
            : new EffectCall.ThirdParty(sequence, path, bytes, "key-" + sequence, () -> false));
  }

  Result.OfSend send(DestinationChannel channel, EffectCall call) {
    return call((it, then) -> it.send(channel, call, (_, result) -> then.accept(result)));
  }

  Result.OfSend send(String path) {
    return send(channel(7, 1, ""), 1, path, "{}");
  }

  <R> R call(BiConsumer<Sender, Consumer<R>> call) {
    CompletableFuture<R> result = new CompletableFuture<>();
    loop.execute(() -> call.accept(sender, result::complete));
    return result.orTimeout(30, TimeUnit.SECONDS).join();
  }

  @Override
  public void close() {
    if (destinations != null) {
      destinations.close();
    }
    servers.forEach(HttpServer::close);
    loops.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
  }
}
