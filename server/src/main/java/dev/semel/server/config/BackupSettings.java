package dev.semel.server.config;

import dev.semel.backup.layout.Archive;
import dev.semel.backup.store.ArchiveKey;
import dev.semel.backup.store.BucketStore;
import dev.semel.backup.store.FolderStore;
import dev.semel.backup.store.ObjectStore;
import dev.semel.backup.store.Vault;
import dev.semel.server.destinations.Secrets;
import dev.semel.server.settings.BadSetting;
import dev.semel.server.settings.SettingsTable;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The table {@code [backup]}. Its secrets are read only when the archive is opened, so a machine
 * that only sends operators' commands needs none of them.
 */
public final class BackupSettings {
  private static final Pattern BUCKET = Pattern.compile("s3://([A-Za-z0-9._-]+)(?:/(.+))?");

  private record BucketAccess(
      @Nullable URI endpoint,
      String region,
      String accessKey,
      String secretKey,
      @Nullable Path authority) {}

  private final Secrets secrets;
  private final String url;
  private final String key;
  private final Duration retention;
  private final boolean effectsWait;
  private final boolean stableNames;
  private final @Nullable BucketAccess bucket;

  BackupSettings(SettingsTable table, Path folder) {
    secrets = new Secrets(folder, System.getenv());
    url = table.parsed("url", text -> normalize(secrets.expand(text).strip(), folder));
    key = table.text("key", "");
    if (key.isEmpty()) {
      throw table.bad(
          "key",
          "is missing; make one with `semel backup key backup.key`, keep a copy away from the nodes, and set key = \"${file:backup.key}\"");
    }
    retention = table.duration("retention", Duration.ofDays(7));
    effectsWait = table.flag("effects-wait", true);
    stableNames = table.flag("stable-names", false);
    bucket =
        url.startsWith("s3:")
            ? new BucketAccess(
                table.has("endpoint") ? table.parsed("endpoint", BackupSettings::endpoint) : null,
                table.text("region"),
                table.text("access-key"),
                table.text("secret-key"),
                table.has("tls") ? table.table("tls").path("authority") : null)
            : null;
  }

  /** An absolute path, or {@code s3://bucket/prefix}, with no slash at its end. */
  public String url() {
    return url;
  }

  /** How far back a restore can go. */
  public Duration retention() {
    return retention;
  }

  /**
   * Turning it off saves each call an upload, 20 to 35 ms with a folder, and lets effects go on in
   * an outage. A restore then holds whatever may have happened, so it is on by default. Turn it off
   * only if late effects cost more than that. See journal/decisions/restore/archive.md.
   */
  public boolean effectsWait() {
    return effectsWait;
  }

  /** See {@link dev.semel.primary.port.Limits#stableNames}. */
  public boolean stableNames() {
    return stableNames;
  }

  /** Reads the secrets, but does not yet touch the store. */
  public Archive open() {
    return open(UnaryOperator.identity());
  }

  public Archive open(UnaryOperator<ObjectStore> wrap) {
    String text = secret("key", key);
    ArchiveKey archiveKey;
    try {
      archiveKey = new ArchiveKey(text);
    } catch (IllegalArgumentException e) {
      throw new BadSetting("backup.key is not valid: " + e.getMessage());
    }
    return new Archive(new Vault(wrap.apply(store()), archiveKey));
  }

  private ObjectStore store() {
    Matcher place = BUCKET.matcher(url);
    if (bucket == null || !place.matches()) {
      return new FolderStore(Path.of(url));
    }
    BucketAccess given = bucket;
    Supplier<String> accessKey = () -> secret("access-key", given.accessKey());
    Supplier<String> secretKey = () -> secret("secret-key", given.secretKey());
    // A missing secret is refused now, and not at the first request.
    secret("access-key", given.accessKey());
    secret("secret-key", given.secretKey());
    return new BucketStore(
        new BucketStore.Access(
            given.endpoint(), given.region(), accessKey, secretKey, given.authority()),
        place.group(1),
        place.group(2) == null ? "" : place.group(2) + "/");
  }

  private String secret(String name, String template) {
    try {
      return secrets.expand(template).strip();
    } catch (IllegalArgumentException e) {
      throw new BadSetting("backup." + name + " is not valid: " + e.getMessage());
    }
  }

  private static String normalize(String url, Path folder) {
    String bare = url.replaceFirst("(?i)^s3:", "s3:").replaceFirst("/+$", "");
    if (BUCKET.matcher(bare).matches()) {
      return bare;
    } else if (url.startsWith("file:")) {
      return Path.of(URI.create(url.replace(" ", "%20"))).normalize().toString();
    } else if (bare.isEmpty() || url.matches("~.*|[A-Za-z][A-Za-z0-9+.-]*:.*")) {
      throw new IllegalArgumentException(
          "it must be a folder's path, with no ~, or s3://bucket/prefix");
    }
    return folder.resolve(url).normalize().toString();
  }

  private static URI endpoint(String text) {
    URI endpoint = URI.create(text.strip());
    if (endpoint.getHost() == null || !text.strip().matches("https?://.*")) {
      throw new IllegalArgumentException("it must be like https://host:port");
    }
    return endpoint;
  }
}
