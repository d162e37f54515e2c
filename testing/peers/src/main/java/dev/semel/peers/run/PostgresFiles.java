package dev.semel.peers.run;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;

/**
 * The files of PostgreSQL's copies. Logs are on the disk. Tables are in memory, which stands in for
 * a disk of their own: their write-back would otherwise stall the syncs of all five logs.
 */
record PostgresFiles(Path disk, Path memory, Processes processes) {
  private static final int SEGMENT_MEGABYTES = 256;
  private static final int SEGMENTS_A_GIGABYTE = 1024 / SEGMENT_MEGABYTES;

  /** A segment's name counts the log's 4 GB stretches, and the segments within one. */
  private static final int SEGMENTS_A_STRETCH = 4 * SEGMENTS_A_GIGABYTE;

  /** Makes a new database, and a copy of it for each standby. */
  void create(String primary, List<String> standbys) throws Exception {
    for (Path folder : List.of(disk, memory)) {
      Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwxrwxrwx"));
    }
    run(
        program("initdb"),
        "-D" + data(primary),
        "-Upeer",
        "-Atrust",
        "-EUTF8",
        "--no-locale",
        "--no-sync",
        "--no-data-checksums",
        "--wal-segsize=" + SEGMENT_MEGABYTES);
    for (String standby : standbys) {
      run("cp", "-a", data(primary).toString(), data(standby).toString());
      Files.createFile(data(standby).resolve("standby.signal"));
      moveLogToDisk(standby);
    }
    moveLogToDisk(primary);
  }

  Path data(String copy) {
    return memory.resolve(copy);
  }

  /** Writes the segments that follow the first, so that a sync of the log allocates no block. */
  void writeSpareLog(String copy, int gigabytes) throws IOException {
    ByteBuffer zeros = ByteBuffer.allocateDirect(1 << 20);
    for (int n = 2; n < 2 + gigabytes * SEGMENTS_A_GIGABYTE; n++) {
      String name = "00000001%08X%08X".formatted(n / SEGMENTS_A_STRETCH, n % SEGMENTS_A_STRETCH);
      Path path = disk.resolve(copy).resolve(name);
      try (FileChannel file = FileChannel.open(path, CREATE_NEW, WRITE)) {
        while (file.position() < (long) SEGMENT_MEGABYTES << 20) {
          file.write(zeros.clear());
        }
        file.force(true);
      }
      Files.setOwner(path, Files.getOwner(data(copy)));
    }
  }

  static String program(String name) {
    return Path.of(System.getProperty("peers.postgres"), name).toString();
  }

  /** PostgreSQL will not run as root. */
  static List<String> unprivileged(String... words) {
    List<String> command = new ArrayList<>();
    if (System.getProperty("user.name").equals("root")) {
      command.addAll(List.of("setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"));
    }
    command.addAll(List.of(words));
    return command;
  }

  private void moveLogToDisk(String copy) throws Exception {
    Path link = data(copy).resolve("pg_wal");
    run("mv", link.toString(), disk.resolve(copy).toString());
    Files.createSymbolicLink(link, disk.resolve(copy));
  }

  private void run(String... words) throws Exception {
    processes.run("set-up", disk, unprivileged(words));
  }
}
