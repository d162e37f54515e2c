package dev.semel.lab.services;

import dev.semel.http.HttpResponse;
import dev.semel.http.server.LentRequest;
import dev.semel.http.server.Responder;
import org.jspecify.annotations.Nullable;

/** The part of a service that tells a new call from a repeat, and acts on the new one. */
interface Provider {
  /** A request for an action, which the service may still turn away undecided. */
  interface EffectRequest {
    /** The sender's group, or 0 if the protocol has none. */
    int group();

    /** The sender's view, or {@link dev.semel.lab.record.LedgerRecord#NO_VIEW}. */
    long view();

    /** A number that is the same in every attempt, and differs between a group's effects. */
    long number();

    /** Acts if the call is new, and adds the call to the ledger either way. */
    Decision decide(RequestedAction requested, Conditions now, int delayMillis);
  }

  /**
   * The response to a call.
   *
   * @param effectId if not empty, the response gets this header when it leaves. It may be lent.
   * @param acted whether this call was the one that the service acted on
   * @param awaitsDisk false only for a call that was turned away because the disk has stalled
   */
  record Decision(HttpResponse response, CharSequence effectId, boolean acted, boolean awaitsDisk) {
    Decision(HttpResponse response, boolean acted, boolean awaitsDisk) {
      this(response, "", acted, awaitsDisk);
    }
  }

  /** Gives null after it has answered a request that asks for no action, or is not allowed to. */
  @Nullable EffectRequest read(LentRequest request, Conditions now, Responder responder);

  /** Names this service's data. It stays the same through restarts. */
  String storeIdentity();

  RunningService.Doubt doubt();
}
