package dev.semel.lab.services;

import dev.semel.lab.record.LedgerRecord;
import dev.semel.lab.record.LedgerRecord.Answer;
import dev.semel.lab.services.RunningService.Doubt;
import dev.semel.receiver.Call;
import dev.semel.receiver.Receiver;
import dev.semel.receiver.Source;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * Notes in the ledger when a source's view rises, how many effects are then in doubt, and when the
 * last of those is closed. Used under the ledger's lock.
 */
final class TakeOvers {
  /** One source, as of the calls that the receiver admitted. */
  final class Watch {
    final int group;
    private long view;
    private long[] inDoubt = {};

    private Watch(int group, long view) {
      this.group = group;
      this.view = view;
    }

    /** The sequences that would be in doubt if this call were admitted; taken before it is. */
    long[] inDoubtAt(Call call) {
      return call.view() > view ? receiver.openSequences(call.source()) : inDoubt;
    }

    void onAdmitted(Call call, long[] inDoubtAtCall, long arrivedMicros) {
      if (call.view() > view) {
        view = call.view();
        inDoubt = inDoubtAtCall;
        ledger.add(LedgerRecord.ofView(arrivedMicros, group, view, Answer.FENCED, inDoubt.length));
      }
      if (inDoubt.length > 0 && call instanceof Call.Closed closed) {
        int before = inDoubt.length;
        inDoubt = Arrays.stream(inDoubt).filter(open -> !closed.ranges().contains(open)).toArray();
        settled += before - inDoubt.length;
        if (inDoubt.length == 0) {
          ledger.add(LedgerRecord.ofView(arrivedMicros, group, view, Answer.DOUBT_SETTLED, 0));
        }
      }
    }
  }

  private final Receiver receiver;
  private final Ledger ledger;
  private final Map<Source, Watch> watches = new HashMap<>();
  private final Map<Long, Integer> histories = new HashMap<>();
  private long settled;

  TakeOvers(Receiver receiver, Ledger ledger) {
    this.receiver = receiver;
    this.ledger = ledger;
  }

  Doubt doubt() {
    return new Doubt(
        watches.values().stream().mapToLong(watch -> watch.inDoubt.length).sum(), settled);
  }

  Watch of(Source source) {
    Watch watch = watches.get(source);
    if (watch == null) {
      int history = histories.computeIfAbsent(source.cluster(), _ -> histories.size());
      watch =
          new Watch(
              history * LedgerRecord.GROUPS_A_HISTORY + source.group(), receiver.fence(source));
      watches.put(source, watch);
    }
    return watch;
  }
}
