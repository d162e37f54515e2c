package dev.semel.server.api;

import static dev.semel.server.api.Access.CLIENT;
import static dev.semel.server.api.Access.DOWNLOAD;
import static dev.semel.server.api.Access.FEED;
import static dev.semel.server.api.Access.MONITOR;
import static dev.semel.server.api.Access.NODE;
import static dev.semel.server.api.Access.OPEN;
import static dev.semel.server.api.Access.QUERY;
import static dev.semel.server.api.Access.RUN;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The holder of a token, and what they may do. It never changes. */
public final class Caller {
  /** Has no valid token. */
  static final Caller STRANGER = builtIn("nobody");

  static final Caller OF_MONITOR = builtIn("monitor", MONITOR);
  static final Caller OF_FEED = builtIn("feed", MONITOR, FEED);
  static final Caller OF_CLIENT = builtIn("client", MONITOR, CLIENT, RUN, QUERY);
  static final Caller OF_NODE = builtIn("node", MONITOR, CLIENT, RUN, QUERY, DOWNLOAD, NODE);
  static final Caller OF_OPERATOR =
      new Caller("operator", EnumSet.allOf(Access.class), List.of(), true);

  /** Every caller of a cluster that has no tokens. */
  static final Caller ANYONE = builtIn("anyone", Access.values());

  /** A named token can take none of these names. */
  static final List<Caller> BUILT_IN =
      List.of(STRANGER, OF_MONITOR, OF_FEED, OF_CLIENT, OF_NODE, OF_OPERATOR, ANYONE);

  /**
   * A right, as far as it is limited.
   *
   * @param app null for every application
   * @param handler null for every handler
   */
  record Right(Access access, @Nullable String app, @Nullable String handler) {
    boolean covers(Access wanted, @Nullable String wantedApp, @Nullable String wantedHandler) {
      return access == wanted
          && (app == null || app.equals(wantedApp))
          && (handler == null || handler.equals(wantedHandler));
    }

    /** As the cluster file writes it. */
    @Override
    public String toString() {
      String scope = access.isByApp() ? " " + (app == null ? "*" : app) : "";
      return access.word
          + scope
          + (access.isByHandler() ? "/" + (handler == null ? "*" : handler) : "");
    }
  }

  private final String name;
  private final Set<Access> unlimited;
  private final List<Right> limited;
  private final boolean isStaff;

  private Caller(String name, Set<Access> unlimited, List<Right> limited, boolean isStaff) {
    this.name = name;
    this.unlimited = unlimited;
    this.limited = limited;
    this.isStaff = isStaff;
  }

  private static Caller builtIn(String name, Access... rights) {
    return new Caller(name, EnumSet.of(OPEN, rights), List.of(), false);
  }

  /** Every named token can also read the status and the map, which the commands need. */
  static Caller named(String name, List<Right> rights) {
    Set<Access> unlimited = EnumSet.of(OPEN, MONITOR, CLIENT);
    List<Right> limited = new ArrayList<>();
    for (Right right : rights) {
      if (right.app == null && right.handler == null) {
        unlimited.add(right.access);
      } else {
        limited.add(right);
      }
    }
    boolean isStaff =
        rights.stream().anyMatch(it -> !it.access.isByHandler() && it.access != MONITOR);
    return new Caller(name, unlimited, List.copyOf(limited), isStaff);
  }

  public String name() {
    return name;
  }

  /** Whether it has a right with no limit. */
  public boolean may(Access access) {
    return unlimited.contains(access);
  }

  /** {@code app} is null for a request that may show any application. */
  boolean may(Access access, @Nullable String app, @Nullable String handler) {
    for (int i = 0; i < limited.size(); i++) {
      if (limited.get(i).covers(access, app, handler)) {
        return true;
      }
    }
    return may(access);
  }

  /** Whether it has an operator's right, so that its commands and queries are audited too. */
  boolean isStaff() {
    return isStaff;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Caller it
        && name.equals(it.name)
        && unlimited.equals(it.unlimited)
        && limited.equals(it.limited);
  }

  @Override
  public int hashCode() {
    return name.hashCode();
  }

  @Override
  public String toString() {
    return name;
  }
}
