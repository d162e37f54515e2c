package dev.semel.backup.layout;

import dev.semel.backup.layout.ArchivedCheckpoint.Part;
import dev.semel.backup.store.BadArchive;
import dev.semel.backup.store.Vault;
import java.io.IOException;
import java.util.List;
import java.util.Set;

/**
 * The parts of earlier histories that a restored history's first checkpoints may borrow. Each has
 * been read from the archive by a restored node, or by the follower that prepared its folder.
 */
public record Loans(Vault vault, String folder) {
  /**
   * Offers those of the parts that the sealed history's latest checkpoint has, since no pruning
   * takes them. The first offer of a group stands.
   */
  public void offer(int group, ArchivedHistory lender, List<Part> read) throws IOException {
    ArchivedCheckpoint latest;
    try {
      latest = lender.checkpoints(group).series().latest();
    } catch (BadArchive damaged) {
      return; // A loan would only have saved time.
    }
    if (latest == null) {
      return;
    }
    List<Part> lent =
        latest.parts().stream()
            .filter(Set.copyOf(read)::contains)
            .map(part -> part.lentBy(lender.name()))
            .toList();
    if (!lent.isEmpty()) {
      vault.put(folder + "/" + group, latest.withParts(lent).encode());
    }
  }

  public List<Part> of(int group) throws IOException {
    try {
      return vault.read(folder + "/" + group, ArchivedCheckpoint::readFrom).parts();
    } catch (BadArchive missingOrDamaged) {
      return List.of();
    }
  }
}
