package dev.semel.server.webhooks;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.semel.base.Digests;
import dev.semel.http.HttpRequest;
import dev.semel.primary.request.GroupRequest;
import dev.semel.server.settings.SettingsTable;
import dev.semel.server.signature.HmacScheme;
import dev.semel.server.template.JsonDocument;
import dev.semel.server.template.Placeholders;
import java.net.URLEncoder;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One {@code [webhooks.NAME]} table of the cluster file. A {@link Verifier} reads its secrets. */
public final class WebhookSettings {
  /** With a webhook's name, an ID of this length still fits in an idempotency key. */
  private static final int LONGEST_ID = 190;

  /** Two fields with nothing between them that their own text, once encoded, could not hold. */
  private static final Pattern RUN_TOGETHER = Pattern.compile("}[-\\w.*+%]*\\{");

  private final String name;
  private final String id;
  private final List<EventRoute> routes;

  /** Null if a request shows the secret itself, in {@link #tokenHeader}. */
  final @Nullable HmacScheme scheme;

  final String tokenHeader;

  /** As written, with their references. Any one of them will do. */
  final List<String> secrets;

  /** Reads the table {@code webhooks}. */
  public static List<WebhookSettings> readAll(SettingsTable all) {
    return all.names().stream().map(name -> new WebhookSettings(all, name)).toList();
  }

  private WebhookSettings(SettingsTable all, String name) {
    if (!name.matches("[A-Za-z0-9_-]{1,64}")) {
      throw all.bad(name, "must be named by 1 to 64 letters, digits, - or _");
    }
    this.name = name;
    SettingsTable table = all.table(name);
    String kind = table.text("scheme").strip().toLowerCase(Locale.ROOT);
    scheme = kind.equals("token") ? null : HmacScheme.read(table);
    tokenHeader =
        scheme == null ? table.text("header", "authorization").toLowerCase(Locale.ROOT) : "";
    secrets = table.someScalars("secret");
    if (secrets.isEmpty() || secrets.stream().anyMatch(String::isBlank)) {
      throw table.bad("secret", "is missing; without one, anybody could send events");
    } else if (secrets.stream().anyMatch(it -> it.matches("\\$[A-Z_][A-Z0-9_]*"))) {
      throw table.bad("secret", "would be that very text; name a variable as in \"${env:NAME}\"");
    }
    String usualId =
        switch (kind) {
          case "stripe" -> "{id}";
          case "github" -> "{header:x-github-delivery}";
          case "shopify" -> "{header:x-shopify-webhook-id}";
          default ->
              scheme == null || scheme.idHeader().isEmpty()
                  ? ""
                  : "{header:" + scheme.idHeader() + "}";
        };
    id = table.text("id", usualId);
    if (Placeholders.in(id).isEmpty()) {
      throw table.bad(
          "id", "must name in braces what tells one event from another, as in \"{event.id}\"");
    }
    List<SettingsTable> listed = table.tables("events");
    routes = (listed.isEmpty() ? List.of(table) : listed).stream().map(EventRoute::read).toList();
    for (int i = 1; i < routes.size(); i++) {
      if (routes.get(i).isHiddenBy(routes.subList(0, i))) {
        throw table.bad(
            "events",
            "has a route, number "
                + (i + 1)
                + ", whose events are all taken by those before it; only the first that matches runs");
      }
    }
  }

  public String name() {
    return name;
  }

  public List<EventFilter> filters() {
    return routes.stream().map(EventRoute::filter).toList();
  }

  /**
   * The command that a verified request asks for, or null if no route takes such events.
   *
   * @throws IllegalArgumentException if it lacks a field that its route needs
   */
  public GroupRequest.@Nullable Command commandFor(HttpRequest request) {
    Event event = new Event(request, new JsonDocument(request.body()));
    for (EventRoute route : routes) {
      if (route.filter().takes(event)) {
        String key = Placeholders.fill(route.key(), event::text);
        return new GroupRequest.Command(
                route.app(), key, route.command(), idOf(event), route.inputFor(event), 0)
            .asEvent()
            .withEventParts(partsOf(event));
      }
    }
    // An event that cannot be read may be one that a route would take.
    var _ = event.json().value(".");
    return null;
  }

  /**
   * Under "{a}-{b}", the fields (A-1, 2) and (A, 1-2) give one ID, and only their lengths differ.
   */
  private String partsOf(Event event) {
    return RUN_TOGETHER.matcher(id).find()
        ? Placeholders.in(id).stream()
            .map(field -> Integer.toString(encoded(event, field).length()))
            .collect(Collectors.joining("."))
        : "";
  }

  private static String encoded(Event event, String field) {
    return URLEncoder.encode(event.text(field), UTF_8);
  }

  private String idOf(Event event) {
    String own = Placeholders.fill(id, field -> encoded(event, field));
    boolean fits = own.length() <= LONGEST_ID && own.chars().allMatch(it -> it > ' ' && it <= '~');
    return name
        + ":"
        + (fits ? own : HexFormat.of().formatHex(Digests.sha256().digest(own.getBytes(UTF_8))));
  }
}
