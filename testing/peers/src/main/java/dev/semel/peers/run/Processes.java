package dev.semel.peers.run;

import static java.util.concurrent.TimeUnit.MINUTES;

import dev.semel.server.map.NodeEntry;
import dev.semel.storage.Folders;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;

/** A peer's processes, all under the sync floor. Closing this, or this JVM's exit, kills them. */
final class Processes implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  interface Attempt {
    void make() throws Exception;
  }

  private record Child(Process process, Path log) {
    Stream<ProcessHandle> family() {
      return Stream.concat(Stream.of(process.toHandle()), process.descendants());
    }
  }

  private final Map<String, Child> children = new ConcurrentSkipListMap<>();
  private final List<Path> scratch = new CopyOnWriteArrayList<>();
  private final Thread onExit = new Thread(this::kill);
  private final Duration syncFloor;
  private final Path floorLibrary;

  Processes(Duration syncFloor) throws IOException {
    this.syncFloor = syncFloor;
    // A library that the process's user cannot read would be skipped with only a warning.
    floorLibrary = Files.createTempFile("sync-floor-", ".so");
    scratch.add(floorLibrary);
    Files.write(floorLibrary, Files.readAllBytes(Path.of(System.getProperty("peers.sync-floor"))));
    Files.setPosixFilePermissions(floorLibrary, PosixFilePermissions.fromString("rwxr-xr-x"));
    Runtime.getRuntime().addShutdownHook(onExit);
  }

  /** Starts a command in the folder, with its output in {@code name.log} there. */
  Process start(String name, Path folder, List<String> command) throws IOException {
    Path log = folder.resolve(name + ".log");
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(folder.toFile())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile());
    builder.environment().put("LD_PRELOAD", floorLibrary.toString());
    builder.environment().put("SYNC_FLOOR_MICROS", Long.toString(syncFloor.toNanos() / 1000));
    Process process = builder.start();
    children.put(name, new Child(process, log));
    return process;
  }

  /** Runs a command to its end. */
  void run(String name, Path folder, List<String> command) throws Exception {
    if (start(name, folder, command).waitFor() != 0) {
      checkRunning();
    }
    children.remove(name);
  }

  void startJava(
      String name, Path folder, List<String> options, Class<?> main, List<String> arguments)
      throws IOException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("--enable-native-access=ALL-UNNAMED");
    command.add("--sun-misc-unsafe-memory-access=allow");
    command.add("-XX:+ExitOnOutOfMemoryError");
    command.add("-XX:+PerfDisableSharedMem");
    command.add("-Dio.netty.leakDetection.level=disabled");
    command.addAll(options);
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), main.getName()));
    command.addAll(arguments);
    start(name, folder, command);
  }

  /** A new folder in memory, which goes when the processes do. */
  Path sharedMemory() throws IOException {
    Path folder = Files.createTempDirectory(Path.of("/dev/shm"), "peer-");
    scratch.add(folder);
    return folder;
  }

  void awaitListening(List<NodeEntry> nodes) throws Exception {
    for (NodeEntry node : nodes) {
      await(() -> new Socket(node.http().host(), node.http().port()).close());
    }
  }

  /** Repeats the attempt until it no longer throws. */
  void await(Attempt attempt) throws Exception {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (true) {
      try {
        attempt.make();
        return;
      } catch (Exception notYet) {
        checkRunning();
        if (System.nanoTime() - deadline > 0) {
          throw notYet;
        }
        Thread.sleep(200);
      }
    }
  }

  /** By name, the CPU time of each process and its living descendants. */
  Map<String, Duration> cpu() {
    Map<String, Duration> cpu = new TreeMap<>();
    children.forEach(
        (name, child) ->
            cpu.put(
                name,
                child
                    .family()
                    .flatMap(each -> each.info().totalCpuDuration().stream())
                    .reduce(Duration.ZERO, Duration::plus)));
    return cpu;
  }

  void checkUnderFloor() throws IOException {
    for (Map.Entry<String, Child> child : children.entrySet()) {
      Path maps = Path.of("/proc/" + child.getValue().process().pid() + "/maps");
      if (!Files.readString(maps).contains(floorLibrary.getFileName().toString())) {
        throw new IOException(child.getKey() + " runs without the sync floor");
      }
    }
  }

  void checkRunning() throws IOException {
    for (Map.Entry<String, Child> child : children.entrySet()) {
      if (!child.getValue().process().isAlive()) {
        throw new IOException(
            child.getKey() + " has exited, saying:\n" + Files.readString(child.getValue().log()));
      }
    }
  }

  /** Ends the processes now. PostgreSQL is told to quit, so that it frees its shared memory. */
  synchronized void kill() {
    children.values().forEach(child -> quit(child.process()));
    children.values().forEach(child -> child.process().onExit().orTimeout(2, MINUTES).join());
    children.clear();
    for (Path folder : scratch) {
      try {
        Folders.delete(folder);
      } catch (IOException e) {
        System.err.println("could not remove " + folder + ": " + e);
      }
    }
    scratch.clear();
  }

  @Override
  public void close() {
    kill();
    Runtime.getRuntime().removeShutdownHook(onExit);
  }

  private static void quit(Process process) {
    if (process.info().command().orElse("").endsWith("/postgres")) {
      try {
        new ProcessBuilder("sh", "-c", "kill -QUIT " + process.pid()).start().onExit().join();
        return;
      } catch (IOException e) {
        System.err.println("could not signal PostgreSQL: " + e);
      }
    }
    process.destroyForcibly();
  }
}
