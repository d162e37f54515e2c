package dev.semel.app.json;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.databind.DatabindContext;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.cfg.MapperConfig;
import com.fasterxml.jackson.databind.exc.InvalidTypeIdException;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.jsontype.NamedType;
import com.fasterxml.jackson.databind.jsontype.PolymorphicTypeValidator;
import com.fasterxml.jackson.databind.jsontype.TypeIdResolver;
import com.fasterxml.jackson.databind.jsontype.TypeResolverBuilder;
import com.fasterxml.jackson.databind.jsontype.impl.StdTypeResolverBuilder;
import com.fasterxml.jackson.databind.jsontype.impl.TypeIdResolverBase;
import java.io.IOException;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * Fails on a constant or a type ID that a class lacks, although an annotation gives a fallback for
 * it. That is how {@link StoredJson} learns of one, since Jackson reports none.
 */
final class NoFallbacks extends RecordAnnotations {
  private static final long serialVersionUID = 1;

  @Override
  public JsonFormat.@Nullable Value findFormat(Annotated annotated) {
    JsonFormat.Value format = super.findFormat(annotated);
    return format == null
        ? null
        : format
            .withoutFeature(JsonFormat.Feature.READ_UNKNOWN_ENUM_VALUES_AS_NULL)
            .withoutFeature(JsonFormat.Feature.READ_UNKNOWN_ENUM_VALUES_USING_DEFAULT_VALUE);
  }

  /** An object with no type ID at all still takes the {@code defaultImpl}, which loses nothing. */
  @Override
  protected TypeResolverBuilder<?> _constructStdTypeResolverBuilder(
      MapperConfig<?> config, JsonTypeInfo.Value typeInfo, JavaType baseType) {
    return new StdTypeResolverBuilder(typeInfo) {
      @Override
      protected TypeIdResolver idResolver(
          MapperConfig<?> config,
          JavaType base,
          PolymorphicTypeValidator validator,
          Collection<NamedType> subtypes,
          boolean writes,
          boolean reads) {
        TypeIdResolver ids = super.idResolver(config, base, validator, subtypes, writes, reads);
        return reads && getDefaultImpl() != null
            ? new KnownIds(base, config, ids, getDefaultImpl())
            : ids;
      }
    };
  }

  private static final class KnownIds extends TypeIdResolverBase {
    private static final long serialVersionUID = 1;

    private final transient TypeIdResolver standard;
    private final Class<?> defaultImpl;

    KnownIds(JavaType base, MapperConfig<?> config, TypeIdResolver standard, Class<?> defaultImpl) {
      super(base, config.getTypeFactory());
      this.standard = standard;
      this.defaultImpl = defaultImpl;
    }

    @Override
    public @Nullable JavaType typeFromId(DatabindContext context, String id) throws IOException {
      JavaType type = standard.typeFromId(context, id);
      // The default class need not be listed among the subtypes.
      if (type == null && !id.equals(standard.idFromValueAndType(null, defaultImpl))) {
        String why = "%s has no subtype '%s'".formatted(_baseType.getRawClass().getName(), id);
        throw InvalidTypeIdException.from(null, why, _baseType, id);
      }
      return type;
    }

    @Override
    public String idFromValue(Object value) {
      return standard.idFromValue(value);
    }

    @Override
    public String idFromValueAndType(Object value, Class<?> type) {
      return standard.idFromValueAndType(value, type);
    }

    @Override
    public JsonTypeInfo.Id getMechanism() {
      return standard.getMechanism();
    }
  }
}
