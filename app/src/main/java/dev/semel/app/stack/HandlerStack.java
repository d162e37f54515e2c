package dev.semel.app.stack;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.ClassFile;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.invoke.MethodHandles;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.WeakHashMap;

/** The stack that a handler shares with the engine's code that it calls. */
public final class HandlerStack {
  /** Far more than the store or Jackson takes, even where it loads and initialises classes. */
  private static final Runnable LARGE_FRAME = frameOf(128 << 10);

  /** Several times what the index of rows or a class's codec takes. */
  private static final Runnable SMALL_FRAME = frameOf(32 << 10);

  private static final StackWalker WALKER =
      StackWalker.getInstance(Set.of(StackWalker.Option.RETAIN_CLASS_REFERENCE), 64);

  /**
   * The classes whose code a thread has run outside any initialiser, so that it will never run
   * theirs. Asking for a frame's method costs several times as much as asking for its class.
   */
  private static final ThreadLocal<Set<Class<?>>> PAST_INITIALISER =
      ThreadLocal.withInitial(() -> Collections.newSetFromMap(new WeakHashMap<>()));

  private HandlerStack() {}

  /**
   * Throws a {@link StackOverflowError} now if one could otherwise strike within the engine. There
   * it could leave an index half changed, or break a class for good by ending its initialiser.
   */
  public static void requireRoom() {
    LARGE_FRAME.run();
  }

  /** The same, at less cost, for code that enters neither the store nor Jackson. */
  public static void requireSomeRoom() {
    SMALL_FRAME.run();
  }

  /** A class whose static initialiser throws can never be used again, so nothing may unwind one. */
  public static boolean isInInitialiser() {
    Set<Class<?>> passed = PAST_INITIALISER.get();
    List<StackWalker.StackFrame> unknown =
        WALKER.walk(
            frames -> frames.filter(it -> !passed.contains(it.getDeclaringClass())).toList());
    if (unknown.stream().anyMatch(it -> it.getMethodName().equals(ConstantDescs.CLASS_INIT_NAME))) {
      return true;
    }
    unknown.forEach(it -> passed.add(it.getDeclaringClass()));
    return false;
  }

  /**
   * A method with so many bytes of local variables, which Java source cannot well express. On entry
   * the JVM checks that they would fit, even in compiled code, since that may have to go back to
   * the interpreter at a call. It touches one word in each page.
   */
  private static Runnable frameOf(int roomBytes) {
    ClassDesc name = ClassDesc.of(HandlerStack.class.getPackageName(), "Frame" + roomBytes);
    byte[] bytes =
        ClassFile.of()
            .build(
                name,
                type ->
                    type.withInterfaceSymbols(ClassDesc.of(Runnable.class.getName()))
                        .withField("recurses", CD_boolean, ClassFile.ACC_VOLATILE)
                        .withMethodBody(
                            INIT_NAME,
                            MTD_void,
                            ClassFile.ACC_PUBLIC,
                            code ->
                                code.aload(0)
                                    .invokespecial(CD_Object, INIT_NAME, MTD_void)
                                    .return_())
                        .withMethodBody(
                            "run",
                            MTD_void,
                            ClassFile.ACC_PUBLIC,
                            code ->
                                code.iconst_0()
                                    .istore(roomBytes / Long.BYTES)
                                    // The field stays false, but no compiler can rely on that.
                                    .aload(0)
                                    .getfield(name, "recurses", CD_boolean)
                                    .ifThen(
                                        then -> then.aload(0).invokevirtual(name, "run", MTD_void))
                                    .return_()));
    try {
      return (Runnable) MethodHandles.lookup().defineClass(bytes).getConstructor().newInstance();
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("the class with the large frame cannot be made", e);
    }
  }
}
