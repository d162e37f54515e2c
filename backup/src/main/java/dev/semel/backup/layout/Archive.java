package dev.semel.backup.layout;

import dev.semel.backup.store.BadArchive;
import dev.semel.backup.store.Vault;
import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * All the histories in one store. A history is named after its cluster, and a restore adds one.
 *
 * @param skipsBadObjects whether a missing or damaged segment reads as a gap, and such a checkpoint
 *     as the one before it. Only a restore that takes the archive for incomplete may do that.
 */
public record Archive(Vault vault, boolean skipsBadObjects) {
  private static final String IDENTITY = "semel-archive";

  public Archive(Vault vault) {
    this(vault, false);
  }

  /** The archive's random identity, or 0 if the store holds no archive. */
  public long id() throws IOException {
    byte[] identity = vault.find(IDENTITY);
    return identity == null ? 0 : new ByteReader(identity).int64();
  }

  /** The archive's URL, and what tells it from a copy that has been put at the same URL. */
  public String placeAt(String url) throws IOException {
    return url + " (" + vault.origin(IDENTITY) + ")";
  }

  /** Whether a history that was written at a place is the original at this URL. */
  public boolean isAt(String written, String url) throws IOException {
    return written.equals(asOfLevel7(placeAt(url)))
        || (written.startsWith(url + " (") && origins().all().contains(Origins.of(written)));
  }

  /** The archive must exist. */
  public Origins origins() {
    return new Origins(vault, IDENTITY);
  }

  /** What nodes of any release compare, to see that they have one archive. It must exist. */
  public long fingerprint() throws IOException {
    return id() + asOfLevel7(vault.origin(IDENTITY)).hashCode();
  }

  /** Level 7 noted only a bucket's time, and the host of its endpoint. */
  private static String asOfLevel7(String place) {
    return place.replaceFirst(" in bucket [^ )]+", "").replaceFirst("by port \\S+ ", "");
  }

  /** Stores what shows other nodes that they share this storage, in place of the node's last. */
  public void putToken(String history, int node, long token) throws IOException {
    String folder = tokensOf(history, node);
    String name = Long.toHexString(token);
    for (String earlier : vault.list(folder)) {
      if (!earlier.equals(name)) {
        vault.delete(folder + "/" + earlier);
      }
    }
    // A token that was copied with the archive would give the copy the original's origins.
    if (hasToken(history, node, token) && !origins().covers(originsInToken(history, node, token))) {
      vault.delete(folder + "/" + name);
    }
    vault.put(
        folder + "/" + name,
        new ByteWriter().list(origins().all(), (origin, item) -> item.int64(origin)).toArray());
  }

  /** The origins by which a node knew the archive when it stored its token, if it has said. */
  public List<Long> originsInToken(String history, int node, long token) throws IOException {
    return vault.read(
        tokensOf(history, node) + "/" + Long.toHexString(token),
        in -> in.hasMore() ? in.list(ByteReader::int64) : List.of());
  }

  public boolean hasToken(String history, int node, long token) throws IOException {
    return vault.has(tokensOf(history, node) + "/" + Long.toHexString(token));
  }

  private static String tokensOf(String history, int node) {
    return "tokens/" + history + "/" + node;
  }

  /**
   * Makes the archive unless it exists, and returns its identity. It refuses a store that lets an
   * object be overwritten, since no seal would hold there.
   */
  public long create(RandomGenerator random) throws IOException {
    long found = id();
    String probe = "probes/" + HexFormat.of().toHexDigits(random.nextLong());
    boolean overwrites = vault.put(probe, new byte[] {1}) && vault.put(probe, new byte[] {2});
    vault.delete(probe);
    if (overwrites) {
      throw new BadArchive(
          "the archive's store overwrote an object in spite of If-None-Match; use a store that has conditional writes");
    }
    if (found == 0) {
      vault.put(IDENTITY, new ByteWriter().int64(random.nextLong() | 1).toArray());
    }
    return vault.read(IDENTITY, ByteReader::int64);
  }

  /** Those that have begun, and have not expired. */
  public List<String> histories() throws IOException {
    List<String> names = new ArrayList<>();
    for (String name : new NameIndex(vault).list(CheckpointShelf.HISTORIES)) {
      if (name.matches("[0-9a-f]{12}") && !history(name).isVoid()) {
        names.add(name);
      }
    }
    return names;
  }

  public StandbyNotes standby(String cluster) {
    return new StandbyNotes(vault, "standby/" + cluster);
  }

  public ArchivedHistory history(String cluster) {
    return new ArchivedHistory(vault, CheckpointShelf.folderOf(cluster), skipsBadObjects);
  }
}
