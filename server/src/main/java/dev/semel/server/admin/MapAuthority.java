package dev.semel.server.admin;

import dev.semel.api.Application;
import dev.semel.api.Records;
import dev.semel.api.Refusal;
import dev.semel.api.Registry;
import dev.semel.api.Settings;
import dev.semel.api.Transaction;
import dev.semel.client.Keys;
import dev.semel.format.AppKey;
import dev.semel.format.Deployment;
import dev.semel.primary.request.GroupRequest;
import dev.semel.server.map.ClusterMap;
import dev.semel.server.map.MapCodec;
import dev.semel.server.map.StatusJson;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The application that decides which map and which deployment come next, so that no version ever
 * has two meanings. It keeps one key in one ordinary group. Nodes serve from their own copies, so
 * only changes need that group to be up.
 */
public final class MapAuthority implements Application {
  private static final String APP = GroupRequest.MAP_APP;

  private static final String KEY = "cluster";
  private static final String MAP = "map";
  private static final String VERSION = "version";
  private static final String DEPLOYMENT = "deployment";

  /** The group that holds the map. */
  public static int groupIn(ClusterMap map) {
    return Keys.groupOf(KEY, map.groups());
  }

  /** The keys of the rows that hold the map and the last deployment. */
  public static List<byte[]> rowKeys() {
    AppKey key = AppKey.of(APP, KEY);
    return List.of(key.record(MAP), key.record(VERSION), key.record(DEPLOYMENT));
  }

  /** Whether a request would run its handlers or read its records, which are all that it has. */
  public static boolean isFor(GroupRequest request) {
    return switch (request) {
      case GroupRequest.Command command -> command.app().equals(APP);
      case GroupRequest.Query query -> query.app().equals(APP);
      case GroupRequest.ListRecords list -> list.key().app().equals(APP);
      case GroupRequest.Operation _, GroupRequest.Claim _ -> false;
    };
  }

  /** Refused with 409 if a map of this version or a later one has been accepted. */
  static GroupRequest proposal(ClusterMap next, long nonce) {
    byte[] body = MapCodec.encode(next);
    return new GroupRequest.Command(APP, KEY, "change", Long.toHexString(nonce), body, 0);
  }

  /** Answered with the map, or with 404 if it is no newer than the given version. */
  static GroupRequest newerThan(long version) {
    return new GroupRequest.Query(APP, KEY, MAP, Map.of("after", Long.toString(version)));
  }

  /** Answered with the deployment, or with 409 if another has taken its number. */
  public static GroupRequest deployment(Deployment next, long nonce) {
    byte[] body = StatusJson.write(next);
    return new GroupRequest.Command(APP, KEY, "deploy", Long.toHexString(nonce), body, 0);
  }

  /** Answered with the last deployment that an operator made, or with 404. */
  public static GroupRequest lastDeployment() {
    return new GroupRequest.Query(APP, KEY, DEPLOYMENT, Map.of());
  }

  @Override
  public String name() {
    return APP;
  }

  @Override
  public void register(Registry registry, Settings settings) {
    registry.command("change", byte[].class, Set.of(), MapAuthority::change);
    registry.query(MAP, MapAuthority::read);
    registry.command("deploy", byte[].class, Set.of(), MapAuthority::deploy);
    registry.query(
        DEPLOYMENT,
        (records, _) ->
            records
                .get(DEPLOYMENT, byte[].class)
                .orElseThrow(() -> Refusal.notFound("there is none")));
  }

  private static Object deploy(Transaction transaction, byte[] json) {
    Deployment next = StatusJson.read(json, Deployment.class);
    Deployment last =
        transaction
            .get(DEPLOYMENT, byte[].class)
            .map(it -> StatusJson.read(it, Deployment.class))
            .orElse(Deployment.NONE);
    if (next.number() <= last.number() && !next.equals(last)) {
      throw Refusal.conflict("another deployment came first");
    }
    transaction.put(DEPLOYMENT, json);
    return json;
  }

  private static Object change(Transaction transaction, byte[] json) {
    long proposed = MapCodec.decode(json).version();
    long current = version(transaction);
    // After a restore, a node may have a later map than this group's copy, so versions may skip.
    if (proposed <= current) {
      throw Refusal.conflict("the map has changed meanwhile, and is now at version " + current);
    }
    transaction.put(MAP, json);
    transaction.put(VERSION, proposed);
    return Map.of(VERSION, proposed);
  }

  private static Object read(Records records, Map<String, String> parameters) {
    if (version(records) <= Long.parseLong(parameters.getOrDefault("after", "1"))) {
      throw Refusal.notFound("there is no newer map");
    }
    return records.get(MAP, byte[].class).orElseThrow();
  }

  /**
   * The first map is never stored here, because it existed before this group did. So no record
   * means version 1.
   */
  private static long version(Records records) {
    return records.get(VERSION, Long.class).orElse(1L);
  }
}
