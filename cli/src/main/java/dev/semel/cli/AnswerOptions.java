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
      description =
          "The response body that the handler sees, or @FILE. A success whose handler may read it"
              + " needs this or --no-body. A refusal has an empty one unless told.")
  private @Nullable String body;

  @Option(names = "--no-body", description = "The handler needs no body, and gets an empty one.")
  private boolean noBody;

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
    String text = body == null ? "" : body;
    if (noBody && !text.isEmpty()) {
      throw new IllegalArgumentException("give --body or --no-body, and not both");
    }
    // Only a success needs the parameter, which nodes of the last release refuse.
    boolean saysNone = verdict.succeeded && text.isEmpty() && (noBody || body != null);
    String query =
        "?outcome="
            + outcome()
            + (status == null ? "" : "&status=" + status)
            + (saysNone ? "&body=none" : "")
            + further;
    return new GroupRequests.Request("POST", path + "/resolve" + query, text.getBytes(UTF_8));
  }
}
