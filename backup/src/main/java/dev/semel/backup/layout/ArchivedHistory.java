package dev.semel.backup.layout;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.semel.backup.layout.HistoryManifest.Description;
import dev.semel.backup.layout.HistoryManifest.Span;
import dev.semel.backup.store.BadArchive;
import dev.semel.backup.store.Vault;
import dev.semel.base.ByteWriter;
import dev.semel.base.Digests;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The objects of one cluster. It keeps nothing in memory, so any thread may call it. */
public final class ArchivedHistory {
  private static final String SHORTFALL = "shortfall-";

  private final Vault vault;
  private final NameIndex index;
  private final String folder;
  private final boolean skipsBadObjects;

  ArchivedHistory(Vault vault, String folder, boolean skipsBadObjects) {
    this.skipsBadObjects = skipsBadObjects;
    this.vault = vault;
    this.folder = folder;
    index = new NameIndex(vault);
  }

  public Series<HistoryManifest> manifests() {
    return new Series<>(vault, folder + "/manifests", HistoryManifest::readFrom);
  }

  public CheckpointShelf checkpoints(int group) {
    return new CheckpointShelf(
        vault, folder, group, skipsBadObjects, () -> firstKeptCheckpoint(group));
  }

  private long firstKeptCheckpoint(int group) throws IOException {
    HistoryManifest latest = soundManifest();
    return latest == null ? 1 : latest.checkpoints().get(group).first();
  }

  /** See {@link Vault#forEachGroup}. */
  public <T> List<T> forEachGroup(int groups, Vault.GroupWork<T> work) throws IOException {
    return vault.forEachGroup(groups, work);
  }

  /** Whether the group's first upload has finished, even if its checkpoints were lost since. */
  public boolean hasHadCheckpoint(int group) throws IOException {
    if (checkpoints(group).series().last() > 0) {
      return true;
    }
    HistoryManifest manifest = manifests().latest();
    return manifest != null && manifest.checkpoints().get(group).last() > 0;
  }

  /** Whether it has yet to get its first manifest, which comes before any checkpoint or entry. */
  public boolean isBlank() throws IOException {
    return manifests().last() == 0 && vault.list(folder + "/groups").isEmpty();
  }

  /** A node keeps its stream across boots and disks. See {@link StreamNumbers}. */
  public Series<StreamSegment> stream(int node) {
    return stream(node, () -> keptStreams().getOrDefault(node, Span.EMPTY).first());
  }

  /**
   * A stream's end, with no request for the manifest. It may be short if it is below the first
   * segment of {@link #keptStreams}, which a caller can so read meanwhile.
   */
  public StreamEnd endUnlessPruned(int node) throws IOException {
    return StreamEnd.of(stream(node, () -> 0));
  }

  private Series<StreamSegment> stream(int node, Series.Start start) {
    return new Series<>(
        vault,
        folder + "/streams/" + node,
        StreamSegment::readFrom,
        skipsBadObjects ? number -> fillerAt(node, number) : null,
        start);
  }

  /** A stream may be pruned while it is so young that listings lack it. */
  public Map<Integer, Span> keptStreams() throws IOException {
    HistoryManifest latest = soundManifest();
    return latest == null ? Map.of() : latest.streams();
  }

  private @Nullable HistoryManifest soundManifest() throws IOException {
    try {
      return manifests().latest();
    } catch (BadArchive damaged) {
      return null; // Whoever needs the manifest itself reports it.
    }
  }

  /** See {@link Archive#skipsBadObjects}. */
  public boolean skipsBadObjects() {
    return skipsBadObjects;
  }

  /** A segment with the marks of the last one before it, and no entries. */
  private StreamSegment fillerAt(int stream, long number) throws IOException {

    StreamSegment last =
        Objects.requireNonNullElse(stream(stream).soundBefore(number), StreamSegment.EMPTY);
    return new StreamSegment(last.seal(), last.wallMillis(), last.marks(), List.of());
  }

  /** The numbers of the streams, in order. */
  public List<Integer> streams() throws IOException {
    Set<Integer> found = new TreeSet<>(unprunedStreams());
    for (Map.Entry<Integer, Span> kept : keptStreams().entrySet()) {
      if (!found.contains(kept.getKey()) && stream(kept.getKey()).has(kept.getValue().first())) {
        found.add(kept.getKey());
      }
    }
    return List.copyOf(found);
  }

  /** All streams, unless one has been pruned. That one is among {@link #keptStreams}. */
  public List<Integer> unprunedStreams() throws IOException {
    return Series.numbersAmong(index.list(folder + "/streams")).stream()
        .map(Long::intValue)
        .toList();
  }

  void beginStream(int number) throws IOException {
    index.put(stream(number).nameOf(1), StreamSegment.EMPTY.encode(new ByteWriter()));
  }

  /** Deletes a segment that was stored on top of lost ones, if it was, and abandons its stream. */
  public void takeBack(int stream, long segment) throws IOException {
    // No search reaches a segment beyond a hole until it is listed, so it is asked for by name.
    Series<StreamSegment> series = stream(stream);
    if (series.has(segment) && !series.has(segment + 1) && series.last() <= segment) {
      beginStream(StreamNumbers.after(stream));
      vault.delete(series.nameOf(segment));
    }
  }

  /** Whether a group's checkpoint is there, and no key or release could read its description. */
  public boolean isCheckpointDamaged(int group, long number) throws IOException {
    return vault.isDamaged(checkpoints(group).series().nameOf(number));
  }

  /**
   * Makes a damaged checkpoint a lost one, whose number the next upload takes. A manifest first
   * puts it on record, so that no restore takes the group for one that has had none.
   */
  public void takeBackCheckpoint(int group, long number, HistoryManifest latest)
      throws IOException {
    if (publish(nextManifest(latest.description(), latest.wallMillis()))
        && isCheckpointDamaged(group, number)) {
      vault.delete(checkpoints(group).series().nameOf(number));
    }
  }

  /** The same history, with each missing or damaged segment read as a gap. */
  public ArchivedHistory skippingBadObjects() {
    return new ArchivedHistory(vault, folder, /* skipsBadObjects= */ true);
  }

  /** See {@link Vault#isDamaged}. */
  public boolean isDamaged(int stream, long segment) throws IOException {
    return vault.isDamaged(stream(stream).nameOf(segment));
  }

  /**
   * The segments up to this one, and in its folder, that are gone although retention keeps them.
   */
  public List<Long> lostSegmentsBeside(int stream, long segment) throws IOException {
    List<Long> absent = new ArrayList<>();
    for (long number : keptOf(stream, stream(stream).unlistedBeside(segment).boxed().toList())) {
      if (!stream(stream).has(number)) {
        absent.add(number);
      }
    }
    return keptOf(stream, absent); // Pruning may have gone on meanwhile.
  }

  private List<Long> keptOf(int stream, List<Long> segments) throws IOException {
    HistoryManifest latest = segments.isEmpty() ? null : manifests().latest();
    long first = latest == null ? 1 : latest.stream(stream).first();
    return segments.stream().filter(it -> it >= first).toList();
  }

  /**
   * Stores a segment with its predecessor's marks and no entries under each of these rising
   * numbers, until one is taken. Readers then meet an ordinary gap, which a checkpoint can bridge.
   */
  public void fillStream(int stream, List<Long> numbers) throws IOException {
    Series<StreamSegment> series = stream(stream);
    byte[] filler = {};
    long filled = -1;
    for (long number : numbers) {
      if (number != filled + 1) {
        filler = fillerAt(stream, number).encode(new ByteWriter());
      }
      if (!series.put(number, filler)) {
        return;
      }
      filled = number;
    }
  }

  /** Where each stream ends now. */
  public SortedMap<Integer, StreamEnd> streamEnds() throws IOException {
    SortedMap<Integer, StreamEnd> ends = new TreeMap<>();
    for (int node : streams()) {
      ends.put(node, StreamEnd.pastAnyStray(stream(node)));
    }
    return ends;
  }

  /**
   * Ends the history. Once this has returned, no entry is added to it, by a running node or by one
   * that starts later. It can be repeated.
   */
  public void seal() throws IOException {
    vault.put(folder + "/sealed", new byte[0]);
    byte[] seal = StreamSegment.SEAL.encode(new ByteWriter());
    for (int node : streams()) {
      Series<StreamSegment> stream = stream(node);
      for (StreamEnd end = StreamEnd.of(stream); !end.sealed(); end = StreamEnd.of(stream)) {
        // A running node may take each number first, but only until it next looks for the seal.
        long number = end.number() + 1;
        while (!stream.put(number, seal)) {
          number++;
        }
      }
    }
  }

  /**
   * Claims this history for an import. Returns false if it holds anything but an import with the
   * same digest, since entries of two sources need not lie on one log.
   */
  public boolean beginImport(String digest) throws IOException {
    byte[] claim = digest.getBytes(StandardCharsets.UTF_8);
    return (index.list(folder).isEmpty() && !isSealed())
        ? vault.put(folder + "/import", claim)
        : Arrays.equals(vault.find(folder + "/import"), claim);
  }

  public boolean isImported() throws IOException {
    return vault.find(folder + "/import") != null;
  }

  /** Deletes a sealed history, apart from the seals, which must shut its nodes out for ever. */
  public void expire() throws IOException {
    vault.put(folder + "/expired", new byte[0]);
    for (int node : streams()) {
      stream(node).deleteBefore(stream(node).last());
    }
    for (long group : Series.numbersIn(vault, folder + "/groups")) {
      checkpoints((int) group).deleteBefore(Long.MAX_VALUE, List.of());
    }
    vault.deleteAll(
        folder + "/jars",
        vault.list(folder + "/jars").stream().map(jar -> folder + "/jars/" + jar).toList());
    manifests().deleteBefore(Long.MAX_VALUE);
  }

  /** Whether it has expired, or a restore replaced it before any of its nodes had started. */
  boolean isVoid() throws IOException {
    return vault.find(folder + "/expired") != null || index.list(folder).equals(List.of("sealed"));
  }

  public String name() {
    return folder.substring(folder.lastIndexOf('/') + 1);
  }

  /** Whether {@link #seal} has begun. */
  public boolean isSealed() throws IOException {
    return vault.find(folder + "/sealed") != null;
  }

  /** Keeps evidence for every later restore, unless some is kept under that name already. */
  public void note(String name, Shortfall shortfall) throws IOException {
    index.put(folder + "/" + SHORTFALL + name, shortfall.encode());
  }

  /** The names of all that has been noted. */
  public List<String> notes() throws IOException {
    return index.list(folder).stream()
        .filter(name -> name.startsWith(SHORTFALL))
        .map(name -> name.substring(SHORTFALL.length()))
        .toList();
  }

  /**
   * The evidence against this history.
   *
   * @param detachments those that cluster files name. Each starts with its history's name, and has
   *     no bound until a note of its name gives one.
   */
  public List<Shortfall> shortfalls(Collection<String> detachments) throws IOException {
    List<String> notes = notes();
    List<Shortfall> all = new ArrayList<>();
    for (String name : notes) {
      all.add(vault.read(folder + "/" + SHORTFALL + name, Shortfall::readFrom));
    }
    if (detachments.stream()
        .anyMatch(it -> folder.endsWith("/" + it.split("-", 2)[0]) && !notes.contains(it))) {
      all.add(
          new Shortfall(
              "the cluster file says that it was detached, and `semel backup attach` has not undone that",
              List.of()));
    }
    return all;
  }

  /** Whether a segment that was stored is gone, although retention keeps it. */
  public boolean hasLostSegment(int node, long number) throws IOException {
    return hasLost(stream(node), number, manifest -> manifest.stream(node));
  }

  /** The same for a checkpoint. */
  public boolean hasLostCheckpoint(int group, long number) throws IOException {
    return hasLost(
        checkpoints(group).series(), number, manifest -> manifest.checkpoints().get(group));
  }

  private boolean hasLost(Series<?> series, long number, Function<HistoryManifest, Span> kept)
      throws IOException {
    if (series.has(number)) {
      return false;
    }
    HistoryManifest latest = manifests().latest();
    return latest == null || kept.apply(latest).first() <= number;
  }

  /** Stores an application's jar unless it is there, and returns its digest. */
  public String putJar(byte[] jar) throws IOException {
    String digest = nameOfJar(HexFormat.of().formatHex(Digests.sha256().digest(jar)));
    if (!vault.has(folder + "/jars/" + digest)) {
      vault.put(folder + "/jars/" + digest, jar);
    }
    return digest;
  }

  /**
   * The jar that a group's log names by this SHA-256, even if no manifest lists it any more. A
   * damaged one counts as missing, since it can be deployed again.
   */
  public byte @Nullable [] findJar(String sha256) throws IOException {
    try {
      return vault.find(folder + "/jars/" + nameOfJar(sha256));
    } catch (BadArchive damaged) {
      return null;
    }
  }

  public boolean hasJar(String sha256) throws IOException {
    return vault.has(folder + "/jars/" + nameOfJar(sha256));
  }

  /** The digest under which a jar with this SHA-256 is stored. */
  public String nameOfJar(String sha256) {
    return vault.digest(sha256.getBytes(UTF_8));
  }

  public byte[] jar(String digest) throws IOException {
    return vault.get(folder + "/jars/" + digest);
  }

  /** Stores a manifest of all that the history holds now. */
  public void publish(Description description, long wallMillis) throws IOException {
    boolean stored = false;
    while (!stored) {
      stored = publish(nextManifest(description, wallMillis));
    }
  }

  /**
   * Stores a manifest with another description, and the spans of the latest. That takes no request
   * for any group.
   */
  public void redescribe(Description description, long wallMillis) throws IOException {
    for (boolean stored = false; !stored; ) {
      HistoryManifest latest = manifests().latest();
      stored =
          publish(
              latest == null
                  ? nextManifest(description, wallMillis)
                  : new HistoryManifest(
                      latest.number() + 1,
                      wallMillis,
                      description,
                      latest.streams(),
                      latest.checkpoints()));
    }
  }

  /** Deletes the oldest manifest to make room, unless only two are left. Returns whether it has. */
  boolean deleteSpareManifest() throws IOException {
    Series<HistoryManifest> manifests = manifests();
    long oldest = manifests.firstListed();
    boolean isSpare = oldest > 0 && oldest < manifests.last() - 1;
    if (isSpare) {
      vault.delete(manifests.nameOf(oldest));
    }
    return isSpare;
  }

  /** Returns false if another manifest has taken this one's number. */
  public boolean publish(HistoryManifest manifest) throws IOException {
    return manifests().put(manifest.number(), manifest.encode());
  }

  /** A manifest that keeps what the latest keeps, and all that has been added since. */
  public HistoryManifest nextManifest(Description description, long wallMillis) throws IOException {
    HistoryManifest latest = manifests().latest();
    if (latest == null) {
      latest =
          new HistoryManifest(
              0, 0, description, Map.of(), Collections.nCopies(description.groups(), Span.EMPTY));
    }
    Map<Integer, Span> streams = new TreeMap<>();
    Set<Integer> present = new TreeSet<>(streams());
    present.addAll(latest.streams().keySet());
    for (int node : present) {
      Span kept = latest.stream(node);
      streams.put(
          node,
          StreamNumbers.isAbandoned(node, present)
              ? new Span(kept.first(), stream(node).last())
              : extended(kept, stream(node)));
    }
    List<Span> before = latest.checkpoints();
    List<Span> checkpoints =
        forEachGroup(
            before.size(), group -> extended(before.get(group), checkpoints(group).series()));
    return new HistoryManifest(latest.number() + 1, wallMillis, description, streams, checkpoints);
  }

  /** A span never shrinks at its end, so that a lost object stays on record. */
  private static Span extended(Span kept, Series<?> series) throws IOException {
    return new Span(kept.first(), Math.max(kept.last(), series.last()));
  }
}
