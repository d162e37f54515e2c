package dev.semel.server.apps;

import dev.semel.api.Effect;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.invoke.MethodType;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.ZipFile;
import org.jspecify.annotations.Nullable;

/**
 * Finds a jar's uses of chosen idempotency keys, which the API no longer has. Java would notice one
 * only when its handler runs.
 */
public final class JarFindings {
  private static final String EFFECT = Effect.class.getName().replace('.', '/');
  private static final Set<String> REMOVED_METHODS =
      Set.of("withIdempotencyKey", "idempotencyKey", "encodedIdempotencyKey");
  private static final Set<String> CONSTRUCTORS =
      Stream.of(Effect.class.getConstructors())
          .map(it -> MethodType.methodType(void.class, it.getParameterTypes()))
          .map(MethodType::toMethodDescriptorString)
          .collect(Collectors.toUnmodifiableSet());

  /** A jar may bundle these modules of the release that it was built with. */
  private static final String BUNDLED = "dev/semel/(api|app|testkit)/.*";

  private JarFindings() {}

  /** One sentence, with the cause and the cure, for each class that must change. It runs none. */
  public static List<String> of(Path path) throws IOException {
    List<String> findings = new ArrayList<>();
    try (JarFile jar = new JarFile(path.toFile(), false, ZipFile.OPEN_READ, Runtime.version())) {
      for (JarEntry entry : jar.versionedStream().toList()) {
        String name = entry.getName();
        if (name.endsWith(".class") && !name.matches(BUNDLED)) {
          try (InputStream in = jar.getInputStream(entry)) {
            String use = firstUseIn(in.readAllBytes());
            if (use != null) {
              findings.add(
                  "the class %s uses %s, but a handler no longer chooses a provider's key; build the call with Effect.call, name its action with once(name), and emit it from the one key that owns that action (see docs/idempotency-keys.md)"
                      .formatted(name.replaceFirst("\\.class$", "").replace('/', '.'), use));
            }
          }
        }
      }
    }
    return findings;
  }

  private static @Nullable String firstUseIn(byte[] classFile) {
    try {
      for (PoolEntry entry : ClassFile.of().parse(classFile).constantPool()) {
        if (entry instanceof MemberRefEntry member && member.owner().name().equalsString(EFFECT)) {
          String name = member.name().stringValue();
          if (REMOVED_METHODS.contains(name)) {
            return "Effect." + name;
          } else if (name.equals("<init>") && !CONSTRUCTORS.contains(member.type().stringValue())) {
            return "a constructor of Effect that takes an idempotency key";
          }
        }
      }
      return null;
    } catch (IllegalArgumentException unreadable) {
      return null; // No node can load such a class, so it makes no call.
    }
  }
}
