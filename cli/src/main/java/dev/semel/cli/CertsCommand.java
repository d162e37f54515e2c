package dev.semel.cli;

import static java.util.stream.Collectors.joining;

import dev.semel.cli.terminal.Output;
import dev.semel.server.api.Caller;
import dev.semel.server.config.ClusterFile;
import dev.semel.server.security.Authority;
import dev.semel.server.security.Credentials;
import dev.semel.server.settings.BadSetting;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "certs",
    description = {
      "Makes a certificate authority, a certificate for each node, and the tokens.",
      "They go into the cluster file's security.directory. What exists is kept, so run it again"
          + " after listing new nodes or tokens, or after deleting a certificate in order to renew it."
    })
final class CertsCommand implements Callable<Integer> {
  @Mixin private ConfigOption config;
  @Mixin private Output output;

  @Override
  public Integer call() throws Exception {
    ClusterFile file = config.read();
    Credentials credentials = file.credentials();
    if (credentials == null) {
      throw new BadSetting(
          "security.directory is missing; add these lines to the cluster file:\n"
              + "[security]\ndirectory = \"certs\"");
    }
    List<Path> files = new ArrayList<>(Authority.complete(credentials, file.nodes()));
    files.addAll(
        Authority.completeTokens(credentials, file.access().stream().map(Caller::name).toList()));
    List<String> made = files.stream().map(Path::toString).toList();
    output.result(
        Map.of("made", made),
        made.isEmpty()
            ? "Nothing is missing from " + credentials.folder()
            : made.stream().map(path -> "Made " + path).collect(joining("\n")));
    return 0;
  }
}
