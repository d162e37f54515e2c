package dev.semel.app;

import dev.semel.format.Fields;
import dev.semel.format.effect.EffectField;
import dev.semel.format.effect.EffectRow;

/**
 * What a chain passes on to each of its effects. One that has waited in a record has all of it from
 * the run that stored it, and none from the run that emits it.
 *
 * @param hops those of the message whose command began the chain, or 0
 * @param flags a set of bits such as {@link #BY_TIMER}
 * @param trace see {@link EffectField#TRACE}; or empty
 */
public record Inherited(int hops, int flags, String trace) {
  /** That of a client's command with no trace. */
  public static final Inherited NOTHING = new Inherited(0, 0, "");

  /** A timer's command began the chain. */
  public static final int BY_TIMER = 1;

  public static Inherited of(EffectRow effect) {
    Fields<EffectField> fields = effect.fields();
    return of(
        (int) fields.number(EffectField.HOPS),
        fields.number(EffectField.TIMED) == 0 ? 0 : BY_TIMER,
        fields.text(EffectField.TRACE));
  }

  /** Most chains pass nothing on, and so allocate nothing. */
  private static Inherited of(int hops, int flags, String trace) {
    return hops == 0 && flags == 0 && trace.isEmpty() ? NOTHING : new Inherited(hops, flags, trace);
  }

  public Inherited withHops(int others) {
    return of(others, flags, trace);
  }

  public Inherited withFlag(int flag) {
    return of(hops, flags | flag, trace);
  }

  public Inherited withTrace(String traceparent) {
    return of(hops, flags, traceparent);
  }

  public Fields<EffectField> addTo(Fields<EffectField> own) {
    Fields<EffectField> fields = trace.isEmpty() ? own : own.with(EffectField.TRACE, trace);
    fields = (flags & BY_TIMER) == 0 ? fields : fields.with(EffectField.TIMED, 1);
    return hops == 0 ? fields : fields.with(EffectField.HOPS, hops);
  }
}
