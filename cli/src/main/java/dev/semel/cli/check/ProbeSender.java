package dev.semel.cli.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.semel.http.Headers;
import dev.semel.http.HttpResponse;
import dev.semel.server.destinations.ControlBatch;
import dev.semel.server.destinations.ControlBatch.Item;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A made-up sender: one source of a cluster that does not exist, so no real fence is touched. */
record ProbeSender(
    ReceiverUnderTest target,
    Sample sample,
    @Nullable String token,
    String store,
    String cluster,
    int group,
    int destination,
    Map<String, String> extraHeaders) {

  /** The effect to send. Each {@code {id}} in the body is replaced by the effect's ID. */
  record Sample(String method, String path, String contentType, String body) {}

  private static final SecureRandom RANDOM = new SecureRandom();

  /** Learns the store's identity. */
  static ProbeSender connect(ReceiverUnderTest target, Sample sample, @Nullable String token) {
    ProbeSender probe =
        new ProbeSender(target, sample, token, "", "", 0, 1, Map.of()).inNewCluster();
    String store = Objects.toString(probe.fence(1).json().path("store").textValue(), "");
    if (!store.matches("[A-Za-z0-9_-]{1,64}")) {
      throw new ProtocolViolation("a fence's reply should have a well-formed \"store\"");
    }
    return probe.expectingStore(store);
  }

  ProbeSender inNewCluster() {
    String fresh = HexFormat.of().toHexDigits(RANDOM.nextLong(), 12);
    return new ProbeSender(target, sample, token, store, fresh, group, destination, extraHeaders);
  }

  ProbeSender inOtherGroup() {
    return new ProbeSender(
        target, sample, token, store, cluster, group + 1, destination, extraHeaders);
  }

  ProbeSender toOtherDestination() {
    return new ProbeSender(
        target, sample, token, store, cluster, group, destination + 1, extraHeaders);
  }

  ProbeSender expectingStore(String other) {
    return new ProbeSender(target, sample, token, other, cluster, group, destination, extraHeaders);
  }

  ProbeSender showingToken(@Nullable String other) {
    return new ProbeSender(target, sample, other, store, cluster, group, destination, extraHeaders);
  }

  ProbeSender withLease(Time lease) {
    return showing("semel-lease", lease.toString());
  }

  ProbeSender acknowledging(long sequence) {
    return showing("semel-acknowledged", Long.toString(sequence));
  }

  ProbeSender counting(long reservations) {
    return showing("semel-reservations", Long.toString(reservations));
  }

  private ProbeSender showing(String header, String value) {
    Map<String, String> headers = new HashMap<>(extraHeaders);
    headers.put(header, value);
    return new ProbeSender(target, sample, token, store, cluster, group, destination, headers);
  }

  ProbeCall effect(long sequence, long view) {
    return effect(sequence, view, "");
  }

  ProbeCall effect(long sequence, long view, String addedToBody) {
    String id = source() + "-" + sequence;
    Headers headers =
        headers(sample.contentType())
            .add("semel-view", Long.toString(view))
            .add("semel-effect", id);
    extraHeaders.forEach(headers::add);
    byte[] body = (sample.body().replace("{id}", id) + addedToBody).getBytes(UTF_8);
    return new ProbeCall(
        "effect " + sequence + describe(view),
        "semel-effect",
        id,
        target.send(sample.method(), sample.path(), headers.add("semel-store", store), body));
  }

  ProbeCall fence(long view) {
    return control("fence", view, "");
  }

  /** The highest sequence, as the JSON of a fence's reply has it. */
  String highest(long view) {
    return fence(view).json().path("highest").toString();
  }

  ProbeCall taken(long view, long after, long through, int limit) {
    String body = "{\"after\":%s,\"through\":%s,\"limit\":%s}".formatted(after, through, limit);
    return control("taken", view, body);
  }

  /** The ranges are JSON, such as {@code [1,4],[6,6]}. */
  ProbeCall closed(long view, String ranges) {
    return control("closed", view, "{\"closed\":[" + ranges + "]}");
  }

  ProbeCall closed(long view, String ranges, long acceptedAbove) {
    String body = "{\"closed\":[%s],\"acceptedAbove\":%s}".formatted(ranges, acceptedAbove);
    return control("closed", view, body);
  }

  Item item(String name, long view, String body) {
    Map<String, String> headers = new HashMap<>(extraHeaders);
    headers.putAll(Map.of("semel-view", Long.toString(view), "semel-source", source()));
    if (!name.equals("fence")) {
      headers.put("semel-store", store);
    }
    return new Item(name, headers, body);
  }

  /** Sends control calls, which may be those of other groups, in one request. */
  List<ProbeCall> batch(Item... items) {
    HttpResponse response = send(ControlBatch.wrap(List.of(items)));
    List<ProbeCall> calls = new ArrayList<>();
    for (HttpResponse reply : ControlBatch.unwrap(response, items.length)) {
      Item item = items[calls.size()];
      String echo = String.valueOf(item.headers().get("semel-source"));
      calls.add(
          new ProbeCall(
              item.call() + " " + item.headers() + " in a batch", "semel-source", echo, reply));
    }
    if (calls.isEmpty()) {
      throw new ProtocolViolation(
          "a batch should get 200 and a JSON array with a reply for each call, but got HTTP "
              + response.status()
              + " without one");
    }
    return calls;
  }

  HttpResponse send(Item item) {
    Headers headers = headers("application/json");
    item.headers().forEach(headers::add);
    return target.send("POST", item.path(), headers, item.body().getBytes(UTF_8));
  }

  private ProbeCall control(String name, long view, String body) {
    return new ProbeCall(
        (name + " " + body).strip() + describe(view),
        "semel-source",
        source(),
        send(item(name, view, body)));
  }

  private Headers headers(String contentType) {
    Headers headers = Headers.of("content-type", contentType);
    return token == null ? headers : headers.add("authorization", "Bearer " + token);
  }

  private String describe(long view) {
    return " under view " + view + (extraHeaders.isEmpty() ? "" : " with " + extraHeaders);
  }

  private String source() {
    return cluster + "-" + group + "-" + destination;
  }
}
