package dev.semel.server.deploy;

import dev.semel.backup.layout.ArchivedHistory;
import dev.semel.base.Digests;
import dev.semel.format.Deployment;
import dev.semel.format.Deployment.Jar;
import dev.semel.host.port.HostSettings;
import dev.semel.server.map.StatusJson;
import dev.semel.server.settings.BadSetting;
import dev.semel.storage.ChecksummedFile;
import dev.semel.storage.DamagedDisk;
import dev.semel.storage.Folders;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** The folder of a node's jars. A file there is named by its SHA-256, and never changes. */
public final class JarFiles {
  /** A restore puts it into the file {@link #SETTINGS}, where earlier releases kept names too. */
  private static final String RESTORED = "*";

  private static final String DEPLOYMENT = "deployment";
  private static final String SETTINGS = "settings";
  private static final int FORMAT = 1;

  /** A file that is this new may belong to a deployment which is yet to be committed. */
  private static final Duration KEPT_UNUSED = Duration.ofHours(1);

  /** With less, a node copies and compacts nothing. */
  private static final long LEFT_FREE_BYTES = HostSettings.DEFAULTS.reserveBytes() / 2;

  /** A jar is small if it takes at most one part in so many of the free space. */
  private static final int SMALL_PARTS = 16;

  /** The archive takes a jar whole, with an encrypted copy, and no budget counts the two. */
  private static final int HEAP_PARTS = 8;

  private final Path folder;
  private final LongSupplier freeBytes;

  public JarFiles(Path dataFolder) {
    this(dataFolder, dataFolder.toFile()::getUsableSpace);
  }

  JarFiles(Path dataFolder, LongSupplier freeBytes) {
    folder = dataFolder.resolve("jars");
    this.freeBytes = freeBytes;
  }

  /** Each jar's file. */
  List<Path> all() throws IOException {
    try (Stream<Path> files = Files.isDirectory(folder) ? Files.list(folder) : Stream.empty()) {
      return files.filter(file -> file.toString().endsWith(".jar")).toList();
    }
  }

  /** Stores each jar in an archive, and returns its digest there by its file's name. */
  public Map<String, String> putInto(ArchivedHistory history) throws IOException {
    Map<String, String> digests = new TreeMap<>();
    for (Path jar : all()) {
      digests.put(String.valueOf(jar.getFileName()), history.putJar(Files.readAllBytes(jar)));
    }
    return digests;
  }

  static void checkArchivable(long bytes) throws IOException {
    long heapBytes = Runtime.getRuntime().maxMemory();
    if (bytes > heapBytes / HEAP_PARTS) {
      throw new IOException(
          "archiving a jar of %d MiB needs a heap of %d times that, and this node has %d MiB"
              .formatted(Math.ceilDiv(bytes, 1 << 20), HEAP_PARTS, heapBytes >> 20));
    }
  }

  /** Fills a new folder, and returns the deployed jars that the archive lacks. */
  public List<Jar> restore(Deployment deployment, ArchivedHistory history) throws IOException {
    Folders.create(folder);
    for (Jar jar :
        Stream.concat(deployment.jars().stream(), deployment.previous().stream()).toList()) {
      byte[] content = history.findJar(jar.sha256());
      if (content != null) {
        var _ = write(jar, 0, content);
      }
    }
    keepRestored(deployment);
    return deployment.jars().stream().filter(jar -> !Files.exists(pathOf(jar.sha256()))).toList();
  }

  void keepRestored(Deployment deployment) throws IOException {
    if (!deployment.hasSettings()) {
      Folders.replace(
          folder.resolve(SETTINGS),
          ChecksummedFile.wrap(
              FORMAT, out -> out.list(List.of(RESTORED), (it, to) -> to.text(it))));
    }
    keep(deployment);
  }

  /** Describes any jar, wherever it lies. */
  public static Jar describe(Path file) throws IOException {
    if (!Files.isRegularFile(file)) {
      throw new BadSetting(file + " is not a file");
    }
    MessageDigest digest = Digests.sha256();
    try (InputStream in = new DigestInputStream(Files.newInputStream(file), digest)) {
      long bytes = in.transferTo(OutputStream.nullOutputStream());
      return new Jar(
          String.valueOf(file.getFileName()), HexFormat.of().formatHex(digest.digest()), bytes);
    }
  }

  Path pathOf(String sha256) {
    return folder.resolve(sha256 + ".jar");
  }

  /** Whether the jar is here and undamaged. A damaged one is deleted, to be fetched again. */
  boolean isWhole(Jar jar) throws IOException {
    return Files.exists(pathOf(jar.sha256())) && matches(pathOf(jar.sha256()), jar);
  }

  void copy(Path source, Jar jar) throws IOException {
    if (!isWhole(jar)) {
      var _ = write(jar, 0, Files.readAllBytes(source));
    }
  }

  boolean write(Jar jar, long offset, byte[] part) throws IOException {
    Path whole = pathOf(jar.sha256());
    if (isWhole(jar)) {
      Files.setLastModifiedTime(whole, FileTime.from(Instant.now()));
      return true;
    }
    Folders.create(folder);
    Path partial = folder.resolve(jar.sha256() + ".part");
    try (RandomAccessFile file = new RandomAccessFile(partial.toFile(), "rw")) {
      checkRoom(Math.max(part.length, jar.bytes() - offset));
      file.seek(offset);
      file.write(part);
      if (offset + part.length < jar.bytes()) {
        return false;
      }
      file.setLength(jar.bytes());
      file.getFD().sync();
    } catch (IOException e) {
      Files.deleteIfExists(partial);
      throw e;
    }
    if (!matches(partial, jar)) {
      throw new IllegalArgumentException("what arrived of " + jar + " has another SHA-256");
    }
    Files.move(partial, whole, StandardCopyOption.ATOMIC_MOVE);
    Folders.sync(folder);
    return true;
  }

  /** A small jar may cut into what must stay free, since it may be the one that deletes records. */
  private void checkRoom(long bytes) throws IOException {
    long free = freeBytes.getAsLong();
    if (bytes > Math.max(free - LEFT_FREE_BYTES, free / SMALL_PARTS)) {
      throw new IOException(
          "the disk has too little room for the jar: it needs %d MiB more, %d MiB are free, and %d MiB must stay so"
              .formatted(Math.ceilDiv(bytes, 1 << 20), free >> 20, LEFT_FREE_BYTES >> 20));
    }
  }

  byte[] read(String sha256, long offset) throws IOException {
    try (FileChannel file = FileChannel.open(pathOf(sha256))) {
      return Channels.newInputStream(file.position(offset)).readNBytes(JarStore.PART_BYTES);
    }
  }

  /** The last deployment that the node ran. Its groups and its peers know it too. */
  public Deployment deployment() throws IOException {
    try {
      return ChecksummedFile.read(
              folder.resolve(DEPLOYMENT),
              FORMAT,
              in -> StatusJson.read(in.bytes(), Deployment.class))
          .orElse(Deployment.NONE);
    } catch (DamagedDisk toBeAskedFor) {
      return Deployment.NONE;
    }
  }

  void forgetDeployment() throws IOException {
    Files.deleteIfExists(folder.resolve(DEPLOYMENT));
    Files.deleteIfExists(folder.resolve(SETTINGS));
  }

  /**
   * Whether the folder was restored to jars whose settings the archive lacks, and none have been
   * logged since. The cluster file may then be meant for other jars.
   */
  public boolean awaitsSettings() throws IOException {
    return settingNames().contains(RESTORED);
  }

  /** The settings that an earlier release gave its jars, each as {@code APPLICATION.NAME}. */
  List<String> formerSettings() throws IOException {
    return settingNames().stream().filter(name -> !name.equals(RESTORED)).toList();
  }

  private List<String> settingNames() throws IOException {
    try {
      return ChecksummedFile.read(folder.resolve(SETTINGS), FORMAT, in -> in.list(it -> it.text()))
          .orElse(List.of());
    } catch (DamagedDisk unknown) {
      return List.of(RESTORED);
    }
  }

  void keep(Deployment deployment) throws IOException {
    Folders.replace(
        folder.resolve(DEPLOYMENT),
        ChecksummedFile.wrap(FORMAT, out -> out.bytes(StatusJson.write(deployment))));
    if (deployment.hasSettings()) {
      Files.deleteIfExists(folder.resolve(SETTINGS));
    }
    prune(deployment);
  }

  /** Deletes the files that are neither this deployment's nor new. */
  void prune(Deployment deployment) throws IOException {
    Set<Path> needed = new HashSet<>(Set.of(folder.resolve(DEPLOYMENT), folder.resolve(SETTINGS)));
    Stream.concat(deployment.jars().stream(), deployment.previous().stream())
        .forEach(jar -> needed.add(pathOf(jar.sha256())));
    try (Stream<Path> files = Files.list(folder)) {
      for (Path file : files.filter(it -> !needed.contains(it)).toList()) {
        if (Files.getLastModifiedTime(file).toInstant().plus(KEPT_UNUSED).isBefore(Instant.now())) {
          Files.delete(file);
        }
      }
    }
  }

  private static boolean matches(Path file, Jar jar) throws IOException {
    boolean matches = describe(file).sha256().equals(jar.sha256());
    if (!matches) {
      Files.delete(file);
    }
    return matches;
  }
}
