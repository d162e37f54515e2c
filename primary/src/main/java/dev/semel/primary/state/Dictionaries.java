package dev.semel.primary.state;

import dev.semel.format.entry.EntryWriter;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.rows.BlockCompressor;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a group's compression dictionary suited to its traffic. It trains one from recent entries
 * when there is none, when entries compress differently than they did, and when the last has grown
 * old.
 *
 * <p>Every primary on a node takes up the newest dictionary that any of them has trained. One that
 * only a single group used would have left the processor's cache by that group's next entry.
 */
@SuppressWarnings("ReferenceEquality") // A compressor is compared to see whether it was replaced.
final class Dictionaries {
  private static final int SAMPLES_BYTES = 128 << 10;
  private static final int ONE_SAMPLE_BYTES = 4 << 10;
  private static final int STRETCH_BYTES = 2 << 20;
  private static final double DRIFT = 0.2;

  /**
   * Training takes tens of milliseconds, so a group waits at least this long after a new
   * dictionary. A random extra keeps groups from all training at once.
   */
  private static final long LEAST_AGE_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final long MOST_AGE_NANOS = TimeUnit.MINUTES.toNanos(10);

  private final PrimaryPorts ports;
  private final AtomicReference<BlockCompressor> newest;
  private BlockCompressor adopted = BlockCompressor.PLAIN;

  /** Not null while samples are being gathered. */
  private @Nullable List<byte[]> samples;

  private int sampledBytes;
  private long cooldownEndNanos;

  /**
   * The ratio of compressed to plain bytes over the first {@link #STRETCH_BYTES} under this
   * dictionary, or 0 until that many have been written.
   */
  private double firstRatio;

  private long plainBytes;
  private long compressedBytes;

  Dictionaries(PrimaryPorts ports, AtomicReference<BlockCompressor> newest, byte[] inherited) {
    this.ports = ports;
    this.newest = newest;
    this.samples = new ArrayList<>();
    this.cooldownEndNanos = ports.nanos();
    if (inherited.length > 0 && newest.get() == BlockCompressor.PLAIN) {
      newest.compareAndSet(
          BlockCompressor.PLAIN, new BlockCompressor(BlockCompressor.withoutText(inherited)));
    }
  }

  /** Looks at the open entry just before it is sealed, and may give it a new dictionary. */
  void beforeSeal(EntryWriter entry) {
    BlockCompressor offered = newest.get();
    if (offered != adopted) {
      adopted = offered;
      entry.compressWith(offered);
      startAfresh();
    }
    List<byte[]> gathered = samples;
    if (gathered == null) {
      return;
    }
    byte[] sample = entry.sample(ONE_SAMPLE_BYTES);
    if (sample.length == 0) {
      return;
    }
    gathered.add(sample);
    sampledBytes += sample.length;
    if (sampledBytes >= SAMPLES_BYTES) {
      startAfresh();
      ports.background(() -> BlockCompressor.train(gathered), this::onTrained);
    }
  }

  void onSealed(int plain, int compressed) {
    plainBytes += plain;
    compressedBytes += compressed;
    if (plainBytes < STRETCH_BYTES) {
      return;
    }
    double ratio = (double) compressedBytes / plainBytes;
    plainBytes = 0;
    compressedBytes = 0;
    firstRatio = firstRatio == 0 ? ratio : firstRatio;
    long sinceCooldownNanos = ports.nanos() - cooldownEndNanos;
    boolean drifted = Math.abs(ratio - firstRatio) > DRIFT * firstRatio;
    if (samples == null && sinceCooldownNanos > (drifted ? 0 : MOST_AGE_NANOS)) {
      samples = new ArrayList<>();
    }
  }

  private void startAfresh() {
    samples = null;
    sampledBytes = 0;
    cooldownEndNanos =
        ports.nanos() + ports.random().nextLong(LEAST_AGE_NANOS, 2 * LEAST_AGE_NANOS);
    firstRatio = 0;
    plainBytes = 0;
    compressedBytes = 0;
  }

  private void onTrained(byte[] dictionary) {
    if (dictionary.length > 0) {
      newest.set(new BlockCompressor(dictionary));
    }
  }
}
