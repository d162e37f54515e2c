package dev.semel.app.json;

import com.fasterxml.jackson.databind.util.ClassUtil;
import java.util.List;

/** Tells the classes of an application and its libraries from those of the JDK. */
final class ApplicationTypes {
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
  static List<Class<?>> of(Class<?> type) {
    return HIERARCHIES.get(type);
  }
}
