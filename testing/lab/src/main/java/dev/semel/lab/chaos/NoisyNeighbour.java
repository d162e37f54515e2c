package dev.semel.lab.chaos;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Confines a process to one core, which it shares with busy loops. It needs Linux's taskset. */
final class NoisyNeighbour implements AutoCloseable {
  private final String pid;
  private final String allowedCores;
  private final List<Process> busyLoops = new ArrayList<>();

  private NoisyNeighbour(String pid, String allowedCores) {
    this.pid = pid;
    this.allowedCores = allowedCores;
  }

  static NoisyNeighbour beside(long pid, int busyLoops) throws IOException {
    String answer = taskset("-pc", Long.toString(pid));
    String allowedCores = answer.substring(answer.lastIndexOf(':') + 1).strip();
    String core = allowedCores.split("[,-]", 2)[0];
    NoisyNeighbour neighbour = new NoisyNeighbour(Long.toString(pid), allowedCores);
    // A loop ends by itself when the victim does, so none outlives a run that is killed.
    String spin = "while kill -0 " + pid + "; do :; done";
    for (int i = 0; i < busyLoops; i++) {
      neighbour.busyLoops.add(new ProcessBuilder("taskset", "-c", core, "sh", "-c", spin).start());
    }
    neighbour.confineTo(core);
    return neighbour;
  }

  @Override
  public void close() throws IOException {
    busyLoops.forEach(Process::destroyForcibly);
    confineTo(allowedCores);
  }

  /** Taskset stops at a thread that has just ended, so it is tried again. */
  private void confineTo(String cores) throws IOException {
    for (int attempt = 1; ; attempt++) {
      try {
        taskset("-apc", cores, pid);
        return;
      } catch (IOException failed) {
        if (attempt == 5) {
          throw failed;
        }
      }
    }
  }

  private static String taskset(String... arguments) throws IOException {
    List<String> command = new ArrayList<>(List.of(arguments));
    command.addFirst("taskset");
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (process.onExit().join().exitValue() != 0) {
      throw new IOException("'" + String.join(" ", command) + "' failed: " + output);
    }
    return output;
  }
}
