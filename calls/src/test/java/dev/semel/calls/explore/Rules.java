package dev.semel.calls.explore;

import dev.semel.calls.CallEvent;
import dev.semel.calls.CallRules;
import dev.semel.calls.CallState;
import dev.semel.calls.CallStep;
import dev.semel.calls.CallTerms;
import dev.semel.calls.CallTime;
import dev.semel.calls.Protection;
import dev.semel.format.effect.EffectProgress;
import org.jspecify.annotations.Nullable;

/** The rules that ship. A planted mistake overrides one of these methods. */
class Rules {
  CallStep next(CallState state, @Nullable CallTerms terms, Protection protection, CallTime time) {
    return CallRules.next(state, terms, protection, time);
  }

  CallState after(CallState state, CallEvent event) {
    return CallRules.after(state, event);
  }

  boolean allows(CallState state, CallEvent.Order order, boolean isQuiet) {
    return CallRules.objection(state, order, isQuiet) == null;
  }

  EffectProgress progress(CallState state) {
    return state.progress(0);
  }
}
