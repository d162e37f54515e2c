package dev.semel.outbox.effect;

import static java.util.Objects.requireNonNull;

import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.ServiceAnswer;
import org.jspecify.annotations.Nullable;

/**
 * An effect of this view that has met no trouble. It is unsent until its run is sent, then sending,
 * and answered once it has succeeded. For anything else it must become an {@link OpenEffect}.
 *
 * <p>It fits one line of the cache, and has copies of what is needed without its row.
 */
public final class Slot implements AnsweredCall {
  enum Holder {
    /** A handler's run has taken it. */
    RUN,
    /** It waits for the other outcomes of its join. */
    JOIN
  }

  public final SlotRun run;
  private final long sequence;
  private final long commandId;
  private final int destination;
  private final boolean hasHandler;
  public final boolean holdsName;
  public final boolean hasTerms;
  final int bytes;
  private final EffectRow row;
  private final int[] rowHashes;
  private final @Nullable LiveChain chain;

  @Nullable ServiceAnswer answer;
  long answeredNanos;

  /** Null unless it is answered and has left the queue of those that wait for their handlers. */
  @Nullable Holder holder;

  public Slot(
      SlotRun run,
      int destination,
      long sequence,
      EffectRow row,
      int[] rowHashes,
      @Nullable LiveChain chain) {
    this.run = run;
    this.destination = destination;
    this.sequence = sequence;
    this.row = row;
    this.rowHashes = rowHashes;
    this.chain = chain;
    commandId = row.commandId();
    hasHandler = row.intent().hasHandler();
    holdsName = row.onceName() != null;
    hasTerms = row.intent().terms() != null;
    bytes = row.openBytes();
  }

  public boolean isAnswered() {
    return answer != null;
  }

  public long answeredNanos() {
    return answeredNanos;
  }

  @Override
  public int destination() {
    return destination;
  }

  @Override
  public long sequence() {
    return sequence;
  }

  @Override
  public long commandId() {
    return commandId;
  }

  @Override
  public boolean hasHandler() {
    return hasHandler;
  }

  @Override
  public EffectRow row() {
    return row;
  }

  @Override
  public ServiceAnswer answer() {
    return requireNonNull(answer);
  }

  @Override
  public int[] rowHashes() {
    return rowHashes;
  }

  @Override
  public @Nullable LiveChain chain() {
    return chain;
  }
}
