package dev.semel.server.api;

import dev.semel.server.api.Caller.Right;
import dev.semel.server.settings.SettingsTable;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the {@code [access.NAME]} tables of the cluster file. */
public final class NamedTokens {
  private static final String FORMS =
      "run APP/COMMAND, query APP/QUERY, show APP, export APP, monitor, repair, deploy and admin";

  private static final List<Access> GRANTABLE =
      Stream.of(Access.values())
          .filter(it -> it != Access.OPEN && it != Access.CLIENT && it != Access.NODE)
          .toList();

  private NamedTokens() {}

  /** Reads the table {@code access}. */
  public static List<Caller> readAll(SettingsTable access) {
    return access.names().stream().map(name -> read(access, name)).toList();
  }

  private static Caller read(SettingsTable access, String name) {
    // The name is that of a file, and some file systems ignore case.
    if (!name.matches("[a-z0-9][a-z0-9._@-]{0,63}")) {
      throw access.bad(name, "must be named with 1 to 64 of a-z 0-9 . _ @ -");
    } else if (Caller.BUILT_IN.stream().anyMatch(it -> it.name().equals(name))) {
      throw access.bad(name, "has the name of a built-in token; choose another");
    }
    SettingsTable table = access.table(name);
    List<Right> rights = new ArrayList<>();
    for (String text : table.texts("may")) {
      try {
        rights.addAll(parse(text));
      } catch (IllegalArgumentException e) {
        throw table.bad("may", "has \"" + text + "\", " + e.getMessage());
      }
    }
    table.refuseUnknown();
    if (rights.isEmpty()) {
      throw table.bad("may", "must list at least one right; there are " + FORMS);
    }
    return Caller.named(name, rights);
  }

  private static List<Right> parse(String text) {
    String[] words = text.strip().split(" +", 2);
    List<Access> kinds = GRANTABLE.stream().filter(it -> it.word.equals(words[0])).toList();
    if (kinds.isEmpty()) {
      throw new IllegalArgumentException("which is no right; there are " + FORMS);
    }
    Access kind = kinds.getFirst();
    String[] scope = words.length == 1 ? new String[0] : words[1].split("/", -1);
    int parts = kind.isByHandler() ? 2 : kind.isByApp() ? 1 : 0;
    if (scope.length != parts) {
      throw new IllegalArgumentException(
          "which must have the form \"%s\""
              .formatted(new Right(kind, "APP", kind == Access.RUN ? "COMMAND" : "QUERY")));
    }
    String app = parts > 0 ? nameOrAll(scope[0]) : null;
    String handler = parts > 1 ? nameOrAll(scope[1]) : null;
    return kinds.stream().map(it -> new Right(it, app, handler)).toList();
  }

  private static @Nullable String nameOrAll(String name) {
    if (name.equals("*")) {
      return null;
    } else if (!name.matches("[^*,\\p{Z}\\p{C}]+")) {
      throw new IllegalArgumentException(
          "in which each name must be * or one whole name; list several rights for several names");
    }
    return name;
  }
}
