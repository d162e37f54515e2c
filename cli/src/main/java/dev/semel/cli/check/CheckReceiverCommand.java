package dev.semel.cli.check;

import dev.semel.cli.terminal.Output;
import dev.semel.cli.terminal.TextOrFile;
import dev.semel.http.Tls;
import dev.semel.http.client.ClientOptions;
import dev.semel.server.destinations.ControlBatch;
import dev.semel.server.settings.TextFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs the {@link ReceiverChecks} against a receiver, and reports each. */
@Command(
    name = "check-receiver",
    description = {
      "Tests a service's half of the fenced protocol. Exits with 1 if it breaks a rule.",
      "The service really performs some 75 effects, so use a test instance. They come from made-up"
          + " clusters, and leave the fences of real ones alone."
    })
public final class CheckReceiverCommand implements Callable<Integer> {
  private enum Verdict {
    PASSED,
    FAILED,
    SKIPPED
  }

  private record Finding(String check, Verdict verdict, String detail) {}

  private record Report(boolean passed, List<Finding> checks) {}

  @Mixin private Output output;

  @Parameters(
      arity = "1..*",
      paramLabel = "URL",
      description = "The destination's address. Name each process that shares its store.")
  private List<URI> urls;

  @Option(names = "--path", description = "The path of the effect to send.")
  private String path = "/check";

  @Option(names = "--method", description = "Its method.")
  private String method = "POST";

  @Option(names = "--content-type", paramLabel = "TYPE", description = "Its content type.")
  private String contentType = "application/json";

  @Option(
      names = "--body",
      converter = TextOrFile.class,
      description = "Its body, or @FILE; {id} stands for the effect's ID.")
  private String body = "{\"check\":\"{id}\"}";

  @Option(names = "--http", paramLabel = "1.1|2", description = "The HTTP version.")
  private String http = "2";

  @Option(names = "--token-file", paramLabel = "FILE", description = "Holds the bearer token.")
  private @Nullable Path tokenFile;

  @Option(names = "--authority", paramLabel = "PEM", description = "Trust these certificates.")
  private @Nullable Path authority;

  @Option(names = "--certificate", paramLabel = "PEM", description = "A client certificate.")
  private @Nullable Path certificate;

  @Option(names = "--key", paramLabel = "PEM", description = "The client certificate's key.")
  private @Nullable Path key;

  @Option(
      names = "--restart",
      description = "Wait for Enter while you kill and restart the service, then check its memory.")
  private boolean restart;

  @Override
  public Integer call() throws IOException {
    validate();
    String token = tokenFile == null ? null : TextFile.read(tokenFile).strip();
    ClientOptions options =
        new ClientOptions().http2(http.equals("2")).tls(new Tls(authority, certificate, key));
    List<Finding> findings = new ArrayList<>();
    try (ReceiverUnderTest target = new ReceiverUnderTest(urls, options)) {
      ProbeSender probe =
          ProbeSender.connect(
              target, new ProbeSender.Sample(method, path, contentType, body), token);
      ReceiverChecks.ALWAYS.forEach(check -> findings.add(run(check, probe)));
      // Requests go to each process in turn.
      if (urls.stream().anyMatch(_ -> probe.fence(1).expect("ok").showsClock())) {
        LeaseChecks.ALL.forEach(check -> findings.add(run(check, probe)));
        RestoreChecks.ALL.forEach(check -> findings.add(run(check, probe)));
        if (urls.stream()
            .anyMatch(_ -> probe.fence(1).response().headers().contains(ControlBatch.OFFER))) {
          findings.add(run(BatchCheck.CHECK, probe));
        }
      } else {
        findings.add(
            new Finding(
                "leases and restore checks",
                Verdict.FAILED,
                "the reply to a fence has no semel-clock, so Semel sends this receiver no effects;"
                    + " upgrade semel-receiver, or see docs/fenced-protocol.md"));
      }
      findings.add(
          token != null
              ? run(ReceiverChecks.TOKEN, probe)
              : skip(ReceiverChecks.TOKEN, "--token-file"));
      Check memory = ReceiverChecks.acrossRestart(this::awaitRestart);
      findings.add(restart ? run(memory, probe) : skip(memory, "--restart"));
    } catch (ProtocolViolation e) {
      findings.add(
          new Finding("a fence is answered", Verdict.FAILED, String.valueOf(e.getMessage())));
    }
    Report report =
        new Report(findings.stream().noneMatch(each -> each.verdict() == Verdict.FAILED), findings);
    output.result(report, describe(report));
    return report.passed() ? 0 : 1;
  }

  private void validate() {
    for (URI url : urls) {
      boolean web = "http".equals(url.getScheme()) || "https".equals(url.getScheme());
      if (!web || url.getHost() == null || url.getUserInfo() != null) {
        throw new IllegalArgumentException("a URL must look like http[s]://host[:port][/path]");
      }
    }
    if (!path.startsWith("/")) {
      throw new IllegalArgumentException("--path must begin with /");
    }
    if (!http.equals("1.1") && !http.equals("2")) {
      throw new IllegalArgumentException("--http must be 1.1 or 2");
    }
    if ((certificate == null) != (key == null)) {
      throw new IllegalArgumentException("--certificate and --key go together");
    }
  }

  private static Finding run(Check check, ProbeSender probe) {
    try {
      check.test().accept(probe.inNewCluster());
      return new Finding(check.name(), Verdict.PASSED, "");
    } catch (ProtocolViolation e) {
      return new Finding(check.name(), Verdict.FAILED, String.valueOf(e.getMessage()));
    }
  }

  private static Finding skip(Check check, String option) {
    return new Finding(check.name(), Verdict.SKIPPED, "needs " + option);
  }

  private void awaitRestart() {
    output.progress("Kill the service, start it again, then press Enter.");
    try {
      for (int read; (read = System.in.read()) != '\n'; ) {
        if (read < 0) {
          throw new ProtocolViolation("the input ended before Enter was pressed");
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String describe(Report report) {
    StringBuilder text = new StringBuilder();
    for (Finding finding : report.checks()) {
      String detail = finding.detail().replaceAll("\\p{Cc}", "?");
      text.append("%-8s%s".formatted(finding.verdict(), finding.check()));
      text.append(detail.isEmpty() ? "" : ": " + detail).append('\n');
    }
    if (report.checks().size() == 1) {
      return text + "Nothing else could be checked. Are the URL, --http and --token-file right?";
    }
    return text + (report.passed() ? "No rule was broken." : "This receiver is not safe to use.");
  }
}
