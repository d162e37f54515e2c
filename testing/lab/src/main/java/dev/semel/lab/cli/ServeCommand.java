package dev.semel.lab.cli;

import dev.semel.lab.load.Workload;
import dev.semel.lab.testbed.Setup;
import dev.semel.lab.testbed.Testbed;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "serve",
    description = "Runs five nodes and the services for your own requests, until Ctrl-C.")
final class ServeCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Option(names = "--port", description = "The first node's HTTP port (${DEFAULT-VALUE}).")
  private int port = 7400;

  @Override
  public Integer call() throws Exception {
    Workload workload = new Workload();
    workload.retention = Duration.ofDays(7);
    Setup setup = Setup.small();
    setup.firstPort = port;
    try (Testbed bed = Testbed.start(setup, workload)) {
      spec.commandLine()
          .getOut()
          .printf(
              "Larkfield is open at %s%nThe cluster file is %s%nCtrl-C stops it and deletes its data.%n",
              bed.cluster().urls().getFirst(), bed.cluster().config());
      Thread.currentThread().join();
    }
    return 0;
  }
}
