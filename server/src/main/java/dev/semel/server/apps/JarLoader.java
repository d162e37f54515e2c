package dev.semel.server.apps;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.classfile.Annotation;
import java.lang.classfile.AnnotationElement;
import java.lang.classfile.AnnotationValue;
import java.lang.classfile.ClassFile;
import java.lang.classfile.attribute.RuntimeVisibleAnnotationsAttribute;
import java.lang.constant.ClassDesc;
import java.lang.reflect.AccessFlag;
import java.net.MalformedURLException;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URL;
import java.net.URLConnection;
import java.net.URLStreamHandler;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Enumeration;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import java.util.zip.ZipFile;
import org.jspecify.annotations.Nullable;

/**
 * Loads one application jar, adding {@link StopPoints} to its classes. The file stays open until
 * the loader is collected. Its classes see the JDK and the few packages that they share with the
 * node, so their libraries never clash with the node's.
 */
final class JarLoader extends ClassLoader {
  private static final List<String> SHARED =
      List.of(
          "dev.semel.api.",
          "com.fasterxml.jackson.annotation.",
          "org.jspecify.",
          "org.slf4j.",
          StopPoints.class.getName(),
          StoppableRegex.class.getName(),
          StoppableSockets.class.getName());

  private static final String DATABIND_ANNOTATION =
      "(com\\.fasterxml|tools)\\.jackson\\.databind\\.annotation\\.Json[A-Za-z]+";

  static {
    registerAsParallelCapable();
  }

  private final JarFile jar;
  private final StopPointInserter inserter = new StopPointInserter(this);

  JarLoader(String name, Path path) throws IOException {
    super(name, ClassLoader.getPlatformClassLoader());
    jar = new JarFile(path.toFile(), true, ZipFile.OPEN_READ, Runtime.version());
    // Classes load only when they are first used, which is too late to refuse a damaged jar.
    for (JarEntry entry : jar.versionedStream().toList()) {
      try (var in = new CheckedInputStream(jar.getInputStream(entry), new CRC32())) {
        in.transferTo(OutputStream.nullOutputStream());
        if (in.getChecksum().getValue() != entry.getCrc()) {
          throw new IOException(entry.getName() + " is damaged");
        }
      }
    }
  }

  byte @Nullable [] read(String name) {
    JarEntry entry = jar.getJarEntry(name);
    try (InputStream in = entry == null ? null : jar.getInputStream(entry)) {
      return in == null ? null : in.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    if (isShared(name)) {
      return JarLoader.class.getClassLoader().loadClass(name);
    }
    byte[] original = read(name.replace('.', '/') + ".class");
    if (original == null && name.matches(DATABIND_ANNOTATION)) {
      original = emptyAnnotation(name);
    } else if (original == null) {
      throw new ClassNotFoundException(name);
    }
    byte[] stoppable = inserter.rewrite(original);
    return defineClass(name, stoppable, 0, stoppable.length);
  }

  @Override
  protected @Nullable URL findResource(String name) {
    byte[] content = read(name);
    try {
      return content == null
          ? null
          : URL.of(new URI("application", "/" + name, null), new InMemory(content));
    } catch (URISyntaxException | MalformedURLException e) {
      throw new IllegalArgumentException("no URL can name the resource " + name, e);
    }
  }

  @Override
  protected Enumeration<URL> findResources(String name) {
    return Collections.enumeration(Stream.ofNullable(findResource(name)).toList());
  }

  /**
   * Stands in for an annotation that the jar uses and does not hold. Java would silently leave that
   * out, so the JSON binding could not refuse it.
   */
  private static byte[] emptyAnnotation(String name) {
    Annotation kept =
        Annotation.of(
            ClassDesc.of(Retention.class.getName()),
            AnnotationElement.of(
                "value",
                AnnotationValue.ofEnum(ClassDesc.of(RetentionPolicy.class.getName()), "RUNTIME")));
    return ClassFile.of()
        .build(
            ClassDesc.of(name),
            type ->
                type.withFlags(
                        AccessFlag.PUBLIC,
                        AccessFlag.INTERFACE,
                        AccessFlag.ABSTRACT,
                        AccessFlag.ANNOTATION)
                    .withInterfaceSymbols(ClassDesc.of("java.lang.annotation.Annotation"))
                    .with(RuntimeVisibleAnnotationsAttribute.of(kept)));
  }

  private static boolean isShared(String className) {
    return SHARED.stream().anyMatch(className::startsWith);
  }

  private static final class InMemory extends URLStreamHandler {
    private final byte[] content;

    InMemory(byte[] content) {
      this.content = content;
    }

    @Override
    protected URLConnection openConnection(URL url) {
      return new URLConnection(url) {
        @Override
        public void connect() {}

        @Override
        public InputStream getInputStream() {
          return new ByteArrayInputStream(content);
        }
      };
    }
  }
}
