package dev.semel.format.entry;

import dev.semel.base.ByteReader;
import dev.semel.base.Invariant;
import dev.semel.format.EntryTime;
import dev.semel.format.FeatureLevel;
import dev.semel.format.RowKey;
import dev.semel.format.SystemTable;
import dev.semel.format.destination.DestinationRecord;
import dev.semel.format.destination.SequenceSet;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.format.entry.AppliedDestination.Wanted;
import dev.semel.format.entry.EntryFormat.Step;
import dev.semel.format.legacy.Version1;
import dev.semel.format.page.PackedEffects;
import dev.semel.format.page.RecentEffects;
import dev.semel.rows.Block;
import dev.semel.rows.BlockCompressor;
import dev.semel.rows.BlockReader;
import dev.semel.rows.Change;
import dev.semel.rows.GroupChanges;
import dev.semel.rows.GroupChanges.Repeat;
import dev.semel.rows.Row;
import dev.semel.rows.RowHash;
import dev.semel.rows.Rows;
import dev.semel.vsr.log.Entry;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Applies a run of entries in memory, and holds their net result. It reads only the group metadata
 * row and the rows of the effects that change, and runs no application code. A checkpoint writes
 * the result to the store, and a new primary uses it as an overlay on the store.
 */
public final class Applier {
  private static final Step[] STEPS = Step.values();
  private static final int ROWS_PER_SCAN = 1024;
  private static final int ANSWER_OVERHEAD_BYTES = 96;

  private final Rows rows;
  private final GroupMetadata metadata;
  private final PermanentChanges permanent = new PermanentChanges();
  private final List<Block> blocks = new ArrayList<>();
  private final InheritedRows inherited = new InheritedRows(permanent, blocks);
  private long effectBytes;

  /** The stored rows that have been given answers. Only a checkpoint has to unpack them. */
  private long answeredBytes;

  /** Writes the entries of release 1.0.0 again. They all precede those of later releases. */
  private @Nullable EntryWriter translator;

  /** While an entry is being {@link #describe}d, its steps. Their rows come after them all. */
  private @Nullable List<Supplier<EffectStep>> described;

  private final Map<SystemTable, List<Row>> storedTables = new EnumMap<>(SystemTable.class);

  /** Whether the entry that is being read has today's layout, and not that of the group's level. */
  private boolean isTagged;

  private boolean needsSplit;

  /** Starts from what the rows reflect. */
  public Applier(Rows rows) {
    this(rows, GroupMetadata.read(rows));
  }

  Applier(Rows rows, GroupMetadata metadata) {
    this.rows = rows;
    this.metadata = metadata;
  }

  /**
   * Applies those of the entries that it does not reflect yet. A small log can unpack to any size,
   * so this gives up and returns false once all that it has unpacked no longer {@code fits}.
   * Nothing but the metadata's op, which says how far it came, may be used after that.
   */
  public boolean add(List<Entry> entries, LongPredicate fits) {
    PackedEffects effects = new PackedEffects();
    return follow(entries, effects, fits) && unpack(effects, true, fits);
  }

  /**
   * Takes the place of {@link #add} for a checkpoint, and returns what the store must do. It
   * returns null if that comes to more than {@code mostBytes}. What one entry itself holds is
   * bounded, and always fits; but see {@link #needsSplit}.
   */
  public @Nullable GroupChanges checkpoint(List<Entry> entries, long mostBytes) {
    LongPredicate fits = bytes -> bytes + answeredBytes <= mostBytes || entries.size() == 1;
    PackedEffects effects = new PackedEffects();
    if (!follow(entries, effects, fits)) {
      return null;
    }
    List<Repeat> repeated = new ArrayList<>();
    byte[] packed = recentEffects(effects, repeated);
    if (!unpack(effects, packed == null, fits)) {
      return null;
    }
    RecentEffects recent = RecentEffects.read(rows);
    List<Change> changes = new ArrayList<>(List.of(metadata.toChange()));
    if (packed != null || !recent.pages().isEmpty()) {
      changes.add(new Change(RowKey.ofRecentEffects(), packed, Row.PERMANENT));
    }
    long bytesLeft = mostBytes;
    for (PageChanges pages : pageChanges(recent, changes)) {
      if (!pages.rewrite(packed == null, bytesLeft)) {
        needsSplit = true;
        return null;
      }
      bytesLeft -= pages.sharedBytes();
    }
    changes.addAll(permanent.forStore());
    blocks.removeIf(block -> !isStored(block));
    repeated.removeIf(it -> !isStored(it.block()) || !hasNewerForms());
    return new GroupChanges(changes, blocks, metadata.watermarkSeconds, repeated);
  }

  private boolean isStored(Block block) {
    return block.keyCount() > 0 && !Row.expiresBy(block.bucket(), metadata.watermarkSeconds);
  }

  /** Whether no earlier release can come to read the row of recent effects, or its file. */
  private boolean hasNewerForms() {
    return metadata.featureLevel >= FeatureLevel.FEWER_CHOICES;
  }

  /**
   * Whether a {@link #checkpoint} has given up only because of the other effects in the pages that
   * it touches. Taking fewer entries would rewrite the same pages for each few.
   */
  public boolean needsSplit() {
    return needsSplit;
  }

  /**
   * If it {@link #needsSplit}, returns about {@code mostBytes} of changes that leave every effect
   * as it is stored, and those entries less to rewrite.
   */
  public GroupChanges splitPages(long mostBytes) {
    List<Change> changes = new ArrayList<>();
    long bytesLeft = mostBytes;
    RecentEffects recent = RecentEffects.read(rows);
    IntList moved = new IntArrayList();
    for (PageChanges pages : pageChanges(recent, changes)) {
      moved.add(pages.split(bytesLeft));
      bytesLeft -= pages.sharedBytes();
    }
    if (moved.intStream().sum() > 0) {
      changes.addFirst(new Change(RowKey.ofRecentEffects(), recent.without(moved), Row.PERMANENT));
    }
    Invariant.check(!changes.isEmpty(), "an entry that rewrites too much has a page to split");
    return new GroupChanges(changes, List.of(), GroupMetadata.read(rows).watermarkSeconds);
  }

  private List<PageChanges> pageChanges(RecentEffects recent, List<Change> changes) {
    return IntStream.rangeClosed(1, metadata.destinations.size())
        .mapToObj(number -> new PageChanges(rows, number, destination(number), recent, changes))
        .toList();
  }

  /** Follows one entry, and returns what it does to effects. */
  List<EffectStep> describe(Entry entry) {
    List<Supplier<EffectStep>> steps = new ArrayList<>();
    described = steps;
    follow(List.of(entry), new PackedEffects(), _ -> true);
    return steps.stream().map(Supplier::get).toList();
  }

  List<Change> permanentChanges() {
    return permanent.forStore();
  }

  void forEachBlock(Consumer<Block> action) {
    blocks.forEach(action);
  }

  public GroupMetadata metadata() {
    return metadata;
  }

  /**
   * What the entries did to records and system tables. It indexes those added since the last call.
   */
  public InheritedRows records() {
    inherited.index();
    return inherited;
  }

  /** Does what a new primary must not do on its loop: it indexes blocks and reads the store. */
  public void preload() {
    records();
    Arrays.stream(SystemTable.values()).filter(SystemTable::isLoadedWhole).forEach(this::stored);
  }

  /** The rows of a table that is loaded whole, in key order. */
  public List<Row> table(SystemTable table) {
    Invariant.check(table.isLoadedWhole(), "only a small table is loaded whole");
    return permanent.over(stored(table), table.key().toArray());
  }

  private List<Row> stored(SystemTable table) {
    return storedTables.computeIfAbsent(table, this::scan);
  }

  private List<Row> scan(SystemTable table) {
    List<Row> all = new ArrayList<>();
    byte[] from = table.key().toArray();
    while (all.addAll(rows.scan(from, table.endKey(), ROWS_PER_SCAN))) {
      from = RowKey.after(all.getLast().key());
    }
    return all;
  }

  private byte @Nullable [] recentEffects(PackedEffects effects, List<Repeat> repeated) {
    if (permanent.hasErasure()) {
      return null; // The tails and their blocks may hold what is to be erased.
    }
    Int2ObjectMap<ServiceAnswer> answers = new Int2ObjectOpenHashMap<>();
    metadata.destinations.forEach(destination -> destination.addAnswersBesideTails(answers));
    if (!answers.isEmpty() && !hasNewerForms()) {
      return null;
    }
    List<long[]> open = new ArrayList<>();
    IntList numbers = new IntArrayList();
    metadata.destinations.forEach(destination -> open.add(destination.openSequences(numbers)));
    long ended = metadata.destinations.stream().mapToLong(it -> it.touchedStored().length).sum();
    long wereOpen = metadata.destinations.stream().mapToLong(AppliedDestination::storedOpen).sum();
    return effects.areWorthKeeping(numbers, ended, wereOpen)
        ? RecentEffects.encode(open, numbers, answers, effects, repeated)
        : null;
  }

  private boolean follow(List<Entry> entries, PackedEffects effects, LongPredicate fits) {
    for (Entry entry : entries) {
      if (entry.op() > metadata.op) {
        apply(entry, effects);
        if (!fits.test(plainBytes())) {
          return false;
        }
      }
    }
    return true;
  }

  /** Gives each destination the rows of its open effects. */
  private boolean unpack(PackedEffects effects, boolean emittedToo, LongPredicate fits) {
    List<Wanted> wanted = new ArrayList<>();
    metadata.destinations.forEach(destination -> destination.takeWanted(emittedToo, wanted));
    wanted.sort(Comparator.comparingInt(Wanted::number));
    for (int i = 0; i < wanted.size() && fits.test(plainBytes()); i++) {
      EffectRow row = effects.row(wanted.get(i).number());
      wanted.get(i).destination().onUnpacked(wanted.get(i).sequence(), row);
      effectBytes += row.heapBytes();
    }
    return fits.test(plainBytes());
  }

  private long plainBytes() {
    return permanent.heapBytes() + effectBytes;
  }

  private void apply(Entry entry, PackedEffects effects) {
    Invariant.check(entry.op() == metadata.op + 1, "entries follow the stored state with no gap");
    metadata.op = entry.op();
    if (entry.kind() == Entry.Kind.DECISIONS) {
      if (FeatureLevel.read(entry.bodyReader(), "an entry") == 1) {
        byte[] body = translate(entry.body());
        read(new ByteReader(body), body, effects);
      } else {
        read(entry.bodyReader(), entry.array(), effects);
      }
    } else if (entry.followsFullRestart()) {
      FullRestart.noteIn(metadata);
      if (metadata.featureLevel() >= FeatureLevel.STORED_EFFECTS) {
        metadata.destinations.forEach(AppliedDestination::onFullRestart);
      }
    } else if (entry.followsRestore()) {
      metadata.onRestore();
      metadata.destinations.forEach(AppliedDestination::onRestore);
      noteUncertain(entry.commonState());
    }
  }

  private byte[] translate(byte[] version1Body) {
    if (translator == null) {
      translator = new EntryWriter(metadata, metadata.rowHash);
    }
    return Version1.translate(version1Body, metadata.dictionary, translator);
  }

  private void noteUncertain(byte[] summary) {
    if (summary.length > 0) {
      List<Long> issued = new ByteReader(summary).list(ByteReader::varint);
      for (int i = 0; i < metadata.destinations.size(); i++) {
        destination(i + 1).sequences().markUncertainAbove(i < issued.size() ? issued.get(i) : 0);
      }
    }
  }

  private void read(ByteReader in, byte[] body, PackedEffects effects) {
    isTagged = in.int8() >= FeatureLevel.TAGGED_FIELDS;
    if (isTagged) {
      metadata.time = EntryTime.readFrom(in);
    }
    metadata.clockMillis = in.varint();
    metadata.watermarkSeconds = in.varint();
    metadata.lastCommandId += in.varint();
    // A step may set another dictionary, which is only for later entries.
    byte[] dictionary = metadata.dictionary;
    int stepsLength = in.varint32() - 1;
    if (stepsLength >= 0) {
      readSteps(body, in.skip(stepsLength), stepsLength, effects);
    } else {
      Block empty = Block.readFrom(in, body, metadata.op, metadata.rowHash, dictionary);
      int length = in.varint32();
      byte[] steps = BlockReader.ofThread().tail(empty, in.skip(length), length);
      readSteps(steps, 0, steps.length, effects);
    }
    while (in.hasMore()) {
      Block block = Block.readFrom(in, body, metadata.op, metadata.rowHash, dictionary);
      if (block.keyCount() > 0) {
        blocks.add(block);
      }
      effects.readTail(block, in);
    }
    effects.endEntry();
  }

  /** How much larger an entry's steps are unpacked. It reads only the start of the entry. */
  public static long packedStepsGrowth(Entry entry) {
    byte[] body = entry.array();
    ByteReader in = entry.bodyReader();
    int level = FeatureLevel.read(in, "an entry");
    if (level == 1) {
      return 0;
    }
    EntryFormat.skipHeader(in, level);
    if (in.varint32() > 0) {
      return 0;
    }
    Block.readFrom(in, body, 0, RowHash.UNKEYED, BlockCompressor.PLAIN.dictionary());
    int length = in.varint32();
    return Math.max(0, BlockReader.plainBytes(body, in.skip(length), length) - length);
  }

  private void readSteps(byte[] steps, int offset, int length, PackedEffects effects) {
    ByteReader in = new ByteReader(steps, offset, length);
    byte[] key = new byte[0];
    while (in.hasMore()) {
      int start = in.varint32();
      int kind = start & EntryFormat.ESCAPE;
      int number = start >> EntryFormat.STEP_BITS;
      if (kind == EntryFormat.ESCAPE) {
        kind += number;
        number = in.varint32();
      }
      if (kind >= STEPS.length) {
        throw new ByteReader.Malformed("unknown step " + kind);
      }
      switch (STEPS[kind]) {
        case PUT -> {
          key = nextKey(key, number, in, steps);
          permanent.put(key, in.bytes());
        }
        case INSERT -> {
          key = nextKey(key, number, in, steps);
          permanent.insert(key, in.bytes());
        }
        case DELETE -> {
          key = nextKey(key, number, in, steps);
          permanent.put(key, null);
        }
        case EMIT, EMIT_WITH_HANDLER -> {
          int row = effects.claim();
          destination(number).emit(row, STEPS[kind] == Step.EMIT_WITH_HANDLER);
          noteRow(number, destination(number).sequences().issued(), true, effects, row);
        }
        case AMEND -> {
          long sequence = sequence(number, in);
          int row = effects.claim();
          destination(number).amend(sequence, row);
          noteRow(number, sequence, false, effects, row);
        }
        case CLOSE -> close(number, sequence(number, in), null);
        case CLOSE_WITH_ANSWER -> close(number, sequence(number, in), answerIfDescribed(in));
        case ANSWER ->
            answer(number, sequence(number, in), in.varint(), ServiceAnswer.readFrom(in));
        case UNCERTAIN -> destination(number).sequences().markUncertainAbove(in.varint());
        case DESTINATION ->
            declare(
                number,
                AppliedDestination.readRecord(
                    in, isTagged ? FeatureLevel.TAGGED_FIELDS : metadata.featureLevel));
        case FEATURE_LEVEL -> metadata.featureLevel = number;
        case DICTIONARY -> metadata.dictionary = in.bytes();
        case ROW_HASH -> metadata.rowHash = new RowHash(in.int64(), in.int64());
        case EXCUSE ->
            destination(number).sequences().setExcused(SequenceSet.readRange(in), in.bool());
        case SKIP -> destination(number).skipThrough(in.varint());
        case GROUP_FIELD -> metadata.fields = metadata.fields.with(number, in.bytes());
      }
    }
  }

  private void noteRow(int number, long sequence, boolean emits, PackedEffects effects, int row) {
    if (described != null) {
      described.add(() -> new EffectStep(number, sequence, emits, effects.row(row), null));
    }
  }

  private void close(int number, long sequence, @Nullable ServiceAnswer answer) {
    destination(number).close(sequence);
    noteEnd(number, sequence, answer);
  }

  private void answer(int number, long sequence, long rowBytes, ServiceAnswer answer) {
    destination(number).answer(sequence, answer);
    effectBytes += ANSWER_OVERHEAD_BYTES + answer.body().length;
    answeredBytes += sequence <= destination(number).storedThrough() ? rowBytes : 0;
    noteEnd(number, sequence, answer);
  }

  private void noteEnd(int number, long sequence, @Nullable ServiceAnswer answer) {
    if (described != null) {
      described.add(() -> new EffectStep(number, sequence, false, null, answer));
    }
  }

  private @Nullable ServiceAnswer answerIfDescribed(ByteReader in) {
    if (described != null) {
      return ServiceAnswer.readFrom(in);
    }
    ServiceAnswer.skip(in);
    return null;
  }

  static byte[] nextKey(byte[] last, int shared, ByteReader in, byte[] steps) {
    int rest = in.varint32();
    int start = in.skip(rest);
    if (shared > last.length) {
      throw new ByteReader.Malformed("a key shares more than the last key holds");
    }
    byte[] key = Arrays.copyOf(last, shared + rest);
    System.arraycopy(steps, start, key, shared, rest);
    if (key.length == 0 || (key[0] != RowKey.APP_KEY && key[0] != RowKey.SYSTEM)) {
      throw new ByteReader.Malformed("a row belongs to no app key and no system table");
    }
    return key;
  }

  /** A sequence is written as its distance below the destination's last. */
  private long sequence(int destination, ByteReader in) {
    return destination(destination).sequences().issued() - in.varint();
  }

  private void declare(int number, DestinationRecord record) {
    if (number == metadata.destinations.size() + 1) {
      metadata.destinations.add(new AppliedDestination(record));
    } else {
      destination(number).set(record);
    }
    destination(number).excuseForgivenBelow(metadata.featureLevel);
  }

  private AppliedDestination destination(int number) {
    if (number < 1 || number > metadata.destinations.size()) {
      throw new ByteReader.Malformed("no destination has the number " + number);
    }
    return metadata.destinations.get(number - 1);
  }
}
