package dev.semel.server.destinations;

import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import dev.semel.primary.port.ReplyRules;
import dev.semel.server.settings.SettingsTable;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The defaults that a destination's {@code provider} supplies. A preset for a payment service is a
 * TOML resource of this package.
 *
 * @param kind empty if the destination must give it
 * @param keyLifetime zero if the destination must give it
 */
record Preset(
    String kind,
    String keyHeader,
    Duration keyLifetime,
    String contentType,
    Map<String, String> headers,
    ReplyRules replies) {
  static final String NAMES = "\"stripe\", \"adyen\", \"paypal\" or \"http-status\"";

  static Preset of(SettingsTable destination) {
    if (!destination.has("provider")) {
      return generic(ReplyRules.NONE);
    }
    String name = destination.text("provider").strip().toLowerCase(Locale.ROOT);
    return switch (name) {
      case "http-status" -> generic(ReplyRules.HTTP_STATUS);
      case "stripe", "adyen", "paypal" -> preset(name);
      default ->
          throw destination.bad(
              "provider", "must be " + NAMES + "; for another service, give replies instead");
    };
  }

  private static Preset generic(ReplyRules replies) {
    return new Preset("", "idempotency-key", Duration.ZERO, "application/json", Map.of(), replies);
  }

  private static Preset preset(String name) {
    try (InputStream resource = Preset.class.getResourceAsStream(name + ".toml")) {
      SettingsTable preset = new SettingsTable(new TomlMapper().readTree(resource), Path.of(""));
      SettingsTable headers = preset.table("headers");
      return new Preset(
          "idempotency-key",
          preset.text("key-header"),
          preset.duration("key-lifetime", Duration.ZERO),
          preset.text("content-type", "application/json"),
          headers.names().stream().collect(Collectors.toMap(it -> it, headers::text)),
          ReplySettings.readPreset(preset));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
