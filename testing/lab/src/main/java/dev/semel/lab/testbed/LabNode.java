package dev.semel.lab.testbed;

import dev.semel.cli.Semel;
import dev.semel.lab.faults.FaultFiles;
import dev.semel.lab.faults.FaultInjector;
import dev.semel.lab.load.Workload;
import dev.semel.server.Halt;
import dev.semel.server.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.Unmatched;

/**
 * {@code semel node} with slower syncs, and faults on demand. A production node has no such switch.
 */
public final class LabNode implements Callable<Integer> {
  static final String SYNC_DELAY_PROPERTY = "larkfield.sync-delay";

  /** Names the file through which the node joins the control group that caps its disk. */
  static final String GROUP_PROPERTY = "larkfield.control-group";

  @Option(
      names = "--sync-delay",
      converter = Workload.Time.class,
      defaultValue = "${sys:" + SYNC_DELAY_PROPERTY + ":-0ms}")
  private Duration syncDelay;

  @Option(names = "--data")
  private @Nullable Path data;

  @Unmatched private final List<String> semelArguments = new ArrayList<>();

  public static void main(String[] args) {
    CommandLine command = new CommandLine(new LabNode()).setCommandName("larkfield node");
    Halt.with(command.setExecutionExceptionHandler(Semel::explain).execute(args));
  }

  /** Without a data folder no node starts: {@code semel} shows its help, or asks for one. */
  @Override
  public Integer call() throws IOException {
    String group = System.getProperty(GROUP_PROPERTY);
    if (group != null) {
      Files.writeString(Path.of(group), Long.toString(ProcessHandle.current().pid()));
    }
    Ports ports = Ports.REAL;
    if (data != null) {
      semelArguments.add("--data=" + data);
      Files.createDirectories(data.toAbsolutePath().resolveSibling(""));
      ports = FaultInjector.start(new FaultFiles(data), syncDelay);
    }
    return Semel.execute(ports, semelArguments.toArray(String[]::new));
  }
}
