package dev.semel.server.apps;

import java.util.function.Supplier;

/**
 * Runs an application's code with its own class loader as the thread's. {@code ServiceLoader},
 * Jackson and many other libraries look for classes there.
 */
final class ContextLoader {
  private ContextLoader() {}

  static <T> T with(ClassLoader loader, Supplier<T> code) {
    Thread thread = Thread.currentThread();
    ClassLoader before = thread.getContextClassLoader();
    thread.setContextClassLoader(loader);
    try {
      return code.get();
    } finally {
      thread.setContextClassLoader(before);
    }
  }
}
