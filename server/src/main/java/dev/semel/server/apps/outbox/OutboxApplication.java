package dev.semel.server.apps.outbox;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.semel.api.Application;
import dev.semel.api.Records;
import dev.semel.api.Refusal;
import dev.semel.api.Registry;
import dev.semel.api.Settings;
import dev.semel.api.Transaction;
import dev.semel.app.HandlerLimits;
import dev.semel.app.OverLimit;
import dev.semel.app.WriteSet;
import dev.semel.app.json.MalformedInput;
import dev.semel.app.json.Unicode;
import dev.semel.app.json.ValueJson;
import dev.semel.app.json.Verbatim;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Changes a key's records and emits effects in one step. Each key has a version, which every {@code
 * transact} raises by one, so a client can read, decide and write without a lock.
 */
public final class OutboxApplication implements Application {
  public static final String NAME = ChainedCall.APP;

  private static final String TRANSACT = ChainedCall.COMMAND;
  private static final String VERSION = "v";
  private static final String RECORD_PREFIX = "r";

  /**
   * A page ends with the record that brings it to this size, which keeps it within a reply's limit.
   */
  private static final int PAGE_BYTES = 256 << 10;

  record Version(long version) {}

  record Value(long version, Verbatim value) {}

  record Named(String name, Verbatim value) {}

  record Page(long version, List<Named> records, boolean more) {}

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
    registry.query("records", OutboxApplication::list);
    registry.query("outcome", (records, parameters) -> Chains.read(records, nameIn(parameters)));
  }

  private static Version transact(
      Transaction tx, Transact input, AllowedCalls allowed, Chains chains) {
    if (tx.eventId().isPresent()) {
      // The fields of a transact are the operator's, so one that is unknown is a mistake.
      try {
        TransactFields.check(ValueJson.read(tx.rawInput(), JsonNode.class));
      } catch (IllegalArgumentException unknown) {
        throw new MalformedInput(String.valueOf(unknown.getMessage()));
      }
    } else if (tx instanceof WriteSet<?> run && run.isInputCarried()) {
      run.finishesAcceptedWork();
    }
    check(tx, tx.key(), input, allowed);
    long version = version(tx);
    if (input.expectedVersion() != null && input.expectedVersion() != version) {
      throw Refusal.conflict("the version is " + version + ", not " + input.expectedVersion());
    }
    if (input.purges()) {
      tx.purge(); // The version goes on, so that an expectedVersion from before it never fits
      // again.
    }
    input.puts().forEach((name, value) -> tx.put(RECORD_PREFIX + name, value.bytes()));
    input.deletes().forEach(name -> tx.delete(RECORD_PREFIX + name));
    tx.put(VERSION, version + 1);
    input.unscheduled().forEach(tx::unschedule);
    input
        .scheduled()
        .forEach(
            (name, later) ->
                tx.schedule(name, later.due(tx), TRANSACT, ChainedCall.inputOf(later.transact())));
    chains.start(tx, Long.toString(version + 1), input.calls());
    input.cancelled().forEach(name -> Chains.cancel(tx, name));
    return new Version(version + 1);
  }

  /** A mistake in what is to run later must fail this command, while its client can mend it. */
  private static void check(Transaction tx, String key, Transact input, AllowedCalls allowed) {
    for (ChainedCall written : ChainedCall.withFollowers(input.calls())) {
      // An earlier release may have accepted a timer or a message whose calls choose their keys.
      if (written.idempotencyKey() != null
          && !(tx instanceof WriteSet<?> run && run.isInputCarried())) {
        throw new MalformedInput(ChainedCall.NO_CHOSEN_KEY);
      }
      ChainedCall call = Fills.sample(written);
      Verbatim sent = call.transact();
      if (sent == null) {
        allowed.check(call);
      } else {
        checkNested(tx, requireNonNull(call.key()), "a message's transact", sent, allowed);
      }
      tx.check(call.effect());
    }
    input
        .scheduled()
        .forEach(
            (name, later) ->
                checkNested(tx, key, "schedule." + name + ".transact", later.transact(), allowed));
  }

  private static void checkNested(
      Transaction tx, String key, String place, Verbatim json, AllowedCalls allowed) {
    try {
      byte[] input = ChainedCall.inputOf(json);
      Transact later = ValueJson.readInput(input, Transact.class);
      if (input.length > HandlerLimits.BODY_BYTES
          || (long) later.names() * Unicode.utf8Length(key) > HandlerLimits.DECISION_BYTES) {
        throw new OverLimit(place + " would be too large to run; split it");
      }
      check(tx, key, later, allowed);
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

  private static Page list(Records records, Map<String, String> parameters) {
    String asked = parameters.getOrDefault("limit", "100");
    int limit = asked.matches("[0-9]{1,4}") ? Integer.parseInt(asked) : 0;
    if (limit < 1 || limit > Records.MOST_NAMES) {
      throw Refusal.invalid("limit must be a number from 1 to " + Records.MOST_NAMES);
    } else if (!Set.of("prefix", "after", "limit").containsAll(parameters.keySet())) {
      throw Refusal.invalid("the parameters are prefix, after and limit");
    }
    String prefix = RECORD_PREFIX + parameters.getOrDefault("prefix", "");
    String last = RECORD_PREFIX + parameters.getOrDefault("after", "");
    List<Named> page = new ArrayList<>();
    long bytes = 0;
    for (Iterator<String> names = records.names(prefix, last, limit).iterator();
        names.hasNext() && bytes < PAGE_BYTES; ) {
      last = names.next();
      byte[] json = records.get(last, byte[].class).orElseThrow();
      page.add(
          new Named(
              last.substring(RECORD_PREFIX.length()),
              new Verbatim(new String(json, StandardCharsets.UTF_8))));
      bytes += json.length + (records.key() + last).getBytes(StandardCharsets.UTF_8).length;
    }
    return new Page(version(records), page, !records.names(prefix, last, 1).isEmpty());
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
