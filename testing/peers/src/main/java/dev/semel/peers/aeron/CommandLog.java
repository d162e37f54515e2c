package dev.semel.peers.aeron;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.peers.app.PeerStateMachine;
import dev.semel.peers.app.Results;
import dev.semel.peers.app.Work;
import dev.semel.primary.request.GroupRequest;
import java.util.function.Supplier;

/** Aeron's usual way: the log holds the work, and every member runs the handlers. */
record CommandLog(PeerStateMachine machine) implements Replication {
  @Override
  public void write(Work work, ByteWriter message) {
    WorkCodec.write(work, message);
  }

  @Override
  public Results lead(Supplier<ByteReader> message) {
    Results results = new Results();
    for (ByteReader in = message.get(); in.hasMore(); ) {
      machine.apply(WorkCodec.read(in), results);
    }
    return results;
  }

  @Override
  public void follow(ByteReader message) {
    Results unused = new Results();
    while (message.hasMore()) {
      Work work = WorkCodec.read(message);
      // A read passes through the log to be linearizable, and only the leader need answer it.
      if (!(work instanceof Work.Ask(GroupRequest.Query _))) {
        machine.apply(work, unused);
      }
    }
  }
}
