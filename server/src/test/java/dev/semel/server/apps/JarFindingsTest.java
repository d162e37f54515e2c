package dev.semel.server.apps;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_void;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.api.Effect;
import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JarFindingsTest {
  private static final ClassDesc EFFECT = ClassDesc.of(Effect.class.getName());
  private static final MethodTypeDesc WITH_TEXT = MethodTypeDesc.of(EFFECT, CD_String);
  private static final MethodTypeDesc KEYLESS =
      MethodTypeDesc.of(CD_void, CD_String, CD_String, CD_Object, CD_String, CD_String);

  @TempDir private Path folder;

  @Test
  void aJarThatChoosesAKeyIsRefusedWithItsClassAndTheCure() throws IOException {
    Path jar = jarOf("shop.Refunds", EFFECT, "withIdempotencyKey", WITH_TEXT);

    try (Applications applications = new Applications(_ -> {})) {
      assertThatThrownBy(() -> applications.load("shop.jar", jar))
          .hasMessageContaining("shop.Refunds uses Effect.withIdempotencyKey")
          .hasMessageContaining("once(name)");
    }
  }

  @Test
  void aConstructorIsFoundOnlyIfItTakesAKey() throws IOException {
    MethodTypeDesc keyed = KEYLESS.insertParameterTypes(5, CD_String);

    assertThat(JarFindings.of(jarOf("shop.Refunds", EFFECT, "<init>", keyed))).hasSize(1);
    assertThat(JarFindings.of(jarOf("shop.Refunds", EFFECT, "<init>", KEYLESS))).isEmpty();
  }

  @Test
  void anotherLibrarysMethodAndABundledApiAreNoFindings() throws IOException {
    ClassDesc other = ClassDesc.of("sdk.Request");

    assertThat(JarFindings.of(jarOf("shop.Refunds", other, "withIdempotencyKey", WITH_TEXT)))
        .isEmpty();
    assertThat(JarFindings.of(jarOf(Effect.class.getName(), EFFECT, "idempotencyKey", WITH_TEXT)))
        .isEmpty();
  }

  /** A jar with one class that names this method, and one file that is no class at all. */
  private Path jarOf(String name, ClassDesc owner, String method, MethodTypeDesc type)
      throws IOException {
    Path jar = folder.resolve("shop.jar");
    try (JarOutputStream out = new JarOutputStream(Files.newOutputStream(jar))) {
      out.putNextEntry(new JarEntry("Broken.class"));
      out.write(1);
      out.putNextEntry(new JarEntry(name.replace('.', '/') + ".class"));
      out.write(
          ClassFile.of()
              .build(
                  ClassDesc.of(name), it -> it.constantPool().methodRefEntry(owner, method, type)));
    }
    return jar;
  }
}
