package dev.semel.engine.command;

import dev.semel.format.AppKey;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The keys whose records one view has lately {@linkplain Pins#coverWholeKey all pinned}. For a
 * while, each run of such a key pins what it writes, so that the next timer needs no other pass.
 * Forgetting a key only costs that pass.
 */
final class PinnedKeys {
  /** The records that are written in this time last longer than they may need to. */
  private static final long KEPT_SECONDS = Duration.ofMinutes(10).toSeconds();

  private static final int MOST_KEYS = 1024;

  /** A pass over one key, which pins its records until a bucket. */
  static final class Pass {
    final long bucket;
    private final long beganSeconds;
    boolean isDone;

    private Pass(long bucket, long beganSeconds) {
      this.bucket = bucket;
      this.beganSeconds = beganSeconds;
    }

    private boolean isOver(long nowSeconds) {
      return nowSeconds - beganSeconds >= KEPT_SECONDS;
    }
  }

  /** The oldest comes first. */
  private final LinkedHashMap<ByteBuffer, Pass> byKey = new LinkedHashMap<>();

  /** {@code bucket} must be at least {@link #KEPT_SECONDS} away. */
  Pass begin(AppKey appKey, long bucket, long nowSeconds) {
    Pass pass = new Pass(bucket, nowSeconds);
    byKey.putLast(ByteBuffer.wrap(appKey.prefix()), pass);
    if (byKey.size() > MOST_KEYS) {
      byKey.pollFirstEntry();
    }
    return pass;
  }

  @Nullable Pass of(AppKey appKey, long nowSeconds) {
    while (!byKey.isEmpty() && byKey.firstEntry().getValue().isOver(nowSeconds)) {
      byKey.pollFirstEntry();
    }
    return byKey.isEmpty() ? null : byKey.get(ByteBuffer.wrap(appKey.prefix()));
  }
}
