package dev.semel.cli.terminal;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.semel.server.map.StatusJson;
import java.io.IOException;
import java.io.PrintWriter;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.Spec;

/** Where a command's result goes: as text for a person, or as one JSON object for a program. */
public final class Output {
  @Option(names = "--json", scope = ScopeType.INHERIT, description = "Print the result as JSON.")
  private boolean json;

  @Spec(Spec.Target.MIXEE)
  private CommandSpec command;

  public void result(Object value, String text) {
    command.commandLine().getOut().println(json ? toJson(value) : text);
  }

  /** Writes the next piece of a long result at once, and throws if that fails. */
  public void part(String ofJson, String ofText) throws IOException {
    PrintWriter out = command.commandLine().getOut();
    out.print(json ? ofJson : ofText);
    // Each check flushes. System.out hides its errors from the writer that wraps it.
    if (out.checkError() || System.out.checkError()) {
      throw new IOException("the output could not be written");
    }
  }

  public static String toJson(Object value) {
    return new String(StatusJson.write(value), UTF_8);
  }

  /** Goes to standard error, so that it never mixes with the result. */
  public void progress(String line) {
    command.commandLine().getErr().println(line);
  }
}
