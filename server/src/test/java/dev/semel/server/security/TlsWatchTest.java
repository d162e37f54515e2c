package dev.semel.server.security;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.http.LiveTls;
import dev.semel.http.Tls;
import dev.semel.http.TlsContents;
import dev.semel.server.security.TlsWatch.Rule;
import io.netty.handler.ssl.SslContext;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.CertificateBuilder.Algorithm;
import io.netty.pkitesting.X509Bundle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class TlsWatchTest {
  private static final Instant NOW = Instant.parse("2030-01-01T00:00:00Z");

  @TempDir private Path folder;
  private final TlsWatch watch = new TlsWatch();
  private X509Bundle authority;
  private X509Bundle first;
  private Tls files;
  private LiveTls tls;
  private Supplier<SslContext> context;

  @BeforeEach
  void writeFiles() throws Exception {
    authority = newAuthority();
    first = issued(0, 90);
    files = new Tls(folder.resolve("ca.pem"), folder.resolve("own.pem"), folder.resolve("own.key"));
    Files.writeString(files.authority(), authority.getCertificatePEM());
    write(first);
  }

  @ParameterizedTest
  @EnumSource(names = {"ecp256", "rsa2048", "ed25519"})
  void aRenewedPairIsTakenOnceItStandsStill(Algorithm algorithm) throws Exception {
    start(Rule.ANY);
    SslContext before = context.get();
    X509Bundle next = lasting(0, 200).algorithm(algorithm).buildIssuedBy(authority);
    write(next);

    watch.look(NOW);
    assertThat(context.get()).isSameAs(before);
    assertThat(settle()).isEmpty();
    assertThat(context.get()).isNotSameAs(before);
    assertUses(next);
    assertThat(watch.report().ends()).containsEntry(files.certificate(), day(200));
  }

  @Test
  void aSwappedLinkToAFolderIsFollowed() throws Exception {
    X509Bundle next = issued(0, 200);
    for (X509Bundle each : List.of(first, next)) {
      Path version = Files.createDirectory(folder.resolve(each.equals(first) ? "..1" : "..2"));
      Files.writeString(version.resolve("own.pem"), each.getCertificatePEM());
      Files.writeString(version.resolve("own.key"), each.getPrivateKeyPEM());
    }
    Path data = Files.createSymbolicLink(folder.resolve("..data"), Path.of("..1"));
    for (Path file : List.of(files.certificate(), files.key())) {
      Files.delete(file);
      Files.createSymbolicLink(file, Path.of("..data").resolve(file.getFileName()));
    }
    start(Rule.ANY);
    Files.move(
        Files.createSymbolicLink(folder.resolve("..next"), Path.of("..2")), data, ATOMIC_MOVE);

    assertThat(settle()).isEmpty();
    assertUses(next);
  }

  @ParameterizedTest
  @EnumSource(names = {"ecp256", "rsa2048"})
  void aCertificateWaitsForItsKey(Algorithm algorithm) throws Exception {
    first = lasting(0, 90).algorithm(algorithm).buildIssuedBy(authority);
    write(first);
    start(Rule.ANY);
    X509Bundle next = lasting(0, 200).algorithm(algorithm).buildIssuedBy(authority);
    Files.writeString(files.certificate(), next.getCertificatePEM());
    assertKeepsTheFirst("own.key is not the key of");

    write(next);
    assertThat(settle()).isEmpty();
    assertUses(next);
  }

  @Test
  void aHalfWrittenEmptyOrMissingFileIsNotTaken() throws Exception {
    start(Rule.ANY);
    X509Bundle next = issued(0, 200);
    write(next);
    Files.writeString(
        files.certificate(),
        next.getCertificatePEM() + authority.getCertificatePEM().substring(0, 90));
    assertKeepsTheFirst("own.pem ends within a certificate");
    Files.writeString(files.certificate(), "");
    assertKeepsTheFirst("own.pem holds no valid certificates");
    write(next);
    Files.writeString(files.key(), next.getPrivateKeyPEM().substring(0, 60));
    assertKeepsTheFirst("own.key holds no valid PKCS #8 key");
    Files.delete(files.key());
    assertKeepsTheFirst("own.key is missing");
  }

  @ParameterizedTest
  @CsvSource({"-20, -10", "1, 90"})
  void aCertificateOfAnotherTimeIsNotTaken(int from, int until) throws Exception {
    start(Rule.ANY);
    write(issued(from, until));

    assertKeepsTheFirst("own.pem is valid only from");
  }

  @Test
  void aNodeTakesNoCertificateBeforeItsAuthority() throws Exception {
    start(Rule.SIGNED_BY_ITS_AUTHORITY);
    authority = newAuthority();
    X509Bundle next = issued(0, 200);
    write(next);
    assertKeepsTheFirst("no authority in");

    Files.writeString(files.authority(), authority.getCertificatePEM());
    assertThat(settle()).isEmpty();
    assertUses(next);
  }

  @ParameterizedTest
  @CsvSource({"90, 61, 0", "90, 68, 1", "90, 91, 1", "800, 769, 0", "800, 771, 1"})
  void warnsInTheLastQuarterOrThirtyDays(int lifetime, int age, int warnings) throws Exception {
    write(issued(0, lifetime));
    start(Rule.ANY);
    watch.look(day(age));

    assertThat(watch.report().warnings())
        .hasSize(warnings)
        .allMatch(it -> it.contains("own.pem") && it.contains(day(lifetime).toString()));
  }

  @Test
  void warnsOfAPairThatNeverMatched() throws Exception {
    Files.writeString(files.key(), issued(0, 90).getPrivateKeyPEM());
    start(Rule.ANY);

    assertThat(settle()).singleElement().asString().contains("own.key is not the key of");
  }

  private void start(Rule rule) {
    tls = new LiveTls(files);
    context = tls.context("test", TlsContents::serverContext);
    watch.add(tls, rule);
    watch.look(NOW);
  }

  private List<String> settle() {
    watch.look(NOW);
    watch.look(NOW);
    return watch.report().warnings();
  }

  private void assertKeepsTheFirst(String reason) {
    assertThat(settle()).singleElement().asString().contains("keeps using", reason);
    assertUses(first);
  }

  private void assertUses(X509Bundle own) {
    assertThat(tls.contents().chain()).containsExactly(own.getCertificate());
  }

  private void write(X509Bundle own) throws Exception {
    Files.writeString(files.certificate(), own.getCertificatePEM());
    Files.writeString(files.key(), own.getPrivateKeyPEM());
  }

  private X509Bundle issued(int fromDay, int untilDay) throws Exception {
    return lasting(fromDay, untilDay).buildIssuedBy(authority);
  }

  private static X509Bundle newAuthority() throws Exception {
    return lasting(-30, 3650).subject("CN=ca").setIsCertificateAuthority(true).buildSelfSigned();
  }

  private static CertificateBuilder lasting(int fromDay, int untilDay) {
    return new CertificateBuilder()
        .subject("CN=own")
        .notBefore(day(fromDay))
        .notAfter(day(untilDay));
  }

  private static Instant day(int number) {
    return NOW.plus(Duration.ofDays(number));
  }
}
