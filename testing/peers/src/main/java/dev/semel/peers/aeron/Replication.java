package dev.semel.peers.aeron;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.peers.app.Results;
import dev.semel.peers.app.Work;
import java.util.function.Supplier;

/** What one group puts in Aeron's log, and what a member does with it. */
interface Replication {
  /** On the leader's loop, before a message's first work. */
  default void beginMessage() {}

  /** On the leader's loop. */
  void write(Work work, ByteWriter message);

  /** On the leader's service, for each committed message in turn. */
  Results lead(Supplier<ByteReader> message);

  /** On a follower's service, for each committed message in turn. */
  void follow(ByteReader message);
}
