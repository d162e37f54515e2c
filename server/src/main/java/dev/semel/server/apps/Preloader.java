package dev.semel.server.apps;

import dev.semel.api.Application;
import dev.semel.app.codec.Codecs;
import java.lang.classfile.ClassFile;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads a jar's classes and builds the codecs of its records in the background. An event loop would
 * otherwise do that at the first request, while all its clients wait. Thread-safe.
 */
public final class Preloader {
  private static final Logger LOG = LoggerFactory.getLogger(Preloader.class);

  /** A few seconds' work. Those that are nearest to the application's own class go first. */
  private static final int MOST_CLASSES = 1500;

  private final Set<Class<?>> waiting = Collections.newSetFromMap(new WeakHashMap<>());
  private boolean isWanted;
  private volatile @Nullable Thread latest;

  /** Takes a jar's applications once they have registered, since an enum may depend on that. */
  public synchronized void add(List<Application> registered) {
    registered.forEach(it -> waiting.add(((GuardedApplication) it).type()));
    startIfDue();
  }

  /** Nothing is loaded before this, so that a node's start waits for none of it. */
  public synchronized void begin() {
    isWanted = true;
    startIfDue();
  }

  /** Waits for the latest jars, but not for an initialiser that hangs. */
  public void await(Duration longest) throws InterruptedException {
    Thread thread = latest;
    if (thread != null) {
      var _ = thread.join(longest);
    }
  }

  @SuppressWarnings("ThreadPriorityCheck") // Only speed depends on it.
  private void startIfDue() {
    if (isWanted && !waiting.isEmpty()) {
      // An ended thread keeps its task, so the task must let go of the jar.
      Queue<Class<?>> roots = new ArrayDeque<>(waiting);
      waiting.clear();
      Runnable task =
          () -> {
            while (!roots.isEmpty()) {
              preload(roots.remove());
            }
          };
      latest =
          Thread.ofPlatform()
              .daemon()
              .priority(Thread.MIN_PRIORITY)
              .name("jar-preloader")
              .start(task);
    }
  }

  private static void preload(Class<?> root) {
    JarLoader loader = (JarLoader) root.getClassLoader();
    String ownPrefix = root.getPackageName().replaceFirst("^([^.]+\\.[^.]+).*", "$1");
    Set<String> seen = new HashSet<>(Set.of(root.getName().replace('.', '/')));
    Queue<String> queue = new ArrayDeque<>(seen);
    for (int loaded = 0; loaded < MOST_CLASSES && !queue.isEmpty(); ) {
      String name = queue.remove();
      try {
        byte[] file = loader.read(name + ".class");
        if (file != null) {
          loaded++;
          for (PoolEntry entry : ClassFile.of().parse(file).constantPool()) {
            if (entry instanceof ClassEntry used && seen.add(used.asInternalName())) {
              queue.add(used.asInternalName());
            }
          }
          Class<?> type = Class.forName(name.replace('/', '.'), false, loader);
          var _ = type.getDeclaredConstructors(); // This verifies it, and runs none of its code.
          if (type.isRecord() && type.getName().startsWith(ownPrefix)) {
            var _ = ContextLoader.with(loader, () -> Codecs.prepare(type));
          }
        }
      } catch (ClassNotFoundException | RuntimeException | LinkageError e) {
        LOG.debug("{} cannot be preloaded, which matters only if a handler uses it", name, e);
      }
    }
  }
}
