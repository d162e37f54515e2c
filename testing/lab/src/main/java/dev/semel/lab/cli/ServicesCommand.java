package dev.semel.lab.cli;

import static java.util.stream.Collectors.joining;

import dev.semel.lab.audit.RecordSource;
import dev.semel.lab.services.Service;
import dev.semel.lab.testbed.ServiceProcesses;
import dev.semel.lab.testbed.Setup;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "services",
    description = "Runs the five outside services, each as its own process, until it is ended.")
final class ServicesCommand implements Callable<Integer> {
  private static final int RECORDS_PORT_OFFSET = 100;

  @Spec private CommandSpec spec;

  @Option(names = "--host", description = "The address to listen on (${DEFAULT-VALUE}).")
  private String host = "127.0.0.1";

  @Option(
      names = "--port",
      description =
          "Payment's port; stock, courier, store and notification follow, and each serves its"
              + " records 100 higher (${DEFAULT-VALUE}).")
  private int port = 9001;

  @Option(names = "--data", required = true, paramLabel = "DIR", description = "Ledgers and logs.")
  private Path folder;

  @Option(names = "--third-party", description = Setup.THIRD_PARTY)
  private boolean thirdParty;

  @Option(names = "--light", description = "Small JVMs, for a rehearsal on one machine.")
  private boolean light;

  @Parameters(
      paramLabel = "OPTION",
      description = "After --, options of `larkfield service` for all five, such as --instant.")
  private List<String> options = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    PrintWriter out = spec.commandLine().getOut();
    try (ServiceProcesses services = new ServiceProcesses(folder, light, thirdParty)) {
      Runtime.getRuntime().addShutdownHook(new Thread(services::close));
      for (Service service : Service.values()) {
        String calls = host + ":" + (port + service.ordinal());
        String records = host + ":" + (port + service.ordinal() + RECORDS_PORT_OFFSET);
        services.start(service, new ServiceProcesses.Addresses(calls, records), options);
        out.println(service.destination() + " takes calls at " + calls);
      }
      services.awaitAll();
      String records =
          services.allRecords().stream().map(RecordSource::toString).collect(joining(","));
      out.println("Ready. For the audit: --services " + records);
      Thread.currentThread().join();
    }
    return 0;
  }
}
