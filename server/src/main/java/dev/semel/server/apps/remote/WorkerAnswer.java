package dev.semel.server.apps.remote;

import static java.util.Objects.requireNonNullElse;

import dev.semel.api.Refusal;
import dev.semel.api.Transaction;
import dev.semel.app.Worker;
import dev.semel.app.json.MalformedInput;
import dev.semel.app.json.ValueJson;
import dev.semel.app.json.Verbatim;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One line of a worker's response. A field that this release does not know fails the run, since
 * leaving it out could drop a part of the decision.
 *
 * @param read the names of the records that the run has read, whether or not it found them
 * @param asked the once names of which it has asked whether they were emitted
 */
record WorkerAnswer(
    List<String> read,
    @Nullable List<String> asked,
    @Nullable Verbatim reply,
    @Nullable WorkerTransact transact,
    @Nullable List<String> destinations,
    @Nullable Refused refusal,
    @Nullable Failed failure) {
  private static final int LONGEST_DETAIL = 4096;

  record Refused(int status, String detail) {}

  record Failed(String kind, @Nullable String detail) {}

  record OnlyRead(List<String> read, @Nullable List<String> asked) {
    static final OnlyRead NOTHING = new OnlyRead(List.of(), null);

    OnlyRead {
      read = List.copyOf(read);
      asked = asked == null ? null : List.copyOf(asked);
    }
  }

  /** A run that has seen wrong records may decide anything, so even a bad answer's names count. */
  static WorkerAnswer parse(byte[] line) {
    try {
      return ValueJson.readStrictly(line, WorkerAnswer.class);
    } catch (MalformedInput bad) {
      Failed failed = new Failed("error", "its answer is not valid: " + bad.getMessage());
      OnlyRead names = namesIn(line);
      return new WorkerAnswer(names.read, names.asked, null, null, null, null, failed);
    }
  }

  private static OnlyRead namesIn(byte[] line) {
    try {
      OnlyRead names = ValueJson.read(line, OnlyRead.class);
      return requireNonNullElse(names, OnlyRead.NOTHING);
    } catch (UncheckedIOException unreadable) {
      return OnlyRead.NOTHING;
    }
  }

  /** This answer, or a failure if it goes beyond what its worker may do. */
  WorkerAnswer within(RemoteSettings.@Nullable Reach reach) {
    String why = reach == null || transact == null ? null : transact.trespass(reach);
    return why == null
        ? this
        : new WorkerAnswer(read, asked, null, null, null, null, new Failed("error", why));
  }

  Worker.Ran asRun() {
    List<String> leadsTo = new ArrayList<>(requireNonNullElse(destinations, List.of()));
    if (transact != null) {
      transact.addDestinationsTo(leadsTo);
    }
    return new Worker.Ran(read, requireNonNullElse(asked, List.of()), leadsTo, this::decide);
  }

  private Object decide(Transaction tx) {
    if (failure != null && failure.kind.equals("time")) {
      var _ = tx.now(); // It ends the run as it would a jar's.
    }
    byte[] json = result();
    if (transact != null) {
      transact.applyTo(tx);
    }
    return json;
  }

  /** What the handler has returned. It throws if the handler did. */
  byte[] result() {
    if (failure != null) {
      String whole = requireNonNullElse(failure.detail, failure.kind);
      String detail = whole.substring(0, Math.min(whole.length(), LONGEST_DETAIL));
      throw switch (failure.kind) {
        case "missing" -> new Worker.NoHandler(detail);
        case "malformed" -> new MalformedInput(detail);
        default -> new IllegalStateException("in the worker: " + detail);
      };
    } else if (refusal != null) {
      throw switch (refusal.status) {
        case 400 -> Refusal.invalid(refusal.detail);
        case 404 -> Refusal.notFound(refusal.detail);
        case 409 -> Refusal.conflict(refusal.detail);
        default -> new IllegalStateException("a refusal's status must be 400, 404 or 409");
      };
    }
    return requireNonNullElse(reply, Verbatim.NULL).shortestBytes();
  }
}
