package dev.semel.app.json;

import com.fasterxml.jackson.databind.util.ClassUtil;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Executable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Tells the classes of an application and its libraries from those of the JDK. */
public final class ApplicationTypes {
  private static final ClassValue<List<Class<?>>> HIERARCHIES =
      new ClassValue<>() {
        @Override
        protected List<Class<?>> computeValue(Class<?> type) {
          return ClassUtil.findRawSuperTypes(type, null, true).stream()
              .filter(each -> !each.isArray() && !isOfJdk(each))
              .toList();
        }
      };

  private ApplicationTypes() {}

  private static boolean isOfJdk(Class<?> type) {
    Module module = type.getModule();
    return module.isNamed() && module.getName().matches("(java|jdk)\\..*");
  }

  /** The type and then all that it extends or implements, but for the JDK's. */
  public static List<Class<?>> of(Class<?> type) {
    return HIERARCHIES.get(type);
  }

  /** A new list of the class and of all that it declares, where an annotation can stand. */
  public static List<AnnotatedElement> partsOf(Class<?> type) {
    List<Executable> methods = new ArrayList<>(List.of(type.getDeclaredMethods()));
    Collections.addAll(methods, type.getDeclaredConstructors());
    List<AnnotatedElement> parts = new ArrayList<>(List.of(type.getDeclaredFields()));
    parts.addAll(methods);
    methods.forEach(method -> Collections.addAll(parts, method.getParameters()));
    parts.add(type);
    return parts;
  }
}
