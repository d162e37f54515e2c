package dev.semel.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EffectTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "/",
        "/charges/ch_1/refund",
        "/files/a..b.json",
        "/.well-known/x",
        "/names/Zo%C3%AB",
        "/projects/a%2Fb",
        "/search?up=/../&rate=5%25"
      })
  void aPathInsideTheDestinationIsKept(String path) {
    assertThat(Effect.call("service", path, "").path()).isEqualTo(path);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "charges",
        "@other.invalid/",
        "http://other.invalid/",
        "//other.invalid/",
        "/..",
        "/a/../../admin",
        "/%2e%2E/admin",
        "/.%2e/admin",
        "/..;/admin",
        "/a%2f..%2f..%2fadmin",
        "/%252e%252e/admin",
        "/a\\..\\admin",
        "/a%5c..%5cadmin",
        "/a%00",
        "/a b",
        "/a\r\nx: y",
        "/a#b",
        "/é",
        "/%4",
        "/%zz"
      })
  void aPathThatCouldLeaveItIsRefused(String path) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Effect.call("service", path, ""))
        .withMessageStartingWith("an effect's path must");
  }
}
