package dev.semel.lab.cli;

import dev.semel.cli.Semel;
import dev.semel.lab.load.LoadCommand;
import dev.semel.lab.services.ServiceCommand;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The {@code larkfield} command. */
@Command(
    name = "larkfield",
    description =
        "Runs Larkfield Grocer on Semel, under load and faults, and audits it from outside.",
    footer = "%n`larkfield node [--sync-delay TIME] ...` is `semel node ...` with slower syncs.",
    mixinStandardHelpOptions = true,
    versionProvider = Semel.Version.class,
    scope = ScopeType.INHERIT,
    sortOptions = false,
    subcommands = {
      DemoCommand.class,
      ServeCommand.class,
      BenchCommand.class,
      AblateCommand.class,
      TimerBenchCommand.class,
      MessageBenchCommand.class,
      ListBenchCommand.class,
      ChaosCommand.class,
      InterfaceBenchCommand.class,
      ServicesCommand.class,
      ServiceCommand.class,
      LoadCommand.class,
      AuditCommand.class,
    })
public final class Lab {
  private Lab() {}

  public static void main(String[] args) {
    System.exit(commandLine().execute(args));
  }

  /** Its commands return 0 on success, 1 on a failure or a failed audit, and 2 on wrong usage. */
  public static CommandLine commandLine() {
    return new CommandLine(new Lab())
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExecutionExceptionHandler(Semel::explain);
  }
}
