package dev.semel.lab.cost;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.semel.lab.testbed.App;
import dev.semel.processes.JavaProcess;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/**
 * What an order of the plain jar takes of its primary and of a backup, in counts that are the same
 * on any machine. A change that moves one has a price: measure that with the headline benchmark of
 * docs/performance.md, and then put the new count here.
 */
class OrderCountsTest {
  private static final double ALLOCATED_BYTES = 21_200;
  private static final double LOGGED_BYTES = 729;
  private static final double STORE_READS = 4;

  // These are a backup's.
  private static final double SENT_BYTES = 722;
  private static final double BACKUP_ALLOCATED_BYTES = 1_310;
  private static final double STORED_BYTES = 521;

  private static final int SLICES = 10;

  @TempDir Path folder;

  @Test
  @Timeout(600)
  void anOrderOfThePlainJarTakesWhatItDidWhenItWasLastPriced() throws Exception {
    List<String> lines = measure();
    List<String> slices = lines.stream().filter(line -> line.matches("[0-9. ]+")).toList();
    List<String> backup = lines.stream().filter(line -> line.startsWith("backup ")).toList();

    SoftAssertions.assertSoftly(
        all -> {
          all.assertThat(mean(slices, 1))
              .as("allocated bytes")
              .isCloseTo(ALLOCATED_BYTES, withinPercentage(5));
          all.assertThat(mean(slices, 2))
              .as("logged bytes")
              .isCloseTo(LOGGED_BYTES, withinPercentage(5));
          all.assertThat(mean(slices, 3))
              .as("reads of the store")
              .isCloseTo(STORE_READS, withinPercentage(5));
          all.assertThat(mean(slices, 5)).as("reads after a hand-off to another thread").isZero();
          if (OS.LINUX.isCurrentOs()) {
            all.assertThat(mean(backup, 1))
                .as("bytes sent to a backup")
                .isCloseTo(SENT_BYTES, withinPercentage(5));
            all.assertThat(mean(backup, 2))
                .as("bytes that a backup allocates")
                .isCloseTo(BACKUP_ALLOCATED_BYTES, withinPercentage(5));
            all.assertThat(mean(backup, 3))
                .as("bytes that a store writes")
                .isCloseTo(STORED_BYTES, withinPercentage(5));
          }
        });
  }

  /** The light options leave out the optimizing compiler, which removes allocations by chance. */
  private List<String> measure() throws Exception {
    List<String> options = new ArrayList<>(JavaProcess.LIGHT_OPTIONS);
    options.addAll(App.classPathWithoutLarkfield());
    options.addAll(List.of("-DthirdParty=true", "-Dwarm-up-millis=6000"));
    if (OS.LINUX.isCurrentOs()) {
      options.add("-Dbackup=" + folder.resolve("store"));
    }
    List<String> jar = List.of(App.PLAIN.jar().toString());
    try (JavaProcess cost =
        new JavaProcess(options, PrimaryCost.class, jar, folder.resolve("out"))) {
      try (OutputStream requests = cost.process().getOutputStream()) {
        requests.write(new byte[SLICES]);
      }
      int exit = cost.process().waitFor();
      assertThat(exit).as(cost.output()).isZero();
      return cost.output().lines().toList();
    }
  }

  private static double mean(List<String> slices, int column) {
    return slices.stream()
        .mapToDouble(it -> Double.parseDouble(it.split(" ", -1)[column]))
        .average()
        .orElseThrow();
  }
}
