package dev.semel.app.json;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.databind.cfg.MapperConfig;
import com.fasterxml.jackson.databind.deser.std.StdKeyDeserializers;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.AnnotatedClass;
import com.fasterxml.jackson.databind.introspect.AnnotatedConstructor;
import com.fasterxml.jackson.databind.introspect.AnnotatedWithParams;
import com.fasterxml.jackson.databind.introspect.JacksonAnnotationIntrospector;
import com.fasterxml.jackson.databind.jsontype.NamedType;
import com.fasterxml.jackson.databind.module.SimpleModule;
import java.lang.invoke.MethodType;
import java.lang.reflect.RecordComponent;
import java.math.BigDecimal;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The constructors, subtypes and fields of a class, which are the same wherever its JSON is from.
 */
class ValueAnnotations extends JacksonAnnotationIntrospector {
  private static final long serialVersionUID = 1;

  /**
   * A record that is written as its one component is read through its canonical constructor.
   * Jackson would prefer another that suits the token, such as one that takes euros for cents. One
   * for another kind of token, such as "25.50" or 25.50 for those cents, still applies.
   */
  @Override
  public JsonCreator.@Nullable Mode findCreatorAnnotation(
      MapperConfig<?> config, Annotated annotated) {
    JsonCreator.Mode mode = super.findCreatorAnnotation(config, annotated);
    if (mode != null || !(annotated instanceof AnnotatedWithParams creator)) {
      return mode;
    }
    RecordComponent[] components = creator.getDeclaringClass().getRecordComponents();
    if (components == null
        || components.length != 1
        || !components[0].getAccessor().isAnnotationPresent(JsonValue.class)) {
      return null;
    }
    boolean isCanonical =
        creator instanceof AnnotatedConstructor
            && creator.getParameterCount() == 1
            && creator.getRawParameterType(0) == components[0].getType();
    return isCanonical || takesOtherTokens(creator, components[0])
        ? null
        : JsonCreator.Mode.DISABLED;
  }

  private static boolean takesOtherTokens(AnnotatedWithParams creator, RecordComponent written) {
    if (creator.getParameterCount() != 1
        || written.getAccessor().isAnnotationPresent(JsonFormat.class)) {
      return false;
    }
    MethodType types =
        MethodType.methodType(written.getType(), creator.getRawParameterType(0)).wrap();
    Class<?> own = types.returnType() == UUID.class ? String.class : types.returnType();
    if (List.of(Long.class, Integer.class).contains(own)
        && List.of(BigDecimal.class, Double.class).contains(types.parameterType(0))) {
      return true;
    }
    return Stream.of(Number.class, CharSequence.class, Boolean.class, Collection.class, Map.class)
        .anyMatch(
            kind -> kind.isAssignableFrom(own) && !kind.isAssignableFrom(types.parameterType(0)));
  }

  /** A map's key is always text, so a record is read from one by any of its constructors. */
  static final class Keys extends SimpleModule {
    private static final long serialVersionUID = 1;

    @Override
    public void setupModule(SetupContext context) {
      context.addKeyDeserializers(
          (type, config, _) ->
              type.isRecordType()
                  ? StdKeyDeserializers.findStringBasedKeyDeserializer(
                      config.with(new JacksonAnnotationIntrospector()), type)
                  : null);
    }
  }

  /** A sealed type lists its subtypes itself. */
  @Override
  public @Nullable List<NamedType> findSubtypes(Annotated annotated) {
    List<NamedType> listed = super.findSubtypes(annotated);
    return listed == null
            && annotated instanceof AnnotatedClass
            && annotated.getRawType().isSealed()
        ? Stream.of(annotated.getRawType().getPermittedSubclasses()).map(NamedType::new).toList()
        : listed;
  }

  /** A time's zone ID is stored in ISO 8601, which would take the place of its pattern. */
  @Override
  public JsonFormat.@Nullable Value findFormat(Annotated annotated) {
    JsonFormat.Value format = super.findFormat(annotated);
    return format != null && format.hasPattern()
        ? format.withoutFeature(JsonFormat.Feature.WRITE_DATES_WITH_ZONE_ID)
        : format;
  }
}
