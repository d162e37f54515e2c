package dev.semel.app.json;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.databind.cfg.MapperConfig;
import com.fasterxml.jackson.databind.introspect.Annotated;
import java.lang.annotation.Annotation;
import org.jspecify.annotations.Nullable;

/** How Jackson's annotations apply to stored records. */
class RecordAnnotations extends ValueAnnotations {
  private static final long serialVersionUID = 1;

  /** With {@code ignoreUnknown}, Jackson would not report a field to {@link UndeclaredFields}. */
  @Override
  public JsonIgnoreProperties.Value findPropertyIgnoralByName(
      MapperConfig<?> config, Annotated annotated) {
    return super.findPropertyIgnoralByName(config, annotated).withoutIgnoreUnknown();
  }

  /** A node cannot see a jar's other annotations, so the test kit must not see them either. */
  @Override
  protected <A extends Annotation> @Nullable A _findAnnotation(Annotated annotated, Class<A> kind) {
    return OwnJackson.isForeign(kind) ? null : super._findAnnotation(annotated, kind);
  }
}
