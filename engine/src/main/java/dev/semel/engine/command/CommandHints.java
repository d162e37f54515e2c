package dev.semel.engine.command;

import dev.semel.app.Decision.Touched;
import dev.semel.format.AppKey;
import dev.semel.primary.request.GroupRequest;
import dev.semel.primary.state.PendingState;
import dev.semel.primary.state.RowRef;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Guesses which rows the waiting commands will look for, so that they can all be read into the
 * processor's cache at once: each one's idempotency record, and the records whose names are the
 * same from run to run. It changes no result.
 */
final class CommandHints {
  private static final int MOST_NAMES = 4;

  private final PendingState pending;

  /** The first records of the last run. */
  private final @Nullable String[] names = new String[MOST_NAMES];

  /** Whether the run before it had the same name in that place. */
  private final boolean[] recurs = new boolean[MOST_NAMES];

  private final List<byte[]> keys = new ArrayList<>();

  @SuppressWarnings("UnusedVariable") // It keeps the compiler from leaving out the reads.
  private long readAheadSum;

  CommandHints(PendingState pending) {
    this.pending = pending;
  }

  /** A name that recurs is nearly always a constant, so it is enough to compare identities. */
  @SuppressWarnings("ReferenceEquality")
  void onRun(List<Touched<RowRef>> records) {
    for (int i = 0; i < MOST_NAMES; i++) {
      String name = i < records.size() ? records.get(i).name() : null;
      recurs[i] = name == names[i];
      names[i] = name;
    }
  }

  void readAhead(List<GroupRequest.Command> commands) {
    for (int i = 0; i < commands.size(); i++) {
      GroupRequest.Command command = commands.get(i);
      AppKey appKey = AppKey.of(command.app(), command.key());
      keys.add(appKey.idempotencyRecord(command.idempotencyKey()));
      for (int place = 0; place < MOST_NAMES; place++) {
        String name = names[place];
        if (recurs[place] && name != null) {
          keys.add(appKey.record(name));
        }
      }
    }
    readAheadSum = pending.readAhead(keys);
    keys.clear();
  }
}
