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
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.DynamicCallSiteDesc;
import java.lang.constant.MethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.LambdaMetafactory;
import java.net.Socket;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Adds a call of {@link StopPoints#poll} at the start of each method and before each backward jump.
 * Code cannot run for long without passing one or the other. The JDK's classes get no stop points,
 * so it also replaces some calls of the JDK with ones that can be stopped.
 */
final class StopPointInserter {
  private static final ClassDesc STOP_POINTS = describe(StopPoints.class);

  /** Which of a lambda's bootstrap arguments is the method that it calls. */
  private static final int IMPLEMENTATION = 1;

  /**
   * Methods, each with its overloads, and the class whose static methods of the same name replace
   * them. Those take the receiver first, if there is one.
   */
  private record Replacement(Class<?> owner, Class<?> receiver, Pattern calls) {
    Replacement(Class<?> owner, Class<?> receiver, String calls) {
      this(owner, receiver, Pattern.compile(calls));
    }
  }

  private static final List<Replacement> REPLACEMENTS =
      List.of(
          new Replacement(
              StoppableRegex.class,
              Pattern.class,
              "java/util/regex/Pattern#(matche[rs]|split|splitAsStream|as(Match)?Predicate)"),
          new Replacement(
              StoppableRegex.class,
              String.class,
              "java/lang/String#(matches|replaceAll|replaceFirst|split)"),
          new Replacement(
              StoppableSockets.class,
              Socket.class,
              "(java/net/|javax/net/ssl/SSL)Socket#getInputStream"));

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

  private static @Nullable Replacement replacementOf(String owner, String method) {
    String name = owner + "#" + method;
    return REPLACEMENTS.stream()
        .filter(it -> it.calls.matcher(name).matches())
        .findAny()
        .orElse(null);
  }

  private static ClassDesc describe(Class<?> type) {
    return ClassDesc.of(type.getName());
  }

  private static final class MethodBody implements CodeTransform {
    private final Set<Label> passed = new HashSet<>();

    @Override
    public void atStart(CodeBuilder code) {
      poll(code);
    }

    @Override
    public void accept(CodeBuilder code, CodeElement element) {
      switch (element) {
        case InvokeInstruction call when tryReplace(code, call) -> {
          return;
        }
        case InvokeDynamicInstruction lambda when tryReplace(code, lambda) -> {
          return;
        }
        case LabelTarget target -> passed.add(target.label());
        case BranchInstruction jump when passed.contains(jump.target()) -> poll(code);
        default -> {}
      }
      code.with(element);
    }

    private static boolean tryReplace(CodeBuilder code, InvokeInstruction call) {
      String name = call.name().stringValue();
      Replacement replacement = replacementOf(call.owner().asInternalName(), name);
      // The replacement of a call of super would call the subclass again.
      if (replacement == null || call.opcode() == Opcode.INVOKESPECIAL) {
        return false;
      }
      MethodTypeDesc type = call.typeSymbol();
      if (call.opcode() != Opcode.INVOKESTATIC) {
        type = type.insertParameterTypes(0, describe(replacement.receiver));
      }
      code.invokestatic(describe(replacement.owner), name, type);
      return true;
    }

    /** Replaces a method reference, such as {@code PATTERN::matcher}. */
    private static boolean tryReplace(CodeBuilder code, InvokeDynamicInstruction lambda) {
      if (!lambda.bootstrapMethod().owner().equals(describe(LambdaMetafactory.class))
          || !lambda.bootstrapMethod().methodName().equals("metafactory")
          || !(lambda.bootstrapArgs().get(IMPLEMENTATION)
              instanceof DirectMethodHandleDesc target)) {
        return false;
      }
      String owner = target.owner().descriptorString().replaceAll("^L|;$", "");
      Replacement replacement = replacementOf(owner, target.methodName());
      if (replacement == null) {
        return false;
      }
      // The type of a handle begins with its receiver, which may be a subclass here.
      MethodTypeDesc type = target.invocationType();
      MethodTypeDesc captures = lambda.typeSymbol();
      if (target.kind() != DirectMethodHandleDesc.Kind.STATIC) {
        ClassDesc receiver = describe(replacement.receiver);
        type = type.changeParameterType(0, receiver);
        captures =
            captures.parameterCount() == 0 ? captures : captures.changeParameterType(0, receiver);
      }
      ConstantDesc[] arguments = lambda.bootstrapArgs().toArray(ConstantDesc[]::new);
      arguments[IMPLEMENTATION] =
          MethodHandleDesc.ofMethod(
              DirectMethodHandleDesc.Kind.STATIC,
              describe(replacement.owner),
              target.methodName(),
              type);
      code.invokedynamic(
          DynamicCallSiteDesc.of(
              lambda.bootstrapMethod(), lambda.name().stringValue(), captures, arguments));
      return true;
    }

    private static void poll(CodeBuilder code) {
      code.invokestatic(STOP_POINTS, "poll", MTD_void);
    }
  }
}
