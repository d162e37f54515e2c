package dev.semel.simulator.service;

import dev.semel.simulator.history.Event;
import dev.semel.simulator.history.History;
import dev.semel.simulator.history.ObservedCall;
import dev.semel.simulator.history.Provider;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The services' own records of what they did, which an operator can look up. */
public final class ProviderLedger {
  /** What the records say of one intent. */
  public enum Finding {
    NOTHING,
    /**
     * A call has left its node and is not yet decided. This stands for an operator who waits a
     * while. Nothing shows here of a call that a node has yet to write.
     */
    UNDER_WAY,
    DONE,
    DECLINED
  }

  private final History history;
  private final Map<Integer, Finding> verdicts = new HashMap<>();
  private final Map<Integer, Integer> callsUnderWay = new HashMap<>();

  ProviderLedger(History history) {
    this.history = history;
  }

  public Finding lookUp(int intent) {
    boolean underWay = callsUnderWay.getOrDefault(intent, 0) > 0;
    return verdicts.getOrDefault(intent, underWay ? Finding.UNDER_WAY : Finding.NOTHING);
  }

  /** Notes a call as under way, and returns what ends that. */
  Runnable begin(ObservedCall call) {
    callsUnderWay.merge(call.intent(), 1, Integer::sum);
    return () -> callsUnderWay.merge(call.intent(), -1, Integer::sum);
  }

  void record(ObservedCall call, int status, boolean succeeded) {
    verdicts.put(call.intent(), succeeded ? Finding.DONE : Finding.DECLINED);
    history.record(new Event.Acted(call, status, succeeded));
  }

  void lose(Provider provider, List<ObservedCall> calls) {
    calls.forEach(call -> verdicts.remove(call.intent()));
    history.record(new Event.Restored(provider, calls));
  }
}
