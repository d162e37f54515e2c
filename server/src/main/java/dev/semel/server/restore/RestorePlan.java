package dev.semel.server.restore;

import dev.semel.backup.layout.Archive;
import dev.semel.backup.read.LogPoint;
import dev.semel.backup.store.BadArchive;
import dev.semel.backup.store.Vault;
import dev.semel.engine.restore.MessageCut;
import dev.semel.server.map.ClusterMap;
import dev.semel.server.map.StatusJson;
import dev.semel.vsr.log.Checkpoint;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that decides a new history's first state. It is stored in the archive, so that every node
 * builds the same, whatever the old cluster has written since.
 *
 * @param level the feature level of the release that made it, or 0 below level 8. Another release
 *     may build another state from it.
 * @param map the new cluster's first. Its name is the history's.
 * @param parent the history that was the latest when this one was planned
 * @param place {@link Archive#placeAt where} the archive was then
 * @param whyIncomplete why the archive may lack something that has acted, or null
 * @param unconfirmed why the old cluster may have acknowledged commands that the archive lacks, or
 *     null
 */
public record RestorePlan(
    int level,
    RestoreRequest request,
    ClusterMap map,
    String parent,
    String place,
    long wallMillis,
    @Nullable String whyIncomplete,
    List<Group> groups,
    @Nullable String unconfirmed) {
  static final String FOLDER = "restores";

  /**
   * Where one group's state comes from.
   *
   * @param source its entries are kept up to {@code atMillis}, and the rest are the ledger's
   * @param endHash the hash that the source's log must have at its end; or 0 if that is unknown, or
   *     if not all of its entries are simply kept
   * @param checkpoint the number of the checkpoint of the source to start from, or 0 if none can be
   *     read
   * @param provedOp the source's last op that is known to have committed
   * @param later the histories after the source, whose entries are the ledger's too
   * @param begun the histories after the source, or after the parting's source, whose {@linkplain
   *     #startOf first metadata} the archive has
   * @param parting the first history that led to the source from an archive which then counted as
   *     complete, and no longer does; or null
   */
  public record Group(
      Log source,
      long endHash,
      long checkpoint,
      long provedOp,
      @Nullable Long atMillis,
      List<Log> later,
      List<String> begun,
      boolean complete,
      @Nullable String parting) {
    public Group {
      begun =
          Objects.requireNonNullElse(begun, List.of()); // A plan below feature level 8 has none.
    }

    Group with(List<Log> allLater, boolean isComplete, @Nullable String partedAt) {
      return new Group(
          source, endHash, checkpoint, provedOp, atMillis, allLater, begun, isComplete, partedAt);
    }

    Group withBegun(List<String> histories) {
      return new Group(
          source, endHash, checkpoint, provedOp, atMillis, later, histories, complete, parting);
    }

    /** A store at this very point needs neither the checkpoint nor any entry of the source. */
    LogPoint end() {
      return new LogPoint(source.endOp(), endHash);
    }

    long requireCheckpoint(int group) throws BadArchive {
      if (checkpoint == 0) {
        throw new BadArchive(
            "every checkpoint of group %d is missing or damaged, so only a standby that has followed it can restore it"
                .formatted(group));
      }
      return checkpoint;
    }

    /** Throws if a standby has read more of a history than an archive holds that is complete. */
    void checkRead(int group, String history, long readOp) throws BadArchive {
      long endOp = endOpOf(history);
      if (complete && endOp >= 0 && readOp > endOp) {
        throw new BadArchive(
            "the archive has lost entry %d of group %d, which a standby has read; put its newest objects back and add --afresh, or add --incomplete --afresh"
                .formatted(endOp + 1, group));
      }
    }

    /** The last op of a history that the group's restore reads, or -1 if it reads none. */
    long endOpOf(String history) {
      return Stream.concat(Stream.of(source), later.stream())
          .filter(it -> it.history.equals(history))
          .mapToLong(Log::endOp)
          .max()
          .orElse(-1);
    }
  }

  /** A group's entries in one history. {@code endOp} is 0 if it has archived no checkpoint. */
  public record Log(String history, long endOp) {}

  RestorePlan withUnconfirmed(@Nullable String why) {
    return new RestorePlan(
        level, request, map, parent, place, wallMillis, whyIncomplete, groups, why);
  }

  /** The last op that each group reads of the one history that may still grow, or 0. */
  long[] parentsEndOps() {
    return groups.stream().mapToLong(it -> Math.max(0, it.endOpOf(parent))).toArray();
  }

  /** How the other groups' restored logs fit this one's. */
  MessageCut messageCutOf(int group) {
    String history = groups.get(group).source().history();
    return new MessageCut(groups.stream().map(it -> wholeOp(it, history)).toList());
  }

  /** A run that is made again may reach another group, so no group is complete unless all are. */
  boolean allComplete() {
    return groups.stream().allMatch(Group::complete);
  }

  /** Whether every group is restored to the end of a complete archive. */
  boolean allExact() {
    return allComplete() && !hasLedger();
  }

  /** Whether the archive may hold entries that are to be dropped. */
  boolean hasLedger() {
    return groups.stream().anyMatch(it -> it.atMillis() != null || !it.later().isEmpty());
  }

  /**
   * Nothing passes between groups before it is archived. So if a group has heard more of another
   * than an archive holds that counts as complete, that archive has lost objects.
   */
  void checkMessageGaps(int group, List<Integer> gaps) throws BadArchive {
    String history = groups.get(group).source().history();
    for (int other : gaps) {
      if (groups.get(other).complete() && groups.get(other).source().history().equals(history)) {
        throw new BadArchive(
            "the archive has lost entries of group %d whose messages or answers group %d has heard; put its newest objects back and add --afresh, or add --incomplete --afresh"
                .formatted(other, group));
      }
    }
  }

  /** A standby reads only the archive, so one that has more shows that objects were lost. */
  void checkStandby(String followed, Map<Integer, Checkpoint> stored) throws IOException {
    for (Map.Entry<Integer, Checkpoint> has : stored.entrySet()) {
      if (has.getKey() < groups.size() && has.getValue().hash() != 0) {
        groups.get(has.getKey()).checkRead(has.getKey(), followed, has.getValue().op());
      }
    }
  }

  private long wholeOp(Group other, String history) {
    if (!other.source().history().equals(history)) {
      // The ops of two histories do not compare.
      return whyIncomplete == null ? Long.MAX_VALUE : 0;
    }
    return other.complete() ? other.source().endOp() : other.provedOp();
  }

  /** The folder of the archive that holds what restores have noted about a history. */
  static String folderOf(String history) {
    return FOLDER + "/" + history;
  }

  /** The object with the plan of the take-over from a history. */
  static String successorOf(String history) {
    return folderOf(history) + "/successor";
  }

  static @Nullable RestorePlan find(Vault vault, String name) throws IOException {
    byte[] json = vault.find(name);
    return json == null ? null : StatusJson.read(json, RestorePlan.class);
  }

  static String startsOf(String history) {
    return folderOf(history) + "/start";
  }

  /** The object with a group's metadata at the start of a restored history. */
  static String startOf(String history, int group) {
    return startsOf(history) + "/" + group;
  }

  static String loansOf(String history) {
    return folderOf(history) + "/loans";
  }

  /** The object by which one folder takes a node's disk identity, which no second one may get. */
  String claimOf(int node) {
    return folderOf(map.cluster()) + "/nodes/" + node;
  }
}
