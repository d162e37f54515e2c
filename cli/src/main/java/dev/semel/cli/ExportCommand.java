package dev.semel.cli;

import static java.util.Objects.requireNonNullElse;

import dev.semel.cli.export.Cursors;
import dev.semel.cli.export.Export;
import dev.semel.cli.export.ExportFile;
import dev.semel.http.Transport;
import dev.semel.server.admin.OperatorClient;
import dev.semel.server.config.ClusterFile;
import dev.semel.server.security.Credentials;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "export",
    description = {
      "Prints every record as a line of JSON, and then the changes that were committed meanwhile. A record's last line holds.",
      "Other lines hold a group's cursor, or say that its records are being copied afresh."
    })
final class ExportCommand implements Callable<Integer> {
  @Mixin private ConfigOption config;
  @Spec private CommandSpec command;

  @Option(names = "--app", paramLabel = "NAME", description = "Only this application's records.")
  private @Nullable String app;

  @Option(names = "--follow", description = "Go on printing changes until it is stopped.")
  private boolean follows;

  @Option(
      names = "--output",
      paramLabel = "FILE",
      description = "Add to this file, going on from where it ends.")
  private @Nullable Path output;

  @Option(
      names = "--after",
      paramLabel = "FILE",
      description =
          "Print only what follows the cursors in this file of JSON lines, such as an earlier export. - is standard input.")
  private @Nullable Path after;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (output != null && after != null) {
      throw new IllegalArgumentException(
          "--output goes on from its own file's cursors, so it takes no --after");
    }
    ClusterFile cluster = config.read();
    if (output != null) {
      try (FileChannel file = ExportFile.open(output)) {
        run(cluster, ExportFile.resume(output, file), Channels.newOutputStream(file)::write);
        file.force(false);
      }
    } else if (after != null) {
      try (InputStream in =
          after.toString().equals("-") ? System.in : Files.newInputStream(after)) {
        run(cluster, Cursors.read(in), ExportCommand::print);
      }
    } else {
      run(cluster, Cursors.NONE, ExportCommand::print);
    }
    return 0;
  }

  private void run(ClusterFile cluster, Cursors from, Export.Sink sink)
      throws IOException, InterruptedException {
    Credentials credentials = cluster.credentials();
    String token = credentials == null ? null : credentials.tokenForFeeds();
    EventLoopGroup loops = Transport.loops("export", 1);
    try {
      OperatorClient client = new OperatorClient(loops.next(), credentials, () -> token);
      new Export(
              client,
              cluster.nodes(),
              requireNonNullElse(app, ""),
              follows,
              sink,
              command.commandLine().getErr()::println)
          .run(from);
    } finally {
      loops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }
  }

  private static void print(byte[] page) throws IOException {
    System.out.write(page);
    if (System.out.checkError()) {
      throw new IOException("the output could not be written");
    }
  }
}
