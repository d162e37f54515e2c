package dev.semel.server.apps.outbox;

import dev.semel.api.Application;
import dev.semel.api.Records;
import dev.semel.api.Refusal;
import dev.semel.api.Registry;
import dev.semel.api.Settings;
import dev.semel.api.Transaction;
import dev.semel.app.json.MalformedInput;
import dev.semel.app.json.Verbatim;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Changes a key's records and emits effects in one step. Each key has a version, which every {@code
 * transact} raises by one, so a client can read, decide and write without a lock.
 */
public final class OutboxApplication implements Application {
  public static final String NAME = "outbox";

  /** The setting that lists the destinations which clients may call. */
  public static final String DESTINATIONS = "destinations";

  private static final String VERSION = "v";
  private static final String RECORD_PREFIX = "r";

  record Version(long version) {}

  record Value(long version, Verbatim value) {}

  @Override
  public String name() {
    return NAME;
  }

  @Override
  public void register(Registry registry, Settings settings) {
    Set<String> allowed = allowed(registry.destinations(), settings);
    Duration retention = settings.duration("outcome-retention", Duration.ofDays(7));
    // No record can have that lifetime, so every named effect would stick after its call.
    Transact.require(!retention.isZero(), "settings.outbox.outcome-retention must be above zero");
    Chains chains = new Chains(retention);
    registry.command(
        "transact", Transact.class, allowed, (tx, input) -> transact(tx, input, allowed, chains));
    registry.outcome(Chains.HANDLER, chains::answered);
    registry.query("version", (records, parameters) -> new Version(version(records)));
    registry.query("record", (records, parameters) -> read(records, nameIn(parameters)));
    registry.query("outcome", (records, parameters) -> Chains.read(records, nameIn(parameters)));
  }

  /**
   * A client of this application chooses its own calls, so an operator may limit which destinations
   * it can call.
   */
  private static Set<String> allowed(Set<String> configured, Settings settings) {
    String list = settings.text(DESTINATIONS, String.join(",", configured));
    Set<String> allowed =
        Pattern.compile("[, ]+")
            .splitAsStream(list)
            .filter(name -> !name.isEmpty())
            .collect(Collectors.toCollection(TreeSet::new));
    if (!configured.containsAll(allowed)) {
      throw new IllegalArgumentException(
          "settings.outbox.destinations lists " + allowed + ", but the cluster has " + configured);
    }
    return allowed;
  }

  private static Version transact(
      Transaction tx, Transact input, Set<String> allowed, Chains chains) {
    for (ChainedCall call : ChainedCall.withFollowers(input.calls())) {
      if (!allowed.contains(call.destination())) {
        // A refusal would be stored as this command's answer, and outlast a fix of the cluster
        // file.
        throw new MalformedInput(
            "the destination "
                + call.destination()
                + " is not one of "
                + allowed
                + "; see settings.outbox.destinations in the cluster file");
      }
    }
    long version = version(tx);
    if (input.expectedVersion() != null && input.expectedVersion() != version) {
      throw Refusal.conflict("the version is " + version + ", not " + input.expectedVersion());
    }
    input.puts().forEach((name, value) -> tx.put(RECORD_PREFIX + name, value.bytes()));
    input.deletes().forEach(name -> tx.delete(RECORD_PREFIX + name));
    tx.put(VERSION, version + 1);
    chains.start(tx, Long.toString(version + 1), input.calls());
    return new Version(version + 1);
  }

  private static Value read(Records records, String name) {
    byte[] json =
        records
            .get(RECORD_PREFIX + name, byte[].class)
            .orElseThrow(() -> Refusal.notFound("this key has no record " + name));
    return new Value(version(records), new Verbatim(new String(json, StandardCharsets.UTF_8)));
  }

  private static long version(Records records) {
    return records.get(VERSION, Long.class).orElse(0L);
  }

  private static String nameIn(Map<String, String> parameters) {
    String name = parameters.getOrDefault("name", "");
    try {
      Transact.checkName(name);
    } catch (IllegalArgumentException e) {
      throw Refusal.invalid("the parameter name is required, and " + e.getMessage());
    }
    return name;
  }
}
