package dev.semel.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.semel.cli.terminal.TextOrFile;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Option;

/** The answer with which an operator resolves an effect or a message. */
final class AnswerOptions {
  @ArgGroup(multiplicity = "1")
  private Verdict verdict = new Verdict();

  @Option(
      names = "--status",
      paramLabel = "CODE",
      description = "The HTTP status that the handler sees: 200 or 400 unless told.")
  private @Nullable Integer status;

  @Option(
      names = "--body",
      paramLabel = "TEXT",
      converter = TextOrFile.class,
      description = "The response body that the handler sees, or @FILE.")
  private String body = "{}";

  private static final class Verdict {
    @Option(names = "--succeeded", description = "It was done.")
    boolean succeeded;

    @Option(names = "--refused", description = "It was not done, and never will be.")
    boolean refused;
  }

  String outcome() {
    return verdict.succeeded && !verdict.refused ? "succeeded" : "refused";
  }

  /** Resolves what is at this path. Each of the further parameters starts with an ampersand. */
  GroupRequests.Request request(String path, String further) {
    String query = "?outcome=" + outcome() + (status == null ? "" : "&status=" + status) + further;
    return new GroupRequests.Request("POST", path + "/resolve" + query, body.getBytes(UTF_8));
  }
}
