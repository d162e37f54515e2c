package dev.semel.server.destinations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.format.destination.DestinationKind;
import dev.semel.primary.port.AllowedShapes;
import dev.semel.primary.port.Destination;
import dev.semel.server.settings.BadSetting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Nothing here makes a connection. */
class DestinationSettingsTest {
  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {"true | account='shop'", "false | http='1.1'"})
  void aReplacedTokenIsAnotherAccountUnlessTheAccountIsNamed(boolean same, String setting)
      throws IOException {
    String settings =
        "kind='idempotency-key'; url='http://localhost'; key-lifetime='1h'; provider='http-status'; headers.x-login='${file:token}'; "
            + setting;
    Files.writeString(folder.resolve("token"), "first");
    long before = configure(settings).declared().getFirst().account().getAsLong();
    Files.writeString(folder.resolve("token"), "second");

    assertThat(configure(settings).declared().getFirst().account().getAsLong() == before)
        .isEqualTo(same);
  }

  @Test
  void limitsReachTheEngine() throws IOException {
    Destinations destinations =
        configure(
            "kind='idempotency-key'; url='http://localhost'; key-lifetime='60m'; concurrency=3;"
                + " calls-per-second=25; backlog-quota=900; timeout='7s'; provider='http-status'; key-length=40");

    List<Destination> declared = destinations.declared();
    assertThat(declared)
        .containsExactly(
            Destination.of("service", DestinationKind.IDEMPOTENCY_KEY, Duration.ofHours(1))
                .withAllowed(new AllowedShapes(Set.of("POST"), Set.of()))
                .withAccount(declared.getFirst().account())
                .withConcurrency(3)
                .withCallsPerSecond(25)
                .withBacklogQuota(900)
                .withTimeout(Duration.ofSeconds(7))
                // Logs hold this text, so another form would make every effect in doubt unknown.
                .withAddresses(List.of("http://localhost (settings 285d4b61)")));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          true  | url='https://PAY.invalid:443/hunter2'; timeout='9s'; http='2'
          true  | URL; headers.Authorization='hunter2'; headers.x-api-key='hunter2'
          true  | URL; headers.x-login='${env:API_KEY}'; headers.user-agent='shop'
          false | url='https://other.invalid/hunter2'
          false | url='https://pay.invalid:8443/hunter2'
          false | url='https://pay.invalid/v2'
          false | URL; key-header='request-id'
          false | URL; method='PUT'
          false | URL; headers.stripe-account='hunter2'
          """)
  void anAddressChangesWithWhereAKeyIsValidAndShowsNoSecret(boolean same, String settings)
      throws IOException {
    assertThat(address(settings).equals(address("URL"))).isEqualTo(same);
    assertThat(address(settings)).doesNotContain("hunter2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          kind                  | url='http://localhost'
          url                   | kind='fenced'
          url                   | kind='fenced'; url='localhost:80'
          url                   | kind='fenced'; url='http://me:hunter2@localhost'
          url                   | kind='fenced'; url='http://localhost/?key=hunter2'
          urls                  | kind='fenced'; urls=['http://localhost', 'hunter2']
          key-lifetime          | kind='idempotency-key'; url='http://localhost'
          key-lifetime          | FENCED; key-lifetime='1h'
          provider              | kind='at-most-once'; url='http://localhost'
          provider              | kind='at-most-once'; url='http://localhost'; replies.refused=[402]
          provider              | provider='hunter2'; url='http://localhost'
          provider              | FENCED; provider='stripe'
          key-length            | provider='paypal'; url='http://localhost'; key-length=35
          replies               | FENCED; replies.done=[409]
          replies.retry         | ONCE; replies.refused=[409]; replies.retry=[409]
          replies.wait          | ONCE; replies.wait=[409]
          method                | ONCE; method='TRACE'
          http                  | ONCE; http='3'
          timeout               | ONCE; timeout='0s'
          timeout               | kind='idempotency-key'; url='http://localhost'; key-lifetime='5m'
          tls                   | ONCE; tls.authority='ca.pem'
          tls.key               | kind='fenced'; url='https://localhost'; tls.certificate='a.pem'
          headers.Host          | ONCE; headers.Host='elsewhere'
          headers.semel-view    | FENCED; headers.semel-view='99'
          headers.authorization | ONCE; headers.authorization='hunter2 ${env:ABSENT}'
          headers.authorization | ONCE; headers.authorization='${file:absent}'
          headers.authorization | ONCE; headers.authorization='${hunter2}'
          headers.authorization | ONCE; headers.authorization='${file:two-lines}'
          """)
  void aMistakeNamesTheSettingAndNoSecret(String setting, String settings) throws IOException {
    Files.writeString(folder.resolve("two-lines"), "hunter2\nx-other: header");

    assertThatThrownBy(() -> configure(settings))
        .isInstanceOf(BadSetting.class)
        .hasMessageStartingWith("destinations.service." + setting + " ")
        .hasMessageNotContaining("hunter2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          false | FENCED
          false | kind='fenced'; url='http://[::1]:80'
          true  | provider='adyen'; url='http://sms.invalid'
          true  | provider='adyen'; url='http://127.0.0.1.invalid'
          false | provider='adyen'; url='https://sms.invalid'
          true  | kind='fenced'; url='https://stock.invalid'
          false | kind='fenced'; url='https://stock.invalid'; headers.Authorization='Bearer x'
          """)
  void callsThatCouldBeReadOrForgedAreReported(boolean exposed, String settings)
      throws IOException {
    assertThat(configure(settings).exposures()).hasSize(exposed ? 1 : 0);
  }

  @Test
  void aPresetKeepsTheAddressOfTheSettingsThatItReplaces() throws IOException {
    Destination preset =
        configure("provider='Stripe'; url='http://localhost'").declared().getFirst();

    assertThat(preset.addresses()).containsExactly("http://localhost (settings 285d4b61)");
    assertThat(preset.keyLifetime()).hasHours(24);
    assertThat(address("URL; provider='paypal'"))
        .isEqualTo(address("URL; key-header='PayPal-Request-Id'"));
  }

  @Test
  void aLastSlashFollowsTheAddressThatEarlierReleasesLogged() throws IOException {
    assertThat(address("url='https://pay.invalid/hunter2/'")).isEqualTo(address("URL") + "/");
    assertThat(address("url='https://pay.invalid/'"))
        .isEqualTo(address("url='https://pay.invalid'"));
  }

  @Test
  void aUrlMayComeFromAReferenceThatOnlyANodeNeeds() throws IOException {
    String settings = "url='https://${file:host}/hunter2'";
    assertThatThrownBy(() -> address(settings))
        .hasMessageContainingAll(".url is not valid", "no such file");

    Files.writeString(folder.resolve("host"), "pay.invalid\n");
    assertThat(address(settings)).isEqualTo(address("URL"));
  }

  private String address(String settings) throws IOException {
    String keyed = "kind='idempotency-key'; key-lifetime='1h'; replies.done=[200]; ";
    String own = settings.replace("URL", "url='https://pay.invalid/hunter2'");
    return configure(keyed + own).declared().getFirst().addresses().getFirst();
  }

  private Destinations configure(String settings) throws IOException {
    return Rig.configure(
        folder,
        settings
            .replace("FENCED", "kind='fenced'; url='http://127.0.0.1'")
            .replace("ONCE", "kind='at-most-once'; url='http://127.0.0.1'; provider='http-status'")
            .replace(';', '\n'));
  }
}
