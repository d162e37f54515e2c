package dev.semel.cli;

import dev.semel.server.config.ClusterFile;
import dev.semel.server.settings.BadSetting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The option by which a command finds its cluster. */
public final class ConfigOption {
  @Option(
      names = {"-c", "--config"},
      paramLabel = "FILE",
      defaultValue = "${env:SEMEL_CONFIG:-cluster.toml}",
      scope = ScopeType.INHERIT,
      description = "The cluster file. SEMEL_CONFIG sets the default.")
  private Path path;

  @Option(
      names = "--as",
      paramLabel = "NAME",
      defaultValue = "${env:SEMEL_AS}",
      scope = ScopeType.INHERIT,
      description = "Show NAME.token, and not the operator's token. SEMEL_AS sets the default.")
  private @Nullable String tokenName;

  Path path() {
    return path;
  }

  public ClusterFile read() throws IOException {
    if (Files.notExists(path)) {
      throw new BadSetting(
          "there is no " + path + "; name the cluster file with --config or SEMEL_CONFIG");
    }
    return ClusterFile.read(path, tokenName);
  }
}
