package dev.semel.app.json;

import com.fasterxml.jackson.annotation.JsonGetter;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.cfg.MapperConfig;
import com.fasterxml.jackson.databind.deser.BeanDeserializerBuilder;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.introspect.AccessorNamingStrategy;
import com.fasterxml.jackson.databind.introspect.AnnotatedClass;
import com.fasterxml.jackson.databind.introspect.AnnotatedMethod;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.introspect.DefaultAccessorNamingStrategy;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a Java record's helper methods away from its components. Jackson would write {@code
 * getBalance()} in place of the component {@code balance}, and would add what it reads to the list
 * that {@code getHistory()} returns.
 */
final class RecordComponents extends BeanDeserializerModifier {
  private static final long serialVersionUID = 1;

  private final boolean readsOwnJson;

  RecordComponents(boolean readsOwnJson) {
    this.readsOwnJson = readsOwnJson;
  }

  /** A helper method's field is written afresh each time, so it is not an undeclared one. */
  @Override
  public BeanDeserializerBuilder updateBuilder(
      DeserializationConfig config, BeanDescription description, BeanDeserializerBuilder builder) {
    for (BeanPropertyDefinition property : description.findProperties()) {
      if (readsOwnJson
          && property.hasGetter()
          && !builder.hasProperty(property.getFullName())
          && !property.couldDeserialize()) {
        builder.addIgnorable(property.getName());
      }
    }
    return builder;
  }

  @Override
  public List<BeanPropertyDefinition> updateProperties(
      DeserializationConfig config,
      BeanDescription description,
      List<BeanPropertyDefinition> properties) {
    List<BeanPropertyDefinition> kept = new ArrayList<>(properties);
    if (description.isRecordType()) {
      kept.removeIf(
          property -> !property.couldDeserialize() && property.getPrimaryType().isContainerType());
    }
    return kept;
  }

  /** Gives a helper method no component's name, unless an annotation asks for that. */
  static final class Naming extends DefaultAccessorNamingStrategy.Provider {
    private static final long serialVersionUID = 1;

    @Override
    public AccessorNamingStrategy forRecord(MapperConfig<?> config, AnnotatedClass type) {
      return new DefaultAccessorNamingStrategy.RecordNaming(config, type) {
        @Override
        public @Nullable String findNameForRegularGetter(AnnotatedMethod method, String name) {
          return unlessTaken(method, super.findNameForRegularGetter(method, name));
        }

        @Override
        public @Nullable String findNameForIsGetter(AnnotatedMethod method, String name) {
          return unlessTaken(method, super.findNameForIsGetter(method, name));
        }

        private @Nullable String unlessTaken(AnnotatedMethod method, @Nullable String property) {
          boolean mayHaveIt =
              _fieldNames.contains(method.getName())
                  || method.hasAnnotation(JsonProperty.class)
                  || method.hasAnnotation(JsonGetter.class);
          return mayHaveIt || !_fieldNames.contains(property) ? property : null;
        }
      };
    }
  }
}
