package dev.semel.server.data;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.semel.base.ByteReader;
import dev.semel.server.deploy.JarFiles;
import dev.semel.server.map.ClusterMap;
import dev.semel.server.map.StatusJson;
import dev.semel.storage.ChecksummedFile;
import dev.semel.storage.DamagedDisk;
import dev.semel.storage.Folders;
import dev.semel.vsr.log.Member;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One node's files, held by one process at a time. The log and the store share a subfolder, so that
 * a single rename retires a disk identity whole.
 */
public final class DataFolder implements Closeable {
  static final String STORE = "store";
  private static final String LOCK = "lock";
  private static final String CURRENT = "current";
  private static final String SET_ASIDE = "set-aside-";
  private static final String SPOOL = "spool";
  private static final String MAP = "cluster-map";
  private static final int MAP_FORMAT = 1;
  private static final String OFFER = "offered-disk";
  private static final int OFFER_FORMAT = 1;
  private static final String CLUSTER = "cluster";
  private static final int CLUSTER_FORMAT = 1;
  private static final String FOLLOWED = "followed";

  /** The number of the node that the folder belongs to, and that node's copy of the map. */
  public record MapFile(int node, ClusterMap map) {}

  private final Path root;
  private final Closeable lock;

  private DataFolder(Path root, Closeable lock) {
    this.root = root;
    this.lock = lock;
  }

  /** Makes the folder if need be, and locks it until it is closed or this process ends. */
  public static DataFolder open(Path root) throws IOException {
    if (Files.exists(root) && !Files.isDirectory(root)) {
      throw new IOException("the data folder " + root + " is a file");
    }
    Folders.create(root);
    DataFolder folder = locked(root, FileChannel.open(root.resolve(LOCK), CREATE, WRITE), false);
    try (Stream<Path> leftOver = Files.list(Files.createDirectories(spoolOf(root)))) {
      for (Path answer : leftOver.toList()) {
        Files.delete(answer);
      }
    }
    if (Files.exists(rehearsalOf(root))) {
      Folders.delete(rehearsalOf(root));
    }
    // The root may be a volume that another user owns, so the data's own folders are private too.
    Stream.of(root, root.resolve(CURRENT), spoolOf(root))
        .filter(Files::exists)
        .forEach(Folders::makePrivate);
    return folder;
  }

  /** Where answers wait that find no memory. {@link #open} empties it. */
  public static Path spoolOf(Path root) {
    return root.resolve(SPOOL);
  }

  /** Where a rehearsal keeps its made-up nodes. {@link #open} deletes it. */
  public static Path rehearsalOf(Path root) {
    return root.resolve("rehearsal.tmp");
  }

  private static DataFolder locked(Path root, FileChannel lock, boolean shared) throws IOException {
    if (lock.tryLock(0, Long.MAX_VALUE, shared) == null) {
      lock.close();
      throw new IOException(
          "another process is using the data folder "
              + root
              + (Files.exists(root.resolve(CURRENT).resolve(FOLLOWED))
                  ? "; it is a standby's, so stop its `semel restore --follow` first"
                  : ""));
    }
    return new DataFolder(root, lock);
  }

  /** Whether this folder has a node's map or data. */
  public static boolean isAt(Path root) {
    return Stream.of(MAP, CURRENT).map(root::resolve).anyMatch(Files::exists);
  }

  /** Opens a folder that a node has used, for reading only. No node can start on it meanwhile. */
  public static DataFolder openExisting(Path root) throws IOException {
    if (!isAt(root) && !Files.exists(root.resolve(LOCK))) {
      throw new IOException(root + " is not a node's data folder");
    }
    Path lock = root.resolve(LOCK);
    return Files.exists(lock)
        ? locked(root, FileChannel.open(lock), true)
        : new DataFolder(root, () -> {});
  }

  /**
   * Makes the map and the data durable. A program that has just copied the folder leaves it in the
   * page cache, and a power cut would then take away what the node has voted on.
   */
  public void sync() throws IOException {
    List<Path> parts = new ArrayList<>(setAside());
    Stream.of(MAP, CURRENT, SPOOL).map(root::resolve).filter(Files::exists).forEach(parts::add);
    for (Path part : parts) {
      Folders.syncTree(part);
    }
    // The folders that lead here may be new too, as far up as the volume's root.
    FileStore volume = Files.getFileStore(root);
    for (Path folder = root.toRealPath();
        folder != null && Files.isReadable(folder) && Files.getFileStore(folder).equals(volume);
        folder = folder.getParent()) {
      Folders.sync(folder);
    }
  }

  /**
   * Binds the log and the store to a cluster, or checks that they are bound to it. The map cannot
   * tell, because a node that has none takes its peers'.
   */
  public void bindTo(String cluster) throws IOException, DamagedDisk {
    Path file = root.resolve(CURRENT).resolve(CLUSTER);
    Optional<String> owner = boundCluster();
    if (owner.isEmpty()) {
      Folders.create(root.resolve(CURRENT));
      Folders.makePrivate(root.resolve(CURRENT));
      Folders.replace(file, ChecksummedFile.wrap(CLUSTER_FORMAT, out -> out.text(cluster)));
    } else if (!owner.get().equals(cluster)) {
      throw new IOException(
          "the files in %s belong to cluster %s, not %s; move them away, or put the right ones back"
              .formatted(root.resolve(CURRENT), owner.get(), cluster));
    }
  }

  /** Empty if an early release wrote the log and the store, or if there are none. */
  Optional<String> boundCluster() throws IOException, DamagedDisk {
    return ChecksummedFile.read(
        root.resolve(CURRENT).resolve(CLUSTER), CLUSTER_FORMAT, ByteReader::text);
  }

  public JarFiles jars() {
    return new JarFiles(root);
  }

  public Path log() {
    return root.resolve(CURRENT).resolve("log");
  }

  public Path store() {
    return root.resolve(CURRENT).resolve(STORE);
  }

  public Path tokenHistory() {
    return root.resolve("token-history");
  }

  /** A file that exists once a restore has taken over from this cluster. */
  public Path shutOut(long cluster) {
    return root.resolve("shut-out-" + HexFormat.of().toHexDigits(cluster, 12));
  }

  public Ballast ballast() {
    return new Ballast(root.resolve("ballast"));
  }

  public long freeBytes() {
    return root.toFile().getUsableSpace();
  }

  /** Whether no node has ever kept anything here. Only such a node can help found a cluster. */
  public boolean isBlank() throws IOException {
    return !Files.exists(root.resolve(MAP))
        && !Files.exists(root.resolve(CURRENT))
        && setAside().isEmpty();
  }

  /**
   * The disk identity that this folder offers to be founded with, which a blank folder draws. The
   * first map names it, so it must outlast a crash until the log records it.
   */
  public OptionalLong offeredDisk(int node, RandomGenerator random) throws IOException {
    try {
      Optional<Member> offer =
          ChecksummedFile.read(
              root.resolve(OFFER), OFFER_FORMAT, in -> new Member(in.varint32(), in.int64()));
      if (offer.isPresent() && offer.get().node() == node) {
        return OptionalLong.of(offer.get().disk());
      }
    } catch (DamagedDisk unreadable) {
      withdrawOffer();
    }
    if (!isBlank()) {
      return OptionalLong.empty();
    }
    long disk = random.nextLong();
    offerDisk(node, disk);
    return OptionalLong.of(disk);
  }

  public void offerDisk(int node, long disk) throws IOException {
    Folders.replace(
        root.resolve(OFFER),
        ChecksummedFile.wrap(OFFER_FORMAT, out -> out.varint(node).int64(disk)));
  }

  /** A file that exists from the start of {@code semel restore} until the folder is whole. */
  public Path unfinishedRestore() {
    return root.resolve("restoring");
  }

  /** An empty folder for a store that is thrown away. {@link #open} deletes it too. */
  public Path newScratch() throws IOException {
    Folders.create(rehearsalOf(root));
    Folders.makePrivate(rehearsalOf(root));
    return rehearsalOf(root);
  }

  /** The history that the store follows as a standby, or null if it follows none. */
  public @Nullable String followedHistory() throws IOException {
    try {
      return ChecksummedFile.read(
              root.resolve(CURRENT).resolve(FOLLOWED), CLUSTER_FORMAT, ByteReader::text)
          .orElse(null);
    } catch (DamagedDisk unreadable) {
      return null;
    }
  }

  /** It lasts until {@link #deleteCurrent} or {@link #stopFollowing}. */
  public void setFollowedHistory(String history) throws IOException {
    Folders.create(root.resolve(CURRENT));
    Folders.makePrivate(root.resolve(CURRENT));
    Folders.replace(
        root.resolve(CURRENT).resolve(FOLLOWED),
        ChecksummedFile.wrap(CLUSTER_FORMAT, out -> out.text(history)));
  }

  public void stopFollowing() throws IOException {
    if (Files.deleteIfExists(root.resolve(CURRENT).resolve(FOLLOWED))) {
      Folders.sync(root.resolve(CURRENT));
    }
  }

  /** Undoes what an interrupted restore has {@linkplain #bindTo bound} a standby's store to. */
  public void unbind() throws IOException {
    Files.deleteIfExists(root.resolve(CURRENT).resolve(CLUSTER));
  }

  /** Deletes what an interrupted restore has built. */
  public void deleteCurrent() throws IOException {
    if (Files.exists(root.resolve(CURRENT))) {
      stopFollowing();
      Folders.delete(root.resolve(CURRENT));
    }
  }

  /** Once a log has had the offered identity, no blank log may get it again. */
  public void withdrawOffer() throws IOException {
    if (Files.deleteIfExists(root.resolve(OFFER))) {
      Folders.sync(root);
    }
  }

  public Optional<MapFile> readMap() throws IOException, DamagedDisk {
    return ChecksummedFile.read(
        root.resolve(MAP),
        MAP_FORMAT,
        in -> new MapFile(in.varint32(), StatusJson.read(in.bytes(), ClusterMap.class)));
  }

  /** Replaces the file atomically and durably. */
  public void writeMap(int node, ClusterMap map) throws IOException {
    byte[] json = StatusJson.write(map);
    Folders.replace(
        root.resolve(MAP), ChecksummedFile.wrap(MAP_FORMAT, out -> out.varint(node).bytes(json)));
  }

  /** Retires the log and the store, which must be closed, and says where they now are. */
  public Path setCurrentAside() throws IOException {
    int number = 1;
    while (Files.exists(root.resolve(SET_ASIDE + number))) {
      number++;
    }
    Path aside = root.resolve(SET_ASIDE + number);
    withdrawOffer();
    Files.move(root.resolve(CURRENT), aside, StandardCopyOption.ATOMIC_MOVE);
    Folders.sync(root);
    return aside;
  }

  /** The folders of earlier disk identities. */
  public List<Path> setAside() throws IOException {
    try (Stream<Path> all = Files.list(root)) {
      return all.filter(it -> it.getFileName().toString().matches(SET_ASIDE + "[0-9]+"))
          .sorted()
          .toList();
    }
  }

  public void deleteSetAside() throws IOException {
    for (Path aside : setAside()) {
      Folders.delete(aside);
    }
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }

  @Override
  public String toString() {
    return root.toString();
  }
}
