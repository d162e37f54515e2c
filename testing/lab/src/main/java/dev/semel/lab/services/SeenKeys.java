package dev.semel.lab.services;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.semel.base.Digests;
import dev.semel.http.LentText;
import dev.semel.receiver.Journal;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * The keys that a third party has seen, with what it did for each. They are in its journal, and so
 * commit with its ledger. Used under the ledger's lock.
 *
 * <p>Tens of millions are kept, so each takes two words: a hash of the key, and its {@link Entry}.
 */
final class SeenKeys {
  /** A key is remembered for at least this long. It outlasts the longest outage that is tested. */
  static final Duration LIFETIME = Duration.ofMinutes(10);

  /** This many fit a table's 2^22 slots. */
  static final int KEYS_A_TABLE = 3_000_000;

  private static final int RECORD_BYTES = 2 * Long.BYTES;

  /** A journal record with this in place of a key's hash holds the store's identity. */
  private static final long IDENTITY = 0;

  /**
   * The first call under a key.
   *
   * @param endMillis the wall time at which it is no longer running
   * @param fingerprint {@link #FINGERPRINT_BITS} of a checksum of its path and body
   */
  record Entry(long endMillis, int fingerprint, boolean refused) {
    static final int FINGERPRINT_BITS = 20;
    static final int FINGERPRINT_MASK = (1 << FINGERPRINT_BITS) - 1;

    private long pack() {
      return (endMillis << FINGERPRINT_BITS | fingerprint) << 1 | (refused ? 1 : 0);
    }

    private static Entry unpack(long word) {
      return new Entry(
          word >>> 1 >>> FINGERPRINT_BITS, (int) (word >>> 1) & FINGERPRINT_MASK, (word & 1) == 1);
    }
  }

  private static final class Table {
    final KeyTable entries;
    long lastEndMillis;

    Table(int keys) {
      entries = new KeyTable(keys);
    }
  }

  private final Journal journal;
  private final int keysATable;
  private final MessageDigest sha256;
  private final ByteBuffer record = ByteBuffer.allocate(RECORD_BYTES);

  /** Oldest first. A table is dropped whole, once all of its keys have expired. */
  private final Deque<Table> tables = new ArrayDeque<>();

  private long identity;
  private byte[] text = {};

  /** When all that the journal held before its newest files will have expired, if it has such. */
  private long oldFilesExpireMillis = Long.MAX_VALUE;

  SeenKeys(Journal journal, int keysATable) {
    this.journal = journal;
    this.keysATable = keysATable;
    sha256 = Digests.sha256();
    tables.add(new Table(keysATable));
    journal.replay(this::replay);
    if (identity == 0) {
      identity = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
      append(IDENTITY, identity);
    }
  }

  long identity() {
    return identity;
  }

  /** What stands for a key here. */
  long hash(CharSequence key) {
    int length = key.length();
    text = length > text.length ? new byte[length] : text;
    if (key instanceof LentText lent) {
      lent.copyTo(text, 0);
    } else {
      System.arraycopy(key.toString().getBytes(ISO_8859_1), 0, text, 0, length);
    }
    sha256.update(text, 0, length);
    long hash = ByteBuffer.wrap(sha256.digest()).getLong();
    return hash == IDENTITY ? 1 : hash;
  }

  @Nullable Entry get(long hash) {
    // This loop has no branch that waits for memory, so the tables' cache misses overlap.
    long occupied = 0;
    for (Table table : tables) {
      occupied |= table.entries.firstProbe(hash);
    }
    if (occupied == 0) {
      return null;
    }
    for (Table table : tables) {
      long word = table.entries.get(hash);
      if (word != 0) {
        return Entry.unpack(word);
      }
    }
    return null;
  }

  void put(long hash, Entry entry, long nowMillis) {
    remember(hash, entry.pack());
    append(hash, entry.pack());
    forgetExpired(nowMillis);
  }

  private void replay(ByteBuffer records) {
    while (records.hasRemaining()) {
      long hash = records.getLong();
      long word = records.getLong();
      if (hash == IDENTITY) {
        identity = word;
      } else {
        remember(hash, word);
        forgetTablesExpiredAt(Entry.unpack(word).endMillis - Conditions.MAX_DELAY_MILLIS);
      }
    }
  }

  private void remember(long hash, long word) {
    if (tables.getLast().entries.size() == keysATable) {
      tables.add(new Table(keysATable));
    }
    Table table = tables.getLast();
    table.entries.put(hash, word);
    table.lastEndMillis = Math.max(table.lastEndMillis, Entry.unpack(word).endMillis);
  }

  /** A compaction of the journal restates no key: it lasts until the older ones have expired. */
  private void forgetExpired(long nowMillis) {
    forgetTablesExpiredAt(nowMillis);
    if (nowMillis > oldFilesExpireMillis) {
      append(IDENTITY, identity);
      journal.endCompaction();
      oldFilesExpireMillis = Long.MAX_VALUE;
    } else if (journal.beginCompactionIfDue()) {
      oldFilesExpireMillis = nowMillis + LIFETIME.toMillis();
    }
  }

  private void forgetTablesExpiredAt(long millis) {
    if (tables.size() > 1 && millis - tables.getFirst().lastEndMillis > LIFETIME.toMillis()) {
      tables.removeFirst();
    }
  }

  private void append(long hash, long word) {
    journal.append(record.clear().putLong(hash).putLong(word).flip());
  }
}
