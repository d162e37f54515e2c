package dev.semel.app.json;

import com.fasterxml.jackson.annotation.JsonAnySetter;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.databind.PropertyName;
import com.fasterxml.jackson.databind.cfg.MapperConfig;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.AnnotatedClass;
import com.fasterxml.jackson.databind.introspect.AnnotatedParameter;
import com.fasterxml.jackson.databind.introspect.JacksonAnnotationIntrospector;
import com.fasterxml.jackson.databind.jsontype.NamedType;
import java.lang.annotation.Annotation;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** How Jackson's annotations apply to stored records. */
class RecordAnnotations extends JacksonAnnotationIntrospector {
  private static final long serialVersionUID = 1;

  /** With {@code ignoreUnknown}, Jackson would not report a field to {@link UndeclaredFields}. */
  @Override
  public JsonIgnoreProperties.Value findPropertyIgnoralByName(
      MapperConfig<?> config, Annotated annotated) {
    return super.findPropertyIgnoralByName(config, annotated).withoutIgnoreUnknown();
  }

  /**
   * Jackson would drop a stored field that has the name of the map which is to carry it. So the map
   * gets a name that no JSON can hold. So does an unwrapped part, which may have a field of its own
   * name.
   */
  @Override
  public @Nullable PropertyName findNameForDeserialization(Annotated annotated) {
    return annotated instanceof AnnotatedParameter parameter
            && (parameter.hasAnnotation(JsonAnySetter.class)
                || findUnwrappingNameTransformer(parameter) != null)
        ? new PropertyName(Character.MIN_SURROGATE + Integer.toString(parameter.getIndex()))
        : super.findNameForDeserialization(annotated);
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

  /** A node cannot see a jar's other annotations, so the test kit must not see them either. */
  @Override
  protected <A extends Annotation> @Nullable A _findAnnotation(Annotated annotated, Class<A> kind) {
    return OwnJackson.isForeign(kind) ? null : super._findAnnotation(annotated, kind);
  }
}
