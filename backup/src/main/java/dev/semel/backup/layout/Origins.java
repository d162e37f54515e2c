package dev.semel.backup.layout;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.semel.backup.store.Vault;
import dev.semel.base.Digests;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;

/**
 * The numbers that tell an archive from its copies. No copy shares an origin, as far as the store
 * can tell. But one archive has another after a {@code chown}, or at another port. So it lists
 * those that have proved to be its own, under a {@link Vault#lastingSign sign} that no copy has.
 *
 * @param identity the name of the archive's first object
 */
public record Origins(Vault vault, String identity) {
  /** The origin of the archive that was at this place. It is never 0. */
  public static long of(String place) {
    byte[] words = place.substring(place.lastIndexOf(" (")).getBytes(UTF_8);
    return ByteBuffer.wrap(Digests.sha256().digest(words)).getLong() | 1;
  }

  public long present() throws IOException {
    return of(" (" + vault.origin(identity) + ")");
  }

  /** The present origin, and then the others. */
  public List<Long> all() throws IOException {
    return Stream.concat(Stream.of(present()), listedIn(folder())).distinct().toList();
  }

  /** Whether this is the storage that had these origins. That usually takes one request. */
  public boolean covers(List<Long> earlier) throws IOException {
    return earlier.contains(present()) || all().containsAll(earlier);
  }

  /** Lists the present origin, so that it is still known once it has changed. */
  public void record() throws IOException {
    vault.makeLastingSign();
    // The sign is read first, so that a copy which is put here meanwhile gains nothing.
    add(folder(), List.of(present()));
  }

  /** Lists the origins of a peer that has proved to share this storage, and returns them. */
  public List<Long> adopt(List<Long> origins) throws IOException {
    add(folder(), origins);
    return origins;
  }

  private void add(String folder, List<Long> origins) throws IOException {
    List<Long> listed = listedIn(folder).toList();
    for (long origin : origins) {
      if (!listed.contains(origin)) {
        new NameIndex(vault).put(folder + "/" + HexFormat.of().toHexDigits(origin), new byte[0]);
      }
    }
  }

  private Stream<Long> listedIn(String folder) throws IOException {
    return new NameIndex(vault)
        .list(folder).stream()
            .filter(name -> name.matches("[0-9a-f]{16}"))
            .map(HexFormat::fromHexDigitsToLong);
  }

  private String folder() throws IOException {
    return "origins/" + vault.digest(vault.lastingSign(identity).getBytes(UTF_8));
  }
}
