package dev.semel.cli.upgrade;

import dev.semel.api.Effect;
import dev.semel.api.Transaction;
import dev.semel.app.Handlers;
import dev.semel.app.codec.ValueChanges;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.constantpool.Utf8Entry;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.zip.ZipFile;

/**
 * Finds the classes whose values this build treats in another way. Only the handlers' code knows
 * which are stored or passed on, so a deployment refuses none of them.
 */
final class ClassReview {
  private static final Set<String> PASSING_METHODS =
      Set.of(Effect.class.getName() + ".send", Transaction.class.getName() + ".schedule");

  private final Set<String> packages = new TreeSet<>();
  private final List<String> points = new ArrayList<>();

  /** Those that matter only if some handler schedules a timer or sends a message. */
  private final List<String> pointsIfPassed = new ArrayList<>();

  private final Set<String> usersOfRegions = new TreeSet<>();
  private final Set<String> unloadable = new TreeSet<>();
  private boolean passesValues;

  /** Looks at the jar's classes that share the first two parts of an application's package. */
  void add(Path path, List<Class<?>> applications) throws IOException {
    Set<String> own = new TreeSet<>();
    applications.forEach(it -> own.add(familyOf(it.getName())));
    packages.addAll(own);
    try (JarFile jar = new JarFile(path.toFile(), false, ZipFile.OPEN_READ, Runtime.version())) {
      for (JarEntry entry : jar.versionedStream().toList()) {
        String name = entry.getName().replaceFirst("\\.class$", "").replace('/', '.');
        if (entry.getName().endsWith(".class") && own.contains(familyOf(name))) {
          try (InputStream in = jar.getInputStream(entry)) {
            scan(name, in.readAllBytes());
            Class<?> type = Class.forName(name, false, applications.getFirst().getClassLoader());
            points.addAll(ValueChanges.whenStoredOrRead(type));
            pointsIfPassed.addAll(ValueChanges.whenPassedToAnotherClass(type));
          } catch (ClassNotFoundException | LinkageError | RuntimeException unusable) {
            unloadable.add(name);
          }
        }
      }
    }
  }

  /** What has not been reviewed. */
  List<String> limits() {
    List<String> limits = new ArrayList<>();
    if (!packages.isEmpty()) {
      limits.add("the stored and passed classes of libraries, outside " + packages);
    }
    if (!unloadable.isEmpty()) {
      limits.add("the values of classes that cannot be loaded here: " + unloadable);
    }
    return limits;
  }

  List<String> points(Map<String, Handlers> apps) {
    List<String> all = new ArrayList<>(points);
    if (passesValues) {
      all.addAll(pointsIfPassed);
      apps.values().stream()
          .flatMap(app -> app.commandNames().stream().sorted().<Class<?>>map(app::inputOf))
          .distinct()
          .forEach(it -> all.addAll(ValueChanges.whenPassedToItsCommand(it)));
      if (!usersOfRegions.isEmpty()) {
        all.add(
            "%s use ZonedDateTime. One with a region fails its run if it is a message's reply, or goes to a command of another class; there, send an OffsetDateTime and a ZoneId"
                .formatted(usersOfRegions));
      }
    }
    return all;
  }

  private void scan(String name, byte[] classFile) {
    for (PoolEntry entry : ClassFile.of().parse(classFile).constantPool()) {
      if (entry instanceof MemberRefEntry member) {
        String owner = member.owner().asInternalName().replace('/', '.');
        passesValues |= PASSING_METHODS.contains(owner + "." + member.name().stringValue());
      } else if (entry instanceof Utf8Entry text
          && text.stringValue().contains("java/time/ZonedDateTime")) {
        usersOfRegions.add(name);
      }
    }
  }

  private static String familyOf(String className) {
    return className.contains(".")
        ? className.replaceFirst("\\.[^.]*$", "").replaceFirst("^([^.]+\\.[^.]+).*", "$1")
        : "the unnamed package";
  }
}
