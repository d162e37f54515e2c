package dev.semel.server.apps;

import static java.util.stream.Collectors.toSet;

import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.instruction.MonitorInstruction;
import java.lang.reflect.AccessFlag;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Looks through a jar for code that could hang where neither a stop point nor an interrupt reaches:
 * on a socket, on a lock, in a regular expression. It knows what is harmless and suspects the rest.
 */
final class Unstoppable {
  private static final Set<String> HARMLESS_PACKAGES =
      Set.of(
          "dev/semel/api",
          "java/lang",
          "java/lang/runtime",
          "java/math",
          "java/nio",
          "java/nio/charset",
          "java/text",
          "java/time",
          "java/time/format",
          "java/time/temporal",
          "java/util",
          "java/util/concurrent/atomic",
          "java/util/function",
          "java/util/stream",
          "org/slf4j");

  private static final Set<String> HARMLESS_CLASSES =
      Set.of(
          "java/lang/invoke/LambdaMetafactory",
          "java/lang/invoke/StringConcatFactory",
          "java/net/URLEncoder",
          "java/security/MessageDigest");

  /** Prefixes of "class.member" that are exceptions within the harmless packages. */
  private static final List<String> SUSPECT =
      List.of(
          "java/lang/ClassLoader",
          "java/lang/IO.",
          "java/lang/Object.wait",
          "java/lang/Process",
          "java/lang/Runtime.",
          "java/lang/String.matches",
          "java/lang/String.replaceAll",
          "java/lang/String.replaceFirst",
          "java/lang/String.split",
          "java/lang/System.load",
          "java/lang/Thread",
          "java/util/Scanner",
          "java/util/ServiceLoader");

  private Unstoppable() {}

  /** The first such use, as "CLASS uses WHAT". */
  static Optional<String> findIn(List<byte[]> classFiles) {
    List<ClassModel> classes = classFiles.stream().map(ClassFile.of()::parse).toList();
    Set<String> own = classes.stream().map(it -> it.thisClass().asInternalName()).collect(toSet());
    for (ClassModel model : classes) {
      String user = model.thisClass().asInternalName().replace('/', '.') + " uses ";
      if (model.methods().stream().anyMatch(Unstoppable::locks)) {
        return Optional.of(user + "synchronized");
      }
      for (PoolEntry entry : model.constantPool()) {
        if (entry instanceof MemberRefEntry reference) {
          String owner = reference.owner().asInternalName();
          String member = owner + "." + reference.name().stringValue();
          if (!own.contains(owner) && !harmless(owner, member)) {
            return Optional.of(user + member.replace('/', '.'));
          }
        }
      }
    }
    return Optional.empty();
  }

  private static boolean harmless(String owner, String member) {
    String ownersPackage = owner.substring(0, Math.max(0, owner.lastIndexOf('/')));
    return owner.startsWith("[")
        || HARMLESS_CLASSES.contains(owner)
        || (HARMLESS_PACKAGES.contains(ownersPackage)
            && SUSPECT.stream().noneMatch(member::startsWith));
  }

  private static boolean locks(MethodModel method) {
    return method.flags().has(AccessFlag.SYNCHRONIZED)
        || method.code().stream()
            .flatMap(code -> code.elementStream())
            .anyMatch(MonitorInstruction.class::isInstance);
  }
}
