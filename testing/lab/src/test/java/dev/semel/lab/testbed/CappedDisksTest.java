package dev.semel.lab.testbed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.semel.lab.load.Workload;
import dev.semel.lab.report.Report;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CappedDisksTest {
  @TempDir Path folder;

  @Test
  void machineWithoutTheControllerIsToldWhatItLacks() {
    assertThatIOException()
        .isThrownBy(() -> new CappedDisks(folder))
        .withMessageContaining("needs root, and Linux's blkio controller");
  }

  /** A slow machine only makes the writers do less, so it cannot fail these two. */
  @Test
  @Tag("external")
  void twoWritersShareOneCapOfBytes() throws Exception {
    assertThat(writesBeyond(new DiskCap(1, 100_000), 64 << 10, 1e6 / (64 << 10))).isNegative();
  }

  @Test
  @Tag("external")
  void twoWritersShareOneCapOfOperations() throws Exception {
    assertThat(writesBeyond(new DiskCap(1000, 15), 4 << 10, 15)).isNegative();
  }

  @Test
  @Tag("external")
  void nodesWriteUnderTheirOwnCapsAndLeaveNothingBehind() throws Exception {
    assumeThrottling();
    Setup setup = Setup.small();
    setup.nodes = 3;
    setup.diskCap = new DiskCap(125, 3000);
    setup.folder = folder.resolve("run");
    Workload workload = new Workload();
    workload.rate = 100;
    workload.groups = 4;
    workload.customers = 500;
    workload.warmUp = 2;
    workload.duration = 4;
    Steps steps = new Steps(List.of("1:cap:2:60:1500"), setup, workload);
    Path group;
    try (Testbed bed = Testbed.start(setup, workload)) {
      Report report = Trial.run(bed, workload, steps, new PrintWriter(new StringWriter()));

      assertThat(report.audit().clean()).isTrue();
      long written = (Long) report.notes().getOrDefault("disk_written_bytes", 0L);
      long capped = (Long) report.notes().getOrDefault("disk_capped_bytes", 0L);
      assertThat(capped).isGreaterThan(3 * 400 * report.audit().orders());
      assertThat(capped).isGreaterThan(written / 2);
      group = groupOf(bed.cluster().node(1).process().pid());
      assertThat(Files.readAllLines(group.resolve("cgroup.procs"))).hasSize(3);
      assertThat(Files.readAllLines(group.resolve("blkio.throttle.write_iops_device")))
          .map(line -> line.split(" ", -1)[1])
          .containsExactlyInAnyOrder("3000", "1500", "3000");
    }
    assertThat(group).doesNotExist();
    assertThat(Path.of("/proc/mounts")).content().doesNotContain(folder.toString());
  }

  /** How many more direct writes two processes made than the cap allows, with a second to spare. */
  private double writesBeyond(DiskCap cap, int bytes, double allowedASecond) throws Exception {
    assumeThrottling();
    int writesEach = 25;
    Path data = folder.resolve("node-1");
    try (CappedDisks disks = new CappedDisks(CappedDisks.CONTROLLER)) {
      disks.add(1, data, 1, cap);
      long beganNanos = System.nanoTime();
      List<Process> writers = new ArrayList<>();
      for (String name : List.of("log", "store")) {
        String script =
            "echo $$ > '%s' && dd if=/dev/zero of='%s' oflag=direct bs=%d count=%d"
                .formatted(disks.members(), data.resolve(name), bytes, writesEach);
        writers.add(new ProcessBuilder("sh", "-c", script).start());
      }
      for (Process writer : writers) {
        assertThat(writer.waitFor()).isZero();
      }
      assertThat(disks.written().capped()).isGreaterThanOrEqualTo(2L * writesEach * bytes);
      return 2 * writesEach - allowedASecond * ((System.nanoTime() - beganNanos) / 1e9 + 1);
    }
  }

  private static Path groupOf(long process) throws IOException {
    return Files.readAllLines(Path.of("/proc/" + process + "/cgroup")).stream()
        .filter(line -> line.contains(":blkio:/"))
        .map(line -> CappedDisks.CONTROLLER.resolve(line.split(":/", 2)[1]))
        .findAny()
        .orElseThrow();
  }

  private static void assumeThrottling() {
    assumeTrue(Files.isWritable(CappedDisks.CONTROLLER), "it needs root and cgroup v1");
    assumeTrue(Files.isWritable(Path.of("/dev/loop-control")), "it needs loop devices");
  }
}
