package dev.semel.simulator.workload;

import static java.lang.constant.ConstantDescs.CD_Throwable;
import static java.util.Objects.requireNonNull;

import dev.semel.base.ThreadAbandoned;
import dev.semel.primary.state.Turn;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.StackWalker.StackFrame;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.attribute.CodeAttribute;
import java.util.List;

/** Finds code that {@link ThreadAbandoned} would run on its way out of a loop's frames. */
final class CatchAlls {
  private CatchAlls() {}

  /** The calling handler's frames, from where it would be thrown to where it would be caught. */
  static List<StackFrame> framesOfTheLoop() {
    return StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE)
        .walk(
            frames ->
                frames
                    .dropWhile(it -> it.getDeclaringClass() != Turn.class)
                    .takeWhile(it -> it.getDeclaringClass() != ThreadAbandoned.class)
                    .toList());
  }

  /** Whether the frame's call is under a finally block, a monitor or a catch of Throwable. */
  static boolean encloses(StackFrame frame) {
    CodeAttribute code = codeOf(frame);
    int call = frame.getByteCodeIndex();
    return code.exceptionHandlers().stream()
        .filter(it -> code.labelToBci(it.tryStart()) <= call && call < code.labelToBci(it.tryEnd()))
        .anyMatch(it -> it.catchType().map(type -> type.matches(CD_Throwable)).orElse(true));
  }

  private static CodeAttribute codeOf(StackFrame frame) {
    String file = "/" + frame.getClassName().replace('.', '/') + ".class";
    try (InputStream in = requireNonNull(frame.getDeclaringClass().getResourceAsStream(file))) {
      return ClassFile.of().parse(in.readAllBytes()).methods().stream()
          .filter(it -> it.methodName().equalsString(frame.getMethodName()))
          .filter(it -> it.methodType().equalsString(frame.getDescriptor()))
          .findAny()
          .flatMap(it -> it.findAttribute(Attributes.code()))
          .orElseThrow();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
