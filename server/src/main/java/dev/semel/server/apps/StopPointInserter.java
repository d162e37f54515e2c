package dev.semel.server.apps;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassHierarchyResolver.ClassHierarchyInfo;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Label;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.constant.ClassDesc;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Adds a call of {@link StopPoints#poll} at the start of each method and before each backward jump.
 * Code cannot run for long without passing one or the other. It also sends the usual calls of
 * regular expressions to {@link StoppableRegex}, and marks the calls that may wait in native code.
 */
final class StopPointInserter {
  private static final ClassDesc STOP_POINTS = ClassDesc.of(StopPoints.class.getName());

  private static final ClassDesc NATIVE_WAITS = ClassDesc.of(NativeWaits.class.getName());

  private static final ClassDesc STOPPABLE_REGEX = ClassDesc.of(StoppableRegex.class.getName());

  /** The instance methods that {@link StoppableRegex} replaces, in each of their overloads. */
  private static final Set<String> REGEX_CALLS =
      Set.of(
          "java/util/regex/Pattern.matcher",
          "java/lang/String.matches",
          "java/lang/String.replaceAll",
          "java/lang/String.replaceFirst",
          "java/lang/String.split");

  /** The JDK's classes for files, processes and networks, but for those that only handle text. */
  private static final Pattern WAITS_NATIVELY =
      Pattern.compile(
          """
          java/io/(File(InputStream|OutputStream|Reader|Writer)? | RandomAccessFile)
          | java/nio/file/Files | java/nio/channels/.* | java/lang/Process(Builder)?
          | java/net/(?!URI|URLEncoder|URLDecoder|IDN).* | javax/(net|naming)/.*
          """,
          Pattern.COMMENTS);

  private final ClassFile classFile;

  /** {@code loader} tells superclasses, which the new stack maps need, from its class files. */
  StopPointInserter(ClassLoader loader) {
    ClassHierarchyResolver resolver =
        ClassHierarchyResolver.defaultResolver()
            .orElse(ClassHierarchyResolver.ofResourceParsing(loader))
            // Libraries name optional classes that are absent, in code that then never runs.
            .orElse(absent -> ClassHierarchyInfo.ofClass(CD_Object));
    classFile = ClassFile.of(ClassFile.ClassHierarchyResolverOption.of(resolver));
  }

  byte[] rewrite(byte[] original) {
    return classFile.transformClass(
        classFile.parse(original),
        ClassTransform.transformingMethodBodies(CodeTransform.ofStateful(MethodBody::new)));
  }

  private static final class MethodBody implements CodeTransform {
    private final Set<Label> passed = new HashSet<>();

    @Override
    public void atStart(CodeBuilder code) {
      poll(code);
    }

    @Override
    public void accept(CodeBuilder code, CodeElement element) {
      if (element instanceof InvokeInstruction call && isRegexCall(call)) {
        code.invokestatic(
            STOPPABLE_REGEX,
            call.name().stringValue(),
            call.typeSymbol().insertParameterTypes(0, call.owner().asSymbol()));
        return;
      }
      if (element instanceof InvokeInstruction call
          && WAITS_NATIVELY.matcher(call.owner().asInternalName()).matches()) {
        code.invokestatic(NATIVE_WAITS, "expect", MTD_void);
      } else if (element instanceof LabelTarget target) {
        passed.add(target.label());
      } else if (element instanceof BranchInstruction jump && passed.contains(jump.target())) {
        poll(code);
      }
      code.with(element);
    }

    private static boolean isRegexCall(InvokeInstruction call) {
      return REGEX_CALLS.contains(call.owner().asInternalName() + "." + call.name().stringValue());
    }

    private static void poll(CodeBuilder code) {
      code.invokestatic(STOP_POINTS, "poll", MTD_void);
    }
  }
}
