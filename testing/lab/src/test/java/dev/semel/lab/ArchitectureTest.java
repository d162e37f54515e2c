package dev.semel.lab;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaConstructorCall;
import com.tngtech.archunit.core.domain.JavaField;
import com.tngtech.archunit.core.domain.JavaMethodCall;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.ArchRule;
import com.tngtech.archunit.lang.CompositeArchRule;
import java.io.File;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The rules of what may use what. They are here because this module sees all that ships. */
class ArchitectureTest {
  private static final JavaClasses SEMEL =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("dev.semel");

  private static final JavaClasses PRODUCT = SEMEL.that(resideOutsideOfPackage("dev.semel.lab.."));

  /** A class that hands out more parts than this is a context. */
  private static final int MOST_PARTS = 4;

  private static final Pattern IMPURE_TYPE =
      Pattern.compile(
          """
          io\\.netty\\..* | org\\.rocksdb\\..* | java\\.net\\.(?!URI$).* | java\\.nio\\.(file|channels)\\..*
          | java\\.io\\.(File|RandomAccessFile).* | java\\.lang\\.Thread(\\$.*)? | java\\.time\\.Clock
          | java\\.security\\.SecureRandom | java\\.util\\.Timer
          | java\\.util\\.concurrent\\.(ThreadLocalRandom|.*Executors|.*PoolExecutor|ForkJoinPool)
          """,
          Pattern.COMMENTS);

  private static final Pattern IMPURE_METHOD =
      Pattern.compile(
          """
          java\\.lang\\.System\\.(nanoTime|currentTimeMillis) | java\\.time\\.\\w+\\.now
          | java\\.lang\\.Math\\.random | java\\.util\\.UUID\\.randomUUID
          """,
          Pattern.COMMENTS);

  @ParameterizedTest
  @CsvSource({
    "api, ''",
    "base, ''",
    "receiver, ''",
    "larkfield, api",
    "http, base",
    "rows, base",
    "vsr, base",
    "client, base http",
    "storage, base rows vsr",
    "format, base rows vsr",
    "calls, base format",
    "app, api base format",
    "primary, base rows vsr format app",
    "outbox, base rows vsr format calls primary",
    "engine, api base rows vsr format app primary outbox",
    "backup, base rows vsr storage",
    "host, backup base rows vsr format primary engine storage",
    "server, api backup base rows http client receiver vsr format app primary engine storage host",
    "cli, api backup base http client vsr format app primary engine storage host server",
  })
  void aModuleUsesOnlyThoseBelowIt(String module, String below) {
    String[] allowed =
        Stream.of((module + " " + below).strip().split(" "))
            .map(name -> "dev.semel." + name + "..")
            .toArray(String[]::new);
    classes()
        .that()
        .resideInAPackage("dev.semel." + module + "..")
        .should()
        .onlyDependOnClassesThat(
            resideInAnyPackage(allowed).or(resideOutsideOfPackage("dev.semel..")))
        .check(SEMEL);
  }

  @Test
  void whatTheSimulatorRunsOwnsNoThreadSocketFileClockOrChance() {
    pure(
            "dev.semel.vsr..",
            "dev.semel.format..",
            "dev.semel.calls..",
            "dev.semel.app..",
            "dev.semel.primary..",
            "dev.semel.outbox..",
            "dev.semel.engine..",
            "dev.semel.host..",
            "dev.semel.storage.wal..",
            "dev.semel.backup.folders..",
            "dev.semel.backup.layout..",
            "dev.semel.backup.read..",
            "dev.semel.base..",
            "dev.semel.rows..")
        .check(SEMEL);
  }

  @Test
  void thatRuleSeesEachKindOfImpurity() {
    JavaClasses impure = new ClassFileImporter().importClasses(Impure.class);
    assertThat(pure("dev.semel.lab").evaluate(impure).getFailureReport().toString())
        .contains("Thread", "File", "nanoTime", "Instant.now", "Random.<init>()");
  }

  @Test
  void theAuditSharesNoLogicWithWhatItChecks() {
    noClasses()
        .that()
        .resideInAPackage("dev.semel.lab.audit..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            "dev.semel.receiver..",
            "dev.semel.larkfield..",
            "dev.semel.format..",
            "dev.semel.app..",
            "dev.semel.primary..",
            "dev.semel.outbox..",
            "dev.semel.engine..",
            "dev.semel.server..")
        .check(SEMEL);
  }

  @Test
  void packagesFormNoCycle() {
    slices().matching("dev.semel.(**)").should().beFreeOfCycles().check(SEMEL);
  }

  @Test
  void classesFormNoCycle() {
    assertThat(new ClassGraph(PRODUCT).cycles()).isEmpty();
  }

  /**
   * A lower layer should return what is to be done. If it calls the layer above through a port
   * instead, that layer runs in the middle of the lower one's step.
   */
  @Test
  void noLayerCallsUpward() {
    Set<String> calls =
        SEMEL.stream()
            .flatMap(type -> type.getMethodCallsFromSelf().stream())
            .filter(ArchitectureTest::isUpward)
            .map(call -> call.getTargetOwner().getSimpleName() + "." + call.getName())
            .collect(toSet());
    assertThat(calls).isEmpty();
  }

  /**
   * A class that keeps a bag of parts can reach all of them, and nothing shows which it uses. A bag
   * may go to constructors, but at most one class may keep it.
   */
  @Test
  void noClassesShareAContext() {
    assertThat(sharedContexts(PRODUCT)).isEmpty();
  }

  @Test
  void thatRuleSeesAContext() {
    JavaClasses sharing =
        new ClassFileImporter().importClasses(Context.class, User.class, OtherUser.class);
    assertThat(sharedContexts(sharing)).containsOnlyKeys("Context");
  }

  /** Published types keep their names, each in a library that users take on its own. */
  @Test
  void noTwoInternalClassesShareAName() {
    List<String> published = List.of("api", "testkit", "client", "receiver");
    Map<String, List<String>> modulesByName =
        SEMEL.stream()
            .filter(type -> type.isTopLevelClass() && !type.getSimpleName().equals("package-info"))
            // The engine and the receiver library each have a class for the same ID.
            .filter(type -> !type.getSimpleName().equals("EffectId"))
            .collect(
                groupingBy(
                    JavaClass::getSimpleName, mapping(ArchitectureTest::moduleOf, toList())));
    assertThat(modulesByName)
        .allSatisfy(
            (name, modules) ->
                assertThat(modules.size() == 1 || published.containsAll(modules))
                    .as("%s is in %s", name, modules)
                    .isTrue());
  }

  /** Whether a module of the core tells a layer above it of an event, through one of its ports. */
  private static boolean isUpward(JavaMethodCall call) {
    JavaClass port = call.getTargetOwner();
    return port.isInterface()
        && port.getPackageName().matches("dev\\.semel\\.(vsr|primary)\\.port")
        && moduleOf(port)
            .equals(moduleOf(call.getOriginOwner()).replaceAll("engine|outbox", "primary"))
        && call.getName().matches("on[A-Z].*|requestFlush");
  }

  /** Each context that several classes keep in a field, and those classes. */
  private static Map<String, Set<String>> sharedContexts(JavaClasses classes) {
    Map<String, Set<String>> keepers =
        classes.stream()
            .flatMap(type -> type.getFields().stream())
            .filter(field -> !field.getOwner().isInnerClass())
            .filter(
                field ->
                    field.getRawType().getAllFields().stream()
                            .filter(ArchitectureTest::isTakenPart)
                            .count()
                        > MOST_PARTS)
            .collect(
                groupingBy(
                    field -> field.getRawType().getSimpleName(),
                    mapping(field -> field.getOwner().getSimpleName(), toSet())));
    keepers.values().removeIf(names -> names.size() == 1);
    return keepers;
  }

  /** Whether other classes take from this field something that acts, and not a mere value. */
  private static boolean isTakenPart(JavaField field) {
    JavaClass type = field.getRawType();
    boolean taken =
        field.getOwner().getAccessesToSelf().stream()
            .anyMatch(
                it ->
                    it.getName().equals(field.getName())
                        && !it.getOriginOwner().equals(field.getOwner()));
    boolean acts =
        type.getPackageName().matches("dev\\.semel\\..*|java\\.util\\.(function|concurrent)")
            && !type.isRecord()
            && !type.isEnum()
            && !type.isArray();
    return taken && acts && !field.getModifiers().contains(JavaModifier.STATIC);
  }

  private static String moduleOf(JavaClass type) {
    return type.getPackageName().split("\\.", -1)[2];
  }

  private static ArchRule pure(String... packages) {
    return CompositeArchRule.of(
            noClasses()
                .that()
                .resideInAnyPackage(packages)
                .should()
                .dependOnClassesThat(
                    describe("are impure", type -> IMPURE_TYPE.matcher(type.getName()).matches())))
        .and(
            noClasses()
                .that()
                .resideInAnyPackage(packages)
                .should()
                .accessTargetWhere(
                    describe("reads a clock or chance", ArchitectureTest::isImpure)));
  }

  private static boolean isImpure(JavaAccess<?> access) {
    String owner = access.getTargetOwner().getName();
    boolean unseeded =
        access instanceof JavaConstructorCall call
            && owner.matches("java\\.util\\.(Splittable)?Random")
            && call.getTarget().getRawParameterTypes().isEmpty();
    return unseeded || IMPURE_METHOD.matcher(owner + "." + access.getName()).matches();
  }

  record Context(
      Executor readers,
      Executor writers,
      Executor copiers,
      LongSupplier nanoTime,
      LongSupplier wallMillis) {}

  record User(Context it) {
    Object[] everything() {
      return new Object[] {
        it.readers(), it.writers(), it.copiers(), it.nanoTime(), it.wallMillis()
      };
    }
  }

  record OtherUser(Context it) {}

  static final class Impure {
    Object[] everything() {
      return new Object[] {
        Thread.currentThread(), new File("a"), System.nanoTime(), Instant.now(), new Random()
      };
    }
  }
}
