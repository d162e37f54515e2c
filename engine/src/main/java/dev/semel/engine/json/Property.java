package dev.semel.engine.json;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonIncludeProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.lang.annotation.Annotation;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Parameter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A field of {@link HiddenFields#ownState}, with its annotations. Jackson also takes those from its
 * getter, its setter and its constructor's parameter.
 */
final class Property {
  private static final ClassValue<List<Property>> ALL =
      new ClassValue<>() {
        @Override
        protected List<Property> computeValue(Class<?> type) {
          return HiddenFields.ownState(type).stream().map(it -> new Property(type, it)).toList();
        }
      };

  final Field field;
  final @Nullable JsonFormat format;

  private final String name;
  private final @Nullable JsonIgnoreProperties ignored;
  private final @Nullable JsonIncludeProperties included;
  private final @Nullable Method getter;

  private Property(Class<?> owner, Field field) {
    List<Method> accessors =
        ApplicationTypes.of(owner).stream()
            .flatMap(type -> List.of(type.getDeclaredMethods()).stream())
            .filter(it -> isAccessor(it, field, owner))
            .toList();
    this.field = field;
    getter =
        accessors.stream()
            .filter(it -> it.getParameterCount() == 0 && !it.getName().matches("set\\p{Lu}.*"))
            .filter(Method::trySetAccessible)
            .findFirst()
            .orElse(null);
    List<AnnotatedElement> places = new ArrayList<>(accessors);
    places.add(field);
    name = nameIn(find(JsonProperty.class, places), field.getName());
    for (Constructor<?> constructor : owner.getDeclaredConstructors()) {
      for (Parameter parameter : constructor.getParameters()) {
        if (nameIn(parameter.getAnnotation(JsonProperty.class), "").equals(name)) {
          places.add(parameter);
        }
      }
    }
    format = find(JsonFormat.class, places);
    ignored = find(JsonIgnoreProperties.class, places);
    included = find(JsonIncludeProperties.class, places);
  }

  static List<Property> of(Class<?> type) {
    return ALL.get(type);
  }

  static String nameIn(@Nullable JsonProperty named, String otherwise) {
    return named == null || named.value().isEmpty() ? otherwise : named.value();
  }

  /** Whether it says to store its value, or its value's elements, without that field. */
  boolean leavesOut(Property part) {
    return (ignored != null && List.of(ignored.value()).contains(part.name))
        || (included != null && !List.of(included.value()).contains(part.name));
  }

  /** The field's own value, if it has no getter. */
  @Nullable Object throughGetter(Object owner) {
    try {
      return getter == null ? field.get(owner) : getter.invoke(owner);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(getter + " failed", e);
    }
  }

  private static boolean isAccessor(Method method, Field field, Class<?> owner) {
    return method.getName().equals(field.getName())
        || HiddenFields.fieldOf(method, owner).equalsIgnoreCase(field.getName());
  }

  private static <A extends Annotation> @Nullable A find(
      Class<A> kind, List<AnnotatedElement> places) {
    return places.stream()
        .map(place -> place.getAnnotation(kind))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }
}
