package dev.semel.cli;

import dev.semel.cli.check.CheckReceiverCommand;
import dev.semel.server.Halt;
import dev.semel.server.Ports;
import dev.semel.server.Release;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.security.GeneralSecurityException;
import java.util.concurrent.TimeoutException;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;

/** The {@code semel} command. */
@Command(
    name = "semel",
    description = "Runs and operates a Semel cluster.",
    mixinStandardHelpOptions = true,
    versionProvider = Semel.Version.class,
    scope = ScopeType.INHERIT,
    showDefaultValues = true,
    subcommands = {
      DevCommand.class,
      CertsCommand.class,
      NodeCommand.class,
      InitCommand.class,
      StatusCommand.class,
      DeployCommand.class,
      NodesCommand.class,
      BackupCommand.class,
      RestoreCommand.class,
      InspectCommand.class,
      KeyCommand.class,
      SendCommand.class,
      ExportCommand.class,
      EffectsCommand.class,
      DestinationsCommand.class,
      TimersCommand.class,
      MessagesCommand.class,
      WebhooksCommand.class,
      HandlersCommand.class,
      CheckReceiverCommand.class,
      CheckUpgradeCommand.class,
    })
public final class Semel implements Supplier<Ports> {
  /** What {@code --version} prints. */
  public static final class Version implements IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"Semel " + Release.VERSION};
    }
  }

  private final Ports ports;

  private Semel(Ports ports) {
    this.ports = ports;
  }

  public static void main(String[] args) {
    Halt.with(execute(Ports.REAL, args));
  }

  /**
   * Runs one command, and returns 0 if it succeeded, 1 if it failed, or 2 if what it was asked is
   * wrong or unsafe. A node that has started does not return.
   */
  public static int execute(Ports ports, String... args) {
    IntSupplier command = () -> commandLine(ports).execute(args);
    // The hook comes before the arguments are parsed, which takes a large part of a node's boot.
    return args.length > 0 && args[0].equals("node")
        ? StopHook.around(command)
        : command.getAsInt();
  }

  static CommandLine commandLine(Ports ports) {
    // Picocli would replace "@FILE" by that file's words, with their quotes removed.
    return new CommandLine(new Semel(ports))
        .setExpandAtFiles(false)
        .setExecutionExceptionHandler(Semel::explain);
  }

  /** The ports that a node started by this command uses. */
  @Override
  public Ports get() {
    return ports;
  }

  /**
   * Prints an expected failure as one line. Any other exception is a bug, and gets a stack trace.
   */
  public static int explain(Exception failure, CommandLine command, ParseResult parsed)
      throws Exception {
    if (!(failure instanceof IllegalArgumentException
        || failure instanceof IOException
        || failure instanceof TimeoutException
        || failure instanceof GeneralSecurityException)) {
      throw failure;
    }
    // These have only a file's name for a message, and their type for the reason.
    String message =
        failure instanceof FileSystemException ? failure.toString() : failure.getMessage();
    command.getErr().println(command.getCommandSpec().qualifiedName() + ": " + message);
    return failure instanceof IllegalArgumentException ? ExitCode.USAGE : ExitCode.SOFTWARE;
  }
}
