package dev.semel.server.apps.outbox;

import dev.semel.api.Application;
import dev.semel.api.Records;
import dev.semel.api.Refusal;
import dev.semel.api.Registry;
import dev.semel.api.Settings;
import dev.semel.api.Transaction;
import dev.semel.app.WriteSet;
import dev.semel.app.json.MalformedInput;
import dev.semel.app.json.ValueJson;
import dev.semel.app.json.Verbatim;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Map;

/**
 * Changes a key's records and emits effects in one step. Each key has a version, which every {@code
 * transact} raises by one, so a client can read, decide and write without a lock.
 */
public final class OutboxApplication implements Application {
  public static final String NAME = ChainedCall.APP;

  private static final String TRANSACT = ChainedCall.COMMAND;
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
    AllowedCalls allowed =
        new AllowedCalls(settings.text("destinations", ""), registry.destinations());
    Duration retention = settings.duration("outcome-retention", Duration.ofDays(7));
    // No record can have that lifetime, so every named effect would stick after its call.
    Transact.require(!retention.isZero(), "settings.outbox.outcome-retention must be above zero");
    Chains chains = new Chains(retention, allowed);
    registry.command(
        TRANSACT,
        Transact.class,
        allowed.destinations(),
        (tx, input) -> transact(tx, input, allowed, chains));
    registry.outcome(Chains.HANDLER, chains::answered);
    registry.query("version", (records, parameters) -> new Version(version(records)));
    registry.query("record", (records, parameters) -> read(records, nameIn(parameters)));
    registry.query("outcome", (records, parameters) -> Chains.read(records, nameIn(parameters)));
  }

  private static Version transact(
      Transaction tx, Transact input, AllowedCalls allowed, Chains chains) {
    check(tx, input, allowed);
    long version = version(tx);
    if (input.expectedVersion() != null && input.expectedVersion() != version) {
      throw Refusal.conflict("the version is " + version + ", not " + input.expectedVersion());
    }
    input.puts().forEach((name, value) -> tx.put(RECORD_PREFIX + name, value.bytes()));
    input.deletes().forEach(name -> tx.delete(RECORD_PREFIX + name));
    tx.put(VERSION, version + 1);
    input.unscheduled().forEach(tx::unschedule);
    input
        .scheduled()
        .forEach(
            (name, later) -> tx.schedule(name, later.due(tx), TRANSACT, later.transact().bytes()));
    chains.start(tx, Long.toString(version + 1), input.calls());
    input.cancelled().forEach(name -> Chains.cancel(tx, name));
    return new Version(version + 1);
  }

  /** A mistake in what is to run later must fail this command, while its client can mend it. */
  private static void check(Transaction tx, Transact input, AllowedCalls allowed) {
    for (ChainedCall written : ChainedCall.withFollowers(input.calls())) {
      if (written.isFilled() && tx instanceof WriteSet<?> run) {
        run.requireCallShapes();
      }
      ChainedCall call = Fills.sample(written);
      Verbatim sent = call.transact();
      if (sent == null) {
        allowed.check(call);
      } else {
        checkNested(tx, "a message's transact", sent, allowed);
      }
      tx.check(call.effect());
    }
    input
        .scheduled()
        .forEach(
            (name, later) ->
                checkNested(tx, "schedule." + name + ".transact", later.transact(), allowed));
  }

  private static void checkNested(
      Transaction tx, String place, Verbatim json, AllowedCalls allowed) {
    try {
      check(tx, ValueJson.readInput(json.bytes(), Transact.class), allowed);
    } catch (MalformedInput wrong) {
      throw new MalformedInput(place + ": " + wrong.getMessage());
    }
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
