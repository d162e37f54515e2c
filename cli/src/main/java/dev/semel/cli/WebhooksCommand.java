package dev.semel.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.semel.cli.terminal.Columns;
import dev.semel.cli.terminal.Output;
import dev.semel.cli.terminal.TextOrFile;
import dev.semel.http.Headers;
import dev.semel.http.HttpRequest;
import dev.semel.http.HttpResponse;
import dev.semel.http.Transport;
import dev.semel.http.client.ClientOptions;
import dev.semel.http.client.HttpClient;
import dev.semel.server.config.ClusterFile;
import dev.semel.server.destinations.Secrets;
import dev.semel.server.settings.BadSetting;
import dev.semel.server.webhooks.Verifier;
import dev.semel.server.webhooks.WebhookSettings;
import dev.semel.server.webhooks.Webhooks;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.URI;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "webhooks",
    description = "Tries out the cluster file's webhooks.",
    subcommands = WebhooksCommand.Send.class)
final class WebhooksCommand {
  @Command(
      name = "send",
      description =
          "Signs an event as its provider would, and delivers it. It is a real event to the application.")
  static final class Send implements Callable<Integer> {
    @Mixin private ConfigOption config;
    @Mixin private Output output;

    @Parameters(index = "0", paramLabel = "NAME", description = "The webhook.")
    private String name;

    @Parameters(
        index = "1",
        paramLabel = "EVENT",
        converter = TextOrFile.class,
        description = "Its body, or @FILE.")
    private String event;

    @Option(
        names = "--id",
        description = "The ID, if the scheme signs one. A hash of the body unless told.")
    private @Nullable String id;

    @Option(
        names = "--header",
        paramLabel = "NAME=VALUE",
        description = "Another header. Repeatable.")
    private Map<String, String> headers = new LinkedHashMap<>();

    @Option(
        names = "--url",
        description = "The origin to send it to: the first node's unless told.")
    private @Nullable URI url;

    private record Result(int status, String answer) {}

    @Override
    public Integer call() throws IOException, InterruptedException {
      ClusterFile file = config.read();
      Webhooks webhooks = file.webhooks();
      WebhookSettings settings =
          webhooks.all().stream()
              .filter(it -> it.name().equals(name))
              .findAny()
              .orElseThrow(() -> new BadSetting("the cluster file has no [webhooks." + name + "]"));
      byte[] body = event.getBytes(UTF_8);
      HttpRequest request =
          HttpRequest.post(
              Webhooks.PATH + name, Headers.of("content-type", "application/json"), body);
      headers.forEach(
          (header, value) -> request.headers().add(header.toLowerCase(Locale.ROOT), value));
      Verifier provider = new Verifier(settings, new Secrets(file.folder(), System.getenv()));
      String signedId = id == null ? UUID.nameUUIDFromBytes(body).toString() : id;
      request.headers().addAll(provider.sign(request, signedId, Instant.now().getEpochSecond()));

      String scheme = webhooks.tls() == null ? "http://" : "https://";
      HttpResponse answer =
          send(
              url == null
                  ? URI.create(scheme + webhooks.addresses().values().iterator().next())
                  : url,
              request);
      String text = answer.bodyText().strip();
      output.result(
          new Result(answer.status(), text), "HTTP " + answer.status() + " " + Columns.plain(text));
      return answer.status() == 200 ? 0 : 1;
    }

    private static HttpResponse send(URI origin, HttpRequest request)
        throws IOException, InterruptedException {
      EventLoopGroup loops = Transport.loops("send", 1);
      try (HttpClient client =
          new HttpClient(loops.next(), origin, new ClientOptions().http2(false))) {
        return client.send(request, 30_000).get();
      } catch (ExecutionException e) {
        throw new IOException(origin + " gave no answer: " + e.getMessage(), e);
      } finally {
        var _ = loops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
      }
    }
  }
}
