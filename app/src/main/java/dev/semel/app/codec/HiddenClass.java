package dev.semel.app.codec;

import static java.lang.classfile.ClassFile.ACC_FINAL;
import static java.lang.classfile.ClassFile.ACC_STATIC;
import static java.lang.constant.ConstantDescs.CD_List;
import static java.lang.constant.ConstantDescs.CD_MethodHandle;
import static java.lang.constant.ConstantDescs.CLASS_INIT_NAME;
import static java.lang.constant.ConstantDescs.DEFAULT_NAME;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Opcode;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Generates a subclass whose code has live objects as constants. It reaches an application's
 * classes only through method handles, and is unloaded once nothing uses it.
 */
final class HiddenClass {
  private final Class<?> base;
  private final ClassDesc self;
  private final Map<Method, Consumer<CodeBuilder>> methods = new LinkedHashMap<>();
  private final List<Object> constants = new ArrayList<>();
  private final List<ClassDesc> constantTypes = new ArrayList<>();

  HiddenClass(Class<?> base) {
    this.base = base;
    self = ClassDesc.of(base.getName() + "$Generated");
  }

  void implement(String method, Consumer<CodeBuilder> body) {
    methods.put(find(base, method), body);
  }

  CodeBuilder constant(CodeBuilder code, Class<?> type, Object value) {
    constants.add(value);
    constantTypes.add(describe(type));
    return code.getstatic(self, "constant" + (constants.size() - 1), describe(type));
  }

  CodeBuilder invoke(CodeBuilder code, MethodHandle handle, Consumer<CodeBuilder> loadArguments) {
    loadArguments.accept(constant(code, MethodHandle.class, handle));
    return code.invokevirtual(
        CD_MethodHandle, "invokeExact", handle.type().describeConstable().orElseThrow());
  }

  /** Calls the owner's method of this name. No overload may be callable from here. */
  static CodeBuilder call(CodeBuilder code, Class<?> owner, String name) {
    Method method = find(owner, name);
    Opcode virtual = owner.isInterface() ? Opcode.INVOKEINTERFACE : Opcode.INVOKEVIRTUAL;
    Opcode opcode = Modifier.isStatic(method.getModifiers()) ? Opcode.INVOKESTATIC : virtual;
    return code.invoke(opcode, describe(owner), name, describe(method), owner.isInterface());
  }

  Object newInstance() {
    byte[] bytes = ClassFile.of().build(self, this::build);
    try {
      return MethodHandles.lookup()
          .defineHiddenClassWithClassData(bytes, constants, true)
          .lookupClass()
          .getDeclaredConstructor()
          .newInstance();
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("a subclass of " + base.getName() + " cannot be made", e);
    }
  }

  private void build(ClassBuilder type) {
    type.withSuperclass(describe(base));
    type.withMethodBody(
        INIT_NAME,
        MTD_void,
        0,
        code -> code.aload(0).invokespecial(describe(base), INIT_NAME, MTD_void).return_());
    methods.forEach((it, body) -> type.withMethodBody(it.getName(), describe(it), 0, body));
    type.withMethodBody(
        CLASS_INIT_NAME,
        MTD_void,
        ACC_STATIC,
        code -> {
          call(code, MethodHandles.class, "lookup").ldc(DEFAULT_NAME).ldc(CD_List);
          call(code, MethodHandles.class, "classData");
          for (int i = 0; i < constants.size(); i++) {
            ClassDesc kind = constantTypes.get(i);
            type.withField("constant" + i, kind, ACC_STATIC | ACC_FINAL);
            call(code.dup().loadConstant(i), List.class, "get");
            code.checkcast(kind).putstatic(self, "constant" + i, kind);
          }
          code.return_();
        });
  }

  static ClassDesc describe(Class<?> type) {
    return type.describeConstable().orElseThrow();
  }

  private static MethodTypeDesc describe(Method method) {
    return MethodType.methodType(method.getReturnType(), method.getParameterTypes())
        .describeConstable()
        .orElseThrow();
  }

  /** The order of declared methods differs from one JVM to the next, so only one may fit. */
  static Method find(Class<?> owner, String name) {
    boolean isOurs = owner.getPackageName().equals(HiddenClass.class.getPackageName());
    List<Method> found =
        Stream.of(owner.getDeclaredMethods())
            .filter(it -> it.getName().equals(name) && !Modifier.isPrivate(it.getModifiers()))
            .filter(it -> isOurs || Modifier.isPublic(it.getModifiers()))
            .toList();
    if (found.size() != 1) {
      throw new NoSuchMethodError(owner.getName() + " has " + found.size() + " of " + name);
    }
    return found.getFirst();
  }
}
