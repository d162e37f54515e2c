package dev.semel.app.json;

import com.fasterxml.jackson.annotation.JacksonAnnotationsInside;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.Module;
import com.fasterxml.jackson.databind.deser.std.StdDeserializer;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.AnnotatedClass;
import com.fasterxml.jackson.databind.introspect.NopAnnotationIntrospector;
import com.fasterxml.jackson.databind.module.SimpleModule;
import java.io.IOException;
import java.lang.annotation.Annotation;
import java.lang.reflect.AnnotatedElement;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the classes and annotations that a jar has from its own copy of Jackson. The node's
 * Jackson does not know them, so it would write a tree as a bean, and ignore an annotation. They
 * are told by name, so that the test kit, where there is only one Jackson, refuses them too.
 */
final class OwnJackson extends NopAnnotationIntrospector {
  private static final long serialVersionUID = 1;

  private static final String SHARED_ANNOTATIONS = JacksonAnnotationsInside.class.getPackageName();

  /** These also match Jackson 3, and a copy that a build has moved to another package. */
  private static final Pattern ANNOTATIONS =
      Pattern.compile(".*jackson\\.(databind\\.)?annotation");

  private static final Pattern CLASSES =
      Pattern.compile(".*jackson\\.(core\\.TreeNode|databind\\.(Json|Jackson)Serializable)");

  private static final ClassValue<Boolean> CHECKED =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          return check(type);
        }
      };

  private final boolean checksReads;

  private OwnJackson(boolean checksReads) {
    this.checksReads = checksReads;
  }

  /**
   * The rules.
   *
   * @param checksReads false for records: earlier releases stored them with such annotations
   *     ignored, and they must read in the same way
   */
  static Module module(boolean checksReads) {
    return new SimpleModule("own-jackson") {
      private static final long serialVersionUID = 1;

      @Override
      public void setupModule(SetupContext context) {
        context.insertAnnotationIntrospector(new OwnJackson(checksReads));
      }
    };
  }

  @Override
  public @Nullable Object findSerializer(Annotated annotated) {
    if (annotated instanceof AnnotatedClass) {
      if (isJacksons(annotated.getRawType())) {
        throw new IllegalArgumentException(whyNot(annotated.getRawType()));
      }
      checkAnnotations(annotated.getRawType());
    }
    return null;
  }

  @Override
  public @Nullable Object findKeySerializer(Annotated annotated) {
    return findSerializer(annotated);
  }

  @Override
  public @Nullable Object findDeserializer(Annotated annotated) {
    if (annotated instanceof AnnotatedClass) {
      if (isJacksons(annotated.getRawType())) {
        return new Unreadable(annotated.getRawType());
      } else if (checksReads) {
        checkAnnotations(annotated.getRawType());
      }
    }
    return null;
  }

  @Override
  public @Nullable Object findKeyDeserializer(Annotated annotated) {
    if (checksReads && annotated instanceof AnnotatedClass) {
      checkAnnotations(annotated.getRawType());
    }
    return null;
  }

  private static boolean isJacksons(Class<?> type) {
    return ApplicationTypes.of(type).stream()
        .anyMatch(each -> CLASSES.matcher(each.getName()).matches());
  }

  private static String whyNot(Class<?> type) {
    return type.getName()
        + " belongs to the application's own Jackson, which Semel cannot bind; use a record, a Map"
        + " or a byte[] in its place";
  }

  static boolean isForeign(Class<?> annotation) {
    String home = annotation.getPackageName();
    return !home.equals(SHARED_ANNOTATIONS) && ANNOTATIONS.matcher(home).matches();
  }

  static void checkAnnotations(Class<?> type) {
    var _ = CHECKED.get(type);
  }

  private static boolean check(Class<?> type) {
    for (Class<?> each : ApplicationTypes.of(type)) {
      List<AnnotatedElement> parts = ApplicationTypes.partsOf(each);
      for (int i = 0; i < parts.size(); i++) {
        for (Annotation annotation : parts.get(i).getDeclaredAnnotations()) {
          Class<?> kind = annotation.annotationType();
          checkShared(kind, each);
          if (kind.isAnnotationPresent(JacksonAnnotationsInside.class) && !parts.contains(kind)) {
            parts.add(kind);
          }
        }
      }
    }
    return true;
  }

  private static void checkShared(Class<?> annotation, Class<?> owner) {
    if (isForeign(annotation)) {
      throw new IllegalArgumentException(
          "%s has @%s, and Semel can obey only the annotations of %s"
              .formatted(owner.getName(), annotation.getName(), SHARED_ANNOTATIONS));
    }
  }

  /** Fails only where there is a value, so that a field which is null or missing still binds. */
  private static final class Unreadable extends StdDeserializer<Object> {
    private static final long serialVersionUID = 1;

    Unreadable(Class<?> type) {
      super(type);
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      return context.reportBadDefinition(handledType(), whyNot(handledType()));
    }
  }
}
