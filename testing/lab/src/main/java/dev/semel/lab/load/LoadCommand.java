package dev.semel.lab.load;

import dev.semel.lab.record.RunDescription.Phase;
import dev.semel.server.map.Address;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs one load process. */
@Command(
    name = "load",
    description = {
      "Offers the workload to a fresh cluster, and serves its records until they are audited.",
      "Several machines share a workload: give each the same options and seed, and its own --part."
    })
public final class LoadCommand implements Callable<Integer> {
  @Mixin private Workload workload;

  @Option(
      names = "--nodes",
      required = true,
      split = ",",
      paramLabel = "URL",
      description = "Some of the cluster's nodes.")
  private List<URI> nodes;

  @Option(names = "--certs", paramLabel = "DIR", description = "What `semel certs` made, for TLS.")
  private @Nullable Path certificates;

  @Option(
      names = "--records",
      required = true,
      paramLabel = "HOST:PORT",
      description = "Where the audit finds this load.")
  private String records;

  @Option(names = "--data", required = true, paramLabel = "DIR", description = "For its records.")
  private Path folder;

  @Option(names = "--parts", paramLabel = "N", description = "Load processes (${DEFAULT-VALUE}).")
  private int parts = 1;

  @Option(
      names = "--part",
      paramLabel = "N",
      description = "Which this is, from 1 (${DEFAULT-VALUE}).")
  private int part = 1;

  @Option(names = "--await-audit", description = "Start when the audit says, as several parts do.")
  private boolean awaitAudit;

  /** The entry point of the load process of a local run. */
  public static void main(String[] args) {
    System.exit(new CommandLine(new LoadCommand()).execute(args));
  }

  @Override
  public Integer call() throws IOException {
    workload.check();
    if (part < 1 || part > parts) {
      throw new IllegalArgumentException("--part must be from 1 to --parts");
    }
    System.out.println("Seed " + workload.seed);
    var address = Address.parse(records).resolve();
    try (Load load =
        new Load(workload, part - 1, parts, Target.of(nodes, certificates), folder, address)) {
      load.run(awaitAudit || parts > 1, phase -> System.out.println(describe(phase)));
    } catch (CompletionException e) {
      throw new IOException("the load cannot go on: " + e.getMessage(), e);
    }
    return 0;
  }

  private String describe(Phase phase) {
    return switch (phase) {
      case PREPARING -> workload.preload ? "Registering the customers" : "Connecting";
      case READY -> "Ready; `larkfield audit --load " + records + "` follows this run";
      case OFFERING -> "Placing orders";
      case READING_BACK -> "Reading the orders back";
      case DONE -> "Done; waiting for the audit";
    };
  }
}
