package dev.semel.lab.load;

import dev.semel.client.Answer;
import dev.semel.client.Call;
import dev.semel.client.Callback;
import dev.semel.client.SemelClient;
import dev.semel.client.SemelException;
import dev.semel.lab.record.ClientRecord.Ended;
import dev.semel.lab.record.ClientRecord.Ending;
import dev.semel.lab.record.ClientRecord.Kind;
import dev.semel.lab.record.ClientRecord.SawView;
import dev.semel.lab.record.ClientRecord.Sent;
import dev.semel.lab.record.WallClock;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.net.URI;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** Sends one shopper's requests, and writes each into the history as it leaves and as it ends. */
final class RequestSender {
  static final String APP = "larkfield";

  /** Beyond this, requests count as refused without being sent, so memory has a bound. */
  private static final int MOST_IN_FLIGHT = 200_000;

  /**
   * What a request is about.
   *
   * @param order 0 if it is about the customer alone
   * @param retainedUntilMicros until when the cluster must know the order
   */
  record RequestInfo(
      int customer,
      String key,
      long order,
      int cents,
      int digest,
      int facts,
      long retainedUntilMicros) {}

  private final SemelClient client;
  private final List<URI> nodes;
  private final double askAnyNode;
  private final HistoryWriter history;
  private final SplittableRandom random = new SplittableRandom();
  private final Int2LongOpenHashMap viewsSeen = new Int2LongOpenHashMap();
  private int lastTicket;
  private int inFlight;

  RequestSender(SemelClient client, List<URI> nodes, double askAnyNode, HistoryWriter history) {
    this.client = client;
    this.nodes = nodes;
    this.askAnyNode = askAnyNode;
    this.history = history;
    viewsSeen.defaultReturnValue(-1);
  }

  int inFlight() {
    return inFlight;
  }

  void send(
      Kind kind,
      RequestInfo about,
      Call call,
      long scheduledMicros,
      Consumer<LarkfieldReply> then) {
    Request request = new Request(++lastTicket, kind, about, call, scheduledMicros, then);
    history.add(
        new Sent(
            WallClock.micros(),
            request.ticket,
            kind,
            about.facts,
            about.customer,
            about.key.hashCode(),
            about.order,
            about.cents,
            about.digest));
    if (++inFlight > MOST_IN_FLIGHT) {
      request.end(LarkfieldReply.of(Ending.REFUSED));
    } else if (kind != Kind.READ_BACK && random.nextDouble() < askAnyNode) {
      request.atRandomNode = true;
      client.send(call.at(nodes.get(random.nextInt(nodes.size()))), request);
    } else {
      client.send(call, request);
    }
  }

  private final class Request implements Callback {
    final int ticket;
    final Kind kind;
    final RequestInfo about;
    final Call call;
    final long scheduledMicros;
    final Consumer<LarkfieldReply> then;
    boolean atRandomNode;
    boolean maybeApplied;

    Request(
        int ticket,
        Kind kind,
        RequestInfo about,
        Call call,
        long scheduled,
        Consumer<LarkfieldReply> then) {
      this.ticket = ticket;
      this.kind = kind;
      this.about = about;
      this.call = call;
      this.scheduledMicros = scheduled;
      this.then = then;
    }

    @Override
    public void onAnswer(Answer answer) {
      if (answer.view() > viewsSeen.get(answer.group())) {
        viewsSeen.put(answer.group(), answer.view());
        history.add(new SawView(WallClock.micros(), answer.group(), answer.view()));
      }
      LarkfieldReply reply = LarkfieldReply.read(kind, answer);
      boolean expired =
          reply.ending() == Ending.NOT_FOUND && WallClock.micros() > about.retainedUntilMicros;
      end(expired ? LarkfieldReply.of(Ending.EXPIRED) : reply);
    }

    @Override
    public void onFailure(SemelException failure) {
      maybeApplied |= failure.maybeApplied();
      if (failure.status() >= 400 && failure.status() < 429) {
        end(LarkfieldReply.of(Ending.NONSENSE));
      } else if (atRandomNode) {
        atRandomNode = false;
        client.send(call, this);
      } else {
        end(LarkfieldReply.of(maybeApplied ? Ending.UNKNOWN : Ending.REFUSED));
      }
    }

    void end(LarkfieldReply reply) {
      inFlight--;
      history.add(
          new Ended(
              WallClock.micros(),
              ticket,
              scheduledMicros,
              reply.ending(),
              reply.version(),
              reply.status(),
              reply.digest()));
      then.accept(reply);
    }
  }
}
