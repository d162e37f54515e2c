package dev.semel.cli.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.cli.Semel;
import dev.semel.processes.JavaProcess;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** Another program, run in a folder, with all that it prints kept in a file there. */
final class Program implements AutoCloseable {
  /** Tests run in their module's folder. */
  static final Path CHECKOUT = Path.of("..").toAbsolutePath().normalize();

  private final Process process;
  private final Path log;

  Program(Path folder, Map<String, String> variables, Object... command) throws IOException {
    log = Files.createTempFile(folder, "output", ".log");
    ProcessBuilder builder =
        new ProcessBuilder(List.of(command).stream().map(Object::toString).toList())
            .directory(folder.toFile())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile());
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    builder.environment().putAll(variables);
    process = builder.start();
  }

  /** Runs a program that must succeed, and returns what it printed. */
  static String run(Path folder, Object... command) throws IOException, InterruptedException {
    try (Program program = new Program(folder, Map.of(), command)) {
      return program.awaitSuccess();
    }
  }

  /** Runs the {@code semel} command from this test's class path. It must succeed. */
  static String semel(Path folder, String... arguments) throws IOException, InterruptedException {
    Path log = Files.createTempFile(folder, "semel", ".log");
    try (JavaProcess semel =
        new JavaProcess(JavaProcess.LIGHT_OPTIONS, Semel.class, List.of(arguments), log)) {
      return checked(semel.process().waitFor(), semel.output());
    }
  }

  String awaitSuccess() throws IOException, InterruptedException {
    return checked(process.waitFor(), output());
  }

  private static String checked(int exitCode, String output) {
    assertThat(exitCode).as("the exit code of a program that printed:%n%s", output).isZero();
    return output;
  }

  Program awaitListening(int port) throws IOException, InterruptedException {
    while (true) {
      try (var _ = new Socket(InetAddress.getLoopbackAddress(), port)) {
        return this;
      } catch (ConnectException notYet) {
        checkAlive();
      }
    }
  }

  void awaitMoreOutput() throws IOException, InterruptedException {
    for (long size = Files.size(log); Files.size(log) == size; ) {
      checkAlive();
    }
  }

  void endInput() throws IOException {
    process.getOutputStream().close();
  }

  String output() throws IOException {
    return Files.readString(log);
  }

  /** Kills it, and whatever it started. */
  @Override
  public void close() {
    List<ProcessHandle> children = process.descendants().toList();
    process.destroyForcibly().onExit().join();
    children.forEach(ProcessHandle::destroyForcibly);
    children.forEach(child -> child.onExit().join());
  }

  private void checkAlive() throws IOException, InterruptedException {
    assertThat(process.isAlive()).as("still running, having printed:%n%s", output()).isTrue();
    Thread.sleep(50);
  }
}
