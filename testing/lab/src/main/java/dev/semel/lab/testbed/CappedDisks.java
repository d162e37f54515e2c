package dev.semel.lab.testbed;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * A disk of its own for each node, which Linux throttles: ext4 on a loop device, mounted as the
 * node's data folder. The nodes join one control group, which has a limit for each device. So all
 * of a node's threads, RocksDB's too, share that node's cap.
 */
final class CappedDisks implements AutoCloseable {
  static final Path CONTROLLER = Path.of("/sys/fs/cgroup/blkio");

  /** The place of the written sectors in a device's stat file. */
  private static final int WRITTEN_FIELD = 6;

  private static final int SECTOR_BYTES = 512;

  /**
   * The bytes written to all the disks.
   *
   * @param capped those that the nodes' threads sent. The kernel's own threads escape the cap.
   */
  record Written(long all, long capped) {}

  /** {@code numbers} is the kernel's MAJOR:MINOR. A device's counts include its earlier uses. */
  private record Device(Path mount, String numbers, long writtenBefore) {}

  private final Path group;
  private final Map<Integer, Device> devices = new HashMap<>();

  CappedDisks(Path controller) throws IOException {
    if (!Files.isWritable(controller.resolve("blkio.throttle.write_bps_device"))) {
      throw new IOException(
          "--disk-cap needs root, and Linux's blkio controller (cgroup v1) at " + controller);
    }
    group = Files.createTempDirectory(controller, "larkfield-");
  }

  /** A process comes under the caps by writing its ID to this file. */
  Path members() {
    return group.resolve("cgroup.procs");
  }

  /** Mounts a new, empty disk at {@code data}. Its image is a sparse file beside that folder. */
  synchronized void add(int node, Path data, int gigabytes, DiskCap cap) throws IOException {
    String image = data + ".img";
    try (RandomAccessFile file = new RandomAccessFile(image, "rw")) {
      file.setLength(gigabytes * 1_000_000_000L);
    }
    // A journal's writes would come from a thread of the kernel, and so escape the cap.
    run(
        "mkfs.ext4",
        "-q",
        "-m0",
        "-O",
        "^has_journal",
        "-E",
        "nodiscard,lazy_itable_init=1",
        image);
    Files.createDirectory(data);
    // Without direct I/O the page cache would hold every block twice.
    String device = run("losetup", "--find", "--show", "--direct-io=on", image);
    try {
      Path about = Path.of("/sys/block").resolve(Path.of(device).getFileName());
      String numbers = Files.readString(about.resolve("dev")).strip();
      long writtenBefore = writtenTo(numbers);
      run("mount", "-o", "noinit_itable", device, data.toString());
      devices.put(node, new Device(data, numbers, writtenBefore));
    } finally {
      // A mounted device stays until it is unmounted.
      run("losetup", "--detach", device);
    }
    Files.delete(data.resolve("lost+found"));
    cap(node, cap);
  }

  synchronized void cap(int node, DiskCap cap) throws IOException {
    Device device = Objects.requireNonNull(devices.get(node), "that node has no capped disk");
    limit(device, cap.megabytes() * 1_000_000, cap.operations());
  }

  /** A process cannot end while its writes wait, so this comes before the nodes are killed. */
  synchronized void lift() throws IOException {
    for (Device device : devices.values()) {
      limit(device, 0, 0);
    }
  }

  synchronized Written written() throws IOException {
    long all = 0;
    for (Device device : devices.values()) {
      all += writtenTo(device.numbers) - device.writtenBefore;
    }
    long capped = 0;
    for (String line : Files.readAllLines(group.resolve("blkio.throttle.io_service_bytes"))) {
      String[] words = line.split(" ", -1);
      boolean ours = devices.values().stream().anyMatch(it -> it.numbers.equals(words[0]));
      capped += ours && words[1].equals("Write") ? Long.parseLong(words[2]) : 0;
    }
    return new Written(all, capped);
  }

  /** The nodes must have ended. The images stay. */
  @Override
  public synchronized void close() throws IOException {
    for (Device device : devices.values()) {
      run("umount", device.mount.toString());
    }
    devices.clear();
    Files.deleteIfExists(group);
  }

  /** To the kernel, 0 means no limit. */
  private void limit(Device device, long bytes, long operations) throws IOException {
    for (String way : List.of("blkio.throttle.read", "blkio.throttle.write")) {
      Files.writeString(group.resolve(way + "_bps_device"), device.numbers + " " + bytes);
      Files.writeString(group.resolve(way + "_iops_device"), device.numbers + " " + operations);
    }
  }

  private static long writtenTo(String numbers) throws IOException {
    String stat = Files.readString(Path.of("/sys/dev/block", numbers, "stat"));
    return Long.parseLong(stat.strip().split(" +", -1)[WRITTEN_FIELD]) * SECTOR_BYTES;
  }

  private static String run(String... command) throws IOException {
    List<String> limited = new ArrayList<>(List.of("timeout", "-v", "-k", "5", "120"));
    limited.addAll(List.of(command));
    Process process = new ProcessBuilder(limited).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8).strip();
    if (process.onExit().join().exitValue() != 0) {
      throw new IOException("'" + String.join(" ", command) + "' failed: " + output);
    }
    return output;
  }
}
