package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.app.Inherited;
import dev.semel.format.Fields;
import dev.semel.format.effect.EffectField;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Whoever adds a field to effects must decide where one that has waited in a record gets it. The
 * run that releases it is another command's, so it may pass on nothing of its own chain.
 */
class FieldSourcesTest {
  private enum Source {
    /** The storing run's chain, as part of {@link Inherited}. */
    INHERITED,
    /** The rest of its origin: the storing run's name and doubts. */
    ORIGIN,
    /** The effect itself, or what befalls it once it is open. */
    ITSELF,
    /** The key or the group, as they are when it is released. */
    RELEASE,
    /** It lacks the field, or has it only as a hint. */
    NONE
  }

  private static Source sourceOf(EffectField field) {
    return switch (field) {
      case HOPS, TIMED, TRACE -> Source.INHERITED;
      case LINEAGE, RESTART_MILLIS, TWIN_MILLIS, BY_TIMING -> Source.ORIGIN;
      case CANCELLED, ORPHAN, ONCE_NAME, ONCE_KEY -> Source.ITSELF;
      case AFTER_PURGE, AFTER_RESTORES, DOUBTS_CLEARED, SHARED -> Source.RELEASE;
      case KEPT, MANY_NAMES, JOIN -> Source.NONE;
    };
  }

  @Test
  void anOriginCarriesEachFieldThatAChainPassesOn() {
    Fields<EffectField> carried = new Inherited(1, ~0, "trace").addTo(Fields.none());
    List<EffectField> all = Arrays.asList(EffectField.values());

    assertThat(all.stream().filter(it -> carried.bytes(it).length > 0))
        .containsExactlyElementsOf(
            all.stream().filter(it -> sourceOf(it) == Source.INHERITED).toList());
  }
}
