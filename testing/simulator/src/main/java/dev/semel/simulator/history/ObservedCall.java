package dev.semel.simulator.history;

import dev.semel.format.effect.EffectId;

/** One attempt to deliver an effect. {@code intent} is the number in its body. */
public record ObservedCall(int number, Provider provider, EffectId id, long view, int intent) {}
