package dev.semel.processes;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A child JVM, with this one's class path unless its options give another. It can be started again
 * after it has ended.
 */
public final class JavaProcess implements AutoCloseable {
  /** What {@code bin/semel node} uses, followed by {@code SEMEL_JAVA_OPTS}. */
  public static final List<String> NODE_OPTIONS =
      thenTheUsers(
          Stream.of(hasShenandoah() ? "shenandoah" : "g1", "jvm")
              .flatMap(JavaProcess::shippedOptions));

  /**
   * For many short-lived nodes on few cores: quick to start, and slow under load. The three sizes
   * after the heap's keep pauses short. By default, loading and compiling classes causes full
   * collections, for which a node on a busy machine is taken for dead.
   */
  public static final List<String> LIGHT_OPTIONS =
      List.of(
          "-XX:+UseSerialGC",
          "-XX:TieredStopAtLevel=1",
          "-Xmx512m",
          "-Xmn16m",
          "-XX:MetaspaceSize=256m",
          "-XX:ReservedCodeCacheSize=512m",
          "-XX:+ExitOnOutOfMemoryError");

  private static final Duration TIME_TO_STOP = Duration.ofSeconds(15);

  private final Class<?> main;
  private final List<String> arguments;
  private final ProcessBuilder builder;
  private final Path log;
  private volatile Process process;

  /** Starts it. Whatever it prints is appended to {@code log}. */
  public JavaProcess(List<String> jvmOptions, Class<?> main, List<String> arguments, Path log)
      throws IOException {
    this.main = main;
    this.arguments = arguments;
    this.log = log;
    builder =
        new ProcessBuilder(command(jvmOptions))
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()));
    process = builder.start();
  }

  private List<String> command(List<String> jvmOptions) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("--enable-native-access=ALL-UNNAMED");
    command.add("--sun-misc-unsafe-memory-access=allow");
    command.add("-XX:-SplitIfBlocks");
    command.addAll(List.of("-cp", System.getProperty("java.class.path")));
    command.addAll(jvmOptions);
    command.add(main.getName());
    command.addAll(arguments);
    return command;
  }

  /** The same as {@link #restart()}, with these options from now on. */
  void restart(List<String> jvmOptions) throws IOException {
    builder.command(command(jvmOptions));
    restart();
  }

  /** Starts it again, killing it first if it still runs. */
  public void restart() throws IOException {
    kill();
    process = builder.start();
  }

  /** As a crash: SIGKILL. Returns once it is gone. */
  public void kill() {
    process.destroyForcibly().onExit().join();
  }

  /** Sends SIGTERM and waits for the exit code, killing it if it takes too long. */
  public int stop() throws InterruptedException {
    process.destroy();
    if (!process.waitFor(TIME_TO_STOP)) {
      kill();
    }
    return process.exitValue();
  }

  public void pause() throws IOException, InterruptedException {
    signal("STOP");
  }

  public void resume() throws IOException, InterruptedException {
    signal("CONT");
  }

  /** The process that was started last. */
  public Process process() {
    return process;
  }

  /** All that it has printed, in every run. */
  public String output() throws IOException {
    return new String(Files.readAllBytes(log), UTF_8);
  }

  @Override
  public void close() {
    kill();
  }

  private void signal(String name) throws IOException, InterruptedException {
    String command = "kill -" + name + " " + process.pid();
    if (!process.isAlive() || new ProcessBuilder("sh", "-c", command).start().waitFor() != 0) {
      throw new IOException("'" + command + "' failed; see " + log);
    }
  }

  private static List<String> thenTheUsers(Stream<String> options) {
    String extra = System.getenv().getOrDefault("SEMEL_JAVA_OPTS", "");
    return Stream.concat(options, Pattern.compile("\\s+").splitAsStream(extra))
        .filter(option -> option.startsWith("-"))
        .toList();
  }

  /** A JDK that was built without that collector does not know its options either. */
  private static boolean hasShenandoah() {
    try {
      ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
          .getVMOption("ShenandoahGCMode");
      return true;
    } catch (IllegalArgumentException unknownOption) {
      return false;
    }
  }

  private static Stream<String> shippedOptions(String name) {
    try (InputStream in = JavaProcess.class.getResourceAsStream("node-" + name + ".options")) {
      return new String(Objects.requireNonNull(in).readAllBytes(), UTF_8).lines();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
