package dev.semel.cli;

import com.sun.management.HotSpotDiagnosticMXBean;
import dev.semel.host.port.Jit;
import dev.semel.server.Node;
import dev.semel.server.NodeOptions;
import dev.semel.server.Ports;
import dev.semel.server.rehearsal.Rehearsal;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParentCommand;

@Command(
    name = "node",
    description = {
      "Runs one node. On SIGTERM or Ctrl-C it hands its primaries over, and exits with 0.",
      "It exits with 70 if a write fails or its state is inconsistent; start it again."
    })
final class NodeCommand implements Callable<Integer> {
  @ParentCommand private Supplier<Ports> ports;
  @Mixin private ConfigOption config;

  @Option(
      names = "--id",
      required = true,
      showDefaultValue = Visibility.NEVER,
      description = "Its number in the cluster file.")
  private int id;

  @Option(names = "--data", required = true, paramLabel = "DIR", description = "Its data folder.")
  private Path data;

  @Option(
      names = "--bind",
      paramLabel = "HOST",
      description = "Listen on this address, such as 0.0.0.0, instead of the cluster file's hosts.")
  private @Nullable String bind;

  @Option(
      names = "--insecure",
      description = "Allow traffic beyond this machine without TLS and tokens.")
  private boolean insecure;

  @Override
  public Integer call() throws Exception {
    checkCompiler();
    NodeOptions options = new NodeOptions(config.path(), config.read(), id, data, bind, insecure);
    Jit jit = Rehearsal.forNode(options.file(), data);
    Node node = Node.start(options, ports.get(), jit);
    if (jit instanceof Rehearsal rehearsal) {
      rehearsal.begin();
    }
    StopHook.beforeExit(node::stop);
    Thread.sleep(Long.MAX_VALUE);
    return 0;
  }

  /** See journal/bugs/load/compiler-takes-the-wrong-branch.md. */
  private static void checkCompiler() {
    var jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    // Without tiers the JVM uses its optimising compiler, whatever TieredStopAtLevel says.
    boolean optimises =
        !Boolean.parseBoolean(jvm.getVMOption("TieredCompilation").getValue())
            || jvm.getVMOption("TieredStopAtLevel").getValue().equals("4");
    if (optimises && Boolean.parseBoolean(jvm.getVMOption("SplitIfBlocks").getValue())) {
      throw new IllegalArgumentException(
          "a node needs the JVM option -XX:-SplitIfBlocks, without which Java 25 can take the wrong side of an if; add it, or start the node with bin/semel");
    }
  }
}
