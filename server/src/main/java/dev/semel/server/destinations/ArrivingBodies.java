package dev.semel.server.destinations;

import dev.semel.http.Body;
import dev.semel.primary.port.SpoolFile;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The bodies of the replies that have begun to arrive on one event loop. Every call in flight may
 * be halfway through a large one, so those beyond a fixed amount of memory arrive in the spool. One
 * that finds no room there or in the spool's overflow is lost, as if it had timed out.
 */
final class ArrivingBodies {
  private static final long MOST_MEMORY_BYTES = 16 << 20;

  /** A write to the spool is worth no less, and a call in flight takes about this much anyway. */
  private static final int LEAST_WRITE_BYTES = 4 << 10;

  /** Unpacking and spooling this much takes about 10 ms. */
  private static final long UNPACKED_BYTES_A_TURN = 4 << 20;

  private final Spool spool;
  private final Executor inALaterTurn;
  private final ArrayDeque<Runnable> packed = new ArrayDeque<>();
  private long memoryBytes;
  private long unpackedBytes;

  ArrivingBodies(Spool spool, Executor inALaterTurn) {
    this.spool = spool;
    this.inALaterTurn = inALaterTurn;
  }

  /**
   * Whether this turn may unpack another body. One turn can read thousands that each unpack to a
   * megabyte, and a node whose loop is held up for seconds loses its groups and their answers.
   */
  boolean mayUnpack() {
    return unpackedBytes < UNPACKED_BYTES_A_TURN;
  }

  void onUnpacked(int bytes) {
    boolean hadRoom = mayUnpack();
    unpackedBytes += bytes;
    if (hadRoom && !mayUnpack()) {
      inALaterTurn.execute(this::unpackSome);
    }
  }

  /** Keeps a whole body as if it were still arriving, until a turn may unpack it. */
  void awaitTurn(byte[] body, Consumer<Arriving> unpack) {
    Arriving kept = new Arriving();
    kept.fill(Unpooled.wrappedBuffer(body), body.length);
    packed.add(() -> unpack.accept(kept));
  }

  private void unpackSome() {
    unpackedBytes = 0;
    while (mayUnpack() && !packed.isEmpty()) {
      packed.remove().run();
    }
  }

  /** One reply's body. Its start may be in a spool file, and the rest is in memory. */
  final class Arriving extends Body {
    private @Nullable SpoolFile start;
    private int spooledBytes;
    private int overflowBytes;
    private boolean lost;

    @Override
    public boolean fill(ByteBuf piece, int maxBytes) {
      memoryBytes -= capacity();
      boolean whole = super.fill(piece, maxBytes - spooledBytes);
      if (memoryBytes > MOST_MEMORY_BYTES && super.length() >= LEAST_WRITE_BYTES) {
        start = start == null ? spool.newFile() : start;
        if (start.append(peek())) {
          spooledBytes += super.take().length;
        }
        lost |= !setOverflow(capacity()) && capacity() > 0;
      }
      memoryBytes += capacity();
      if (lost) {
        discard();
      }
      return whole && !lost;
    }

    private boolean setOverflow(int bytes) {
      int more = bytes - overflowBytes;
      overflowBytes = bytes;
      return more == 0 || spool.countOverflow(more);
    }

    private byte[] takeFromMemory() {
      memoryBytes -= capacity();
      setOverflow(0);
      return super.take();
    }

    @Override
    public int length() {
      return spooledBytes + super.length();
    }

    @Override
    public byte[] take() {
      byte[] rest = takeFromMemory();
      if (lost || start == null || spooledBytes == 0) {
        return rest;
      }
      byte[] first = start.take();
      if (first == null) {
        lost = true;
        return EMPTY;
      }
      byte[] whole = Arrays.copyOf(first, first.length + rest.length);
      System.arraycopy(rest, 0, whole, first.length, rest.length);
      return whole;
    }

    /** Whether it found no room, or {@link #take} could not read the start back. */
    boolean isLost() {
      return lost;
    }

    /** Frees what has come of a reply that will not end. */
    void discard() {
      takeFromMemory();
      if (start != null) {
        start.discard();
      }
    }
  }
}
