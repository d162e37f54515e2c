package dev.semel.app.codec;

import static dev.semel.app.codec.HiddenClass.call;
import static java.lang.constant.ConstantDescs.CD_Exception;

import dev.semel.app.codec.RecordFields.Part;
import dev.semel.app.codec.RecordFields.Role;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Unrolls the loops over a record's fields into bytecode. Names, getters and codecs are constants
 * there, so the JVM inlines them, and a whole number is never boxed.
 */
final class RecordCompiler {
  /** The code that is generated for one record. */
  abstract static class Compiled {
    abstract void writeFields(Object record, JsonOutput out);

    abstract Object readFields(JsonInput in, boolean hasAny);
  }

  /** A field, and the local variable that holds its value. */
  private record Local(Part field, TypeKind kind, int slot) {
    static Local of(Part field, CodeBuilder code) {
      TypeKind kind = TypeKind.from(field.carrier());
      return new Local(field, kind, code.allocateLocal(kind));
    }

    boolean isObject() {
      return kind == TypeKind.REFERENCE;
    }

    CodeBuilder load(CodeBuilder code) {
      return code.loadLocal(kind, slot);
    }
  }

  // The slots of the generated methods' parameters.
  private static final int RECORD = 1;
  private static final int OUT = 2;
  private static final int IN = 1;
  private static final int HAS_ANY = 2;

  private final HiddenClass generated = new HiddenClass(Compiled.class);
  private final Class<?> type;
  private final RecordFields fields;
  private final Function<Part, ValueCodec> writerOf;
  private final Function<Part, RecordFields> fieldsOfUnwrapped;

  RecordCompiler(
      Class<?> type,
      RecordFields fields,
      Function<Part, ValueCodec> writerOf,
      Function<Part, RecordFields> fieldsOfUnwrapped) {
    this.type = type;
    this.fields = fields;
    this.writerOf = writerOf;
    this.fieldsOfUnwrapped = fieldsOfUnwrapped;
  }

  Compiled compile() {
    generated.implement("writeFields", this::writeFields);
    generated.implement("readFields", this::readFields);
    return (Compiled) generated.newInstance();
  }

  static NotStorable refusedByConstructor(Exception refusal, String className) {
    return new NotStorable(
            "has fields that its constructor refuses (" + refusal + ")",
            "Change no value after it is constructed")
        .at(className);
  }

  private void writeFields(CodeBuilder code) {
    List<Local> locals = fields.all().stream().map(it -> Local.of(it, code)).toList();
    List<Local> components = locals.subList(0, fields.components());
    for (Local local : components) {
      // Jackson writes a reply from the accessors, which may differ from the fields.
      call(code.aload(OUT), JsonOutput.class, "isRecord")
          .ifThenElse(
              then -> generated.invoke(then, local.field.getter(), it -> it.aload(RECORD)),
              other -> generated.invoke(other, local.field.accessor(), it -> it.aload(RECORD)))
          .storeLocal(local.kind, local.slot);
    }
    // A stored record's carried fields come last, since earlier releases take the first of a
    // field's two names.
    List<Local> carried = locals.stream().filter(it -> it.field.role() == Role.REST).toList();
    for (Local local : components) {
      if (carried.contains(local)) {
        call(code.aload(OUT), JsonOutput.class, "isStored")
            .ifThen(Opcode.IFEQ, then -> writeNamingPlace(local, then));
      } else {
        writeNamingPlace(local, code);
      }
    }
    for (Local local : carried) {
      call(code.aload(OUT), JsonOutput.class, "isStored")
          .ifThen(then -> writeNamingPlace(local, then));
    }
    for (Local getter : locals.subList(fields.components(), locals.size())) {
      call(code.aload(OUT), JsonOutput.class, "isStored")
          .ifThen(
              Opcode.IFEQ,
              then -> {
                generated.invoke(then, getter.field.getter(), it -> it.aload(RECORD));
                writeNamingPlace(getter, then.storeLocal(getter.kind, getter.slot));
              });
    }
    call(code.aload(OUT), JsonOutput.class, "isRecord")
        .ifThen(then -> checkConstructor(components, then))
        .return_();
  }

  private void writeNamingPlace(Local local, CodeBuilder code) {
    code.trying(
        body -> write(local, body),
        catches ->
            catches.catching(
                HiddenClass.describe(NotStorable.class),
                it -> call(it.ldc(local.field.place()), NotStorable.class, "at").athrow()));
  }

  private void write(Local local, CodeBuilder code) {
    Label end = code.newLabel();
    if (local.isObject()) {
      Label present = code.newLabel();
      generated.constant(local.load(code).ifnonnull(present), Part.class, local.field).aload(OUT);
      call(code, Part.class, "writeNull").goto_(end).labelBinding(present);
    }
    if (local.field.isNamed()) {
      call(loadName(local, code.aload(OUT)), JsonOutput.class, "token");
    }
    if (local.isObject()) {
      local.load(generated.constant(code, ValueCodec.class, writerOf.apply(local.field)));
      call(code.aload(OUT), ValueCodec.class, "write");
    } else {
      local.load(code.aload(OUT)).conversion(local.kind, TypeKind.LONG);
      call(code, JsonOutput.class, "number");
    }
    code.labelBinding(end);
  }

  /**
   * Each read runs the constructor on what was stored. One that multiplies an amount, or that
   * refuses a list which has changed since, would spoil the record, and only a call can show that.
   */
  private void checkConstructor(List<Local> components, CodeBuilder code) {
    int copy = code.allocateLocal(TypeKind.REFERENCE);
    code.trying(
        body ->
            generated
                .invoke(body, fields.constructor(), it -> components.forEach(each -> each.load(it)))
                .astore(copy),
        catches ->
            catches.catching(
                CD_Exception,
                it ->
                    call(it.ldc(type.getName()), RecordCompiler.class, "refusedByConstructor")
                        .athrow()));
    for (Local local : components) {
      Label same = code.newLabel();
      Local again = Local.of(local.field, code);
      generated.invoke(code, local.field.getter(), it -> it.aload(copy));
      again.load(local.load(code.storeLocal(again.kind, again.slot)));
      switch (local.kind) {
        case INT -> code.if_icmpeq(same);
        case LONG -> code.lcmp().ifeq(same);
        default -> code.if_acmpeq(same);
      }
      if (local.isObject()) {
        again.load(local.load(generated.constant(code, Part.class, local.field)));
        call(code, Part.class, "storesAlike").ifne(same);
      }
      generated.constant(code, Part.class, local.field);
      call(code, Part.class, "changedByConstructor").athrow().labelBinding(same).nop();
    }
  }

  /** Each pass tries the names in the order of the components, so one nearly always takes all. */
  private void readFields(CodeBuilder code) {
    List<Local> locals = leavesOf(fields).map(it -> Local.of(it, code)).toList();
    if (locals.size() > Long.SIZE) {
      giveUp(code);
      return;
    }
    for (Local local : locals) {
      switch (local.kind) {
        case INT -> code.iconst_0();
        case LONG -> code.lconst_0();
        default -> code.aconst_null();
      }
      code.storeLocal(local.kind, local.slot);
    }
    if (fields.isWhole()) {
      read(locals.getFirst(), code);
      construct(fields, locals.iterator(), code).areturn();
      return;
    }
    Label end = code.newLabel();
    Label unusual = code.newLabel();
    int seen = code.allocateLocal(TypeKind.LONG);
    int seenBefore = code.allocateLocal(TypeKind.LONG);
    code.lconst_0().lstore(seen).iload(HAS_ANY).ifeq(end);
    Label pass = code.newBoundLabel();
    code.lload(seen).lstore(seenBefore);
    long primitives = 0;
    for (int i = 0; i < locals.size(); i++) {
      Local local = locals.get(i);
      Label other = code.newLabel();
      call(loadName(local, code.aload(IN)), JsonInput.class, "takes").ifeq(other);
      code.lload(seen).ldc(1L << i).land().lconst_0().lcmp().ifne(unusual);
      code.lload(seen).ldc(1L << i).lor().lstore(seen);
      if (local.field.isPrimitive()) {
        primitives |= 1L << i;
        read(local, code);
      } else {
        call(code.aload(IN), JsonInput.class, "takesNull")
            .ifThen(Opcode.IFEQ, then -> read(local, then));
      }
      call(code.aload(IN).bipush('}'), JsonInput.class, "next").ifeq(end);
      code.labelBinding(other);
    }
    code.lload(seen).lload(seenBefore).lcmp().ifne(pass);
    giveUp(code.labelBinding(unusual));
    code.labelBinding(end).lload(seen).ldc(primitives).land().ldc(primitives).lcmp().ifne(unusual);
    for (Local local : locals) {
      if (local.isObject() && !local.field.isOptional()) {
        call(local.load(code.aload(IN)), JsonInput.class, "requireInInput");
      }
    }
    construct(fields, locals.iterator(), code).areturn();
  }

  private void read(Local local, CodeBuilder code) {
    if (local.isObject()) {
      generated.constant(code, ValueCodec.class, local.field.codec());
      call(code.aload(IN), ValueCodec.class, "read");
    } else {
      String reader = local.kind == TypeKind.INT ? "integer" : "whole";
      call(code.aload(IN), JsonInput.class, reader);
    }
    code.storeLocal(local.kind, local.slot);
  }

  /** The components that have names in the JSON: its own, and those of its unwrapped parts. */
  private Stream<Part> leavesOf(RecordFields record) {
    return record.all().stream()
        .limit(record.components())
        .flatMap(
            it ->
                it.role() == Role.UNWRAPPED
                    ? leavesOf(fieldsOfUnwrapped.apply(it))
                    : Stream.of(it));
  }

  private CodeBuilder construct(RecordFields record, Iterator<Local> leaves, CodeBuilder code) {
    return generated.invoke(
        code,
        record.constructor(),
        it -> {
          for (Part field : record.all().subList(0, record.components())) {
            if (field.role() == Role.UNWRAPPED) {
              construct(fieldsOfUnwrapped.apply(field), leaves, it);
            } else {
              leaves.next().load(it);
            }
          }
        });
  }

  private CodeBuilder loadName(Local local, CodeBuilder code) {
    return generated.constant(code, Token.class, local.field.token());
  }

  private static void giveUp(CodeBuilder code) {
    call(code, JsonInput.class, "unusual").athrow();
  }
}
