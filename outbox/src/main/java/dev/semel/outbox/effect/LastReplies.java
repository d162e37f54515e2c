package dev.semel.outbox.effect;

import dev.semel.format.effect.ServiceAnswer;
import dev.semel.primary.port.Result;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * The latest replies of a third party that settled nothing, for operators to read. They stay in
 * this primary's memory, since services echo credentials in their errors.
 */
public final class LastReplies {
  private static final int MOST_REPLIES = 64;
  private static final int KEPT_BYTES = 1024;

  private final SequencedMap<Long, ServiceAnswer> bySequence = new LinkedHashMap<>();

  /** Notes how a call ended, unless that closed its effect. */
  public void add(long sequence, Result.OfSend result) {
    if (result instanceof Result.Response reply) {
      byte[] start = Arrays.copyOf(reply.body(), Math.min(reply.body().length, KEPT_BYTES));
      bySequence.putLast(
          sequence,
          new ServiceAnswer(
              false,
              reply.status(),
              start,
              reply.truncated() || start.length < reply.body().length));
      if (bySequence.size() > MOST_REPLIES) {
        bySequence.pollFirstEntry();
      }
    }
  }

  public Map<Long, ServiceAnswer> copy() {
    return new HashMap<>(bySequence);
  }
}
