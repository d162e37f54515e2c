package dev.semel.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.format.AppKey;
import dev.semel.http.HttpResponse;
import dev.semel.primary.report.Excerpt;
import dev.semel.primary.report.RecordReport;
import dev.semel.primary.request.GroupReply;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import java.time.Instant;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Writes records as JSON. A value that is JSON goes out as it was stored, so no digit of it
 * changes.
 */
final class RecordJson {
  /** A later time would have five digits in its year, which few programs can read. */
  private static final long LATEST_SECONDS = Instant.parse("9999-12-31T00:00:00Z").getEpochSecond();

  private static final byte[] APP = ",\"app\":\"".getBytes(UTF_8);
  private static final byte[] KEY = "\",\"key\":\"".getBytes(UTF_8);
  private static final byte[] NAME = "\",\"name\":\"".getBytes(UTF_8);
  private static final byte[] VALUE = "\",\"value\":".getBytes(UTF_8);

  private final ByteWriter out;

  /** The field {@code expires}, by its time. A page has only a few. */
  private final Map<Long, byte[]> expiries = new HashMap<>();

  private RecordJson(List<RecordReport> records) {
    int bytes = 256;
    for (RecordReport record : records) {
      bytes += 112 + record.rowKey().length + (record.value() == null ? 0 : record.value().length);
    }
    out = new ByteWriter(bytes);
  }

  /** A page of a feed, as lines. The last one has the cursor. */
  static HttpResponse lines(GroupReply.Changes page) {
    RecordJson json = new RecordJson(page.records());
    if (page.resets()) {
      json.raw("{\"reset\":true,\"group\":" + page.group() + "}\n");
    }
    long op = -1;
    byte[] start = {};
    for (RecordReport record : page.records()) {
      if (record.op() != op) {
        op = record.op();
        start = ("{\"group\":" + page.group() + ",\"op\":" + op).getBytes(UTF_8);
      }
      json.raw(start).names(record.rowKey());
      if (record.expiresMillis() != 0) {
        json.raw(json.expiries.computeIfAbsent(record.expiresMillis(), RecordJson::expiry));
      }
      json.value(record.value());
      json.out.int8('}').int8('\n');
    }
    json.raw(
        JsonNodeFactory.instance
                .objectNode()
                .put("cursor", page.cursor())
                .put("group", page.group())
                .put("op", page.op())
                .put("state", page.state().name().toLowerCase(Locale.ROOT))
                .put("node", page.node())
            + "\n");
    return HttpResponse.of(200, "application/x-ndjson", json.out.toArray())
        .with(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE);
  }

  /**
   * For a person. Each value is given as text, so that no reader of the answer rounds its numbers.
   */
  static HttpResponse list(GroupReply.RecordList list) {
    ObjectNode document = JsonNodeFactory.instance.objectNode();
    ArrayNode records = document.putArray("records");
    for (RecordReport record : list.records()) {
      ObjectNode each = records.addObject().put("name", AppKey.nameOf(record.rowKey()));
      if (record.expiresMillis() != 0) {
        each.put("expires", timeOf(record.expiresMillis()));
      }
      each.putPOJO("value", Excerpt.of(requireNonNull(record.value()), Integer.MAX_VALUE, false));
    }
    return HttpResponse.json(200, (document.put("more", list.more()) + "\n").getBytes(UTF_8))
        .with(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE);
  }

  private void names(byte[] rowKey) {
    ByteReader in = new ByteReader(rowKey);
    in.skip(1);
    raw(APP).escaped(rowKey, in.skip(in.varint32()), in.position());
    raw(KEY).escaped(rowKey, in.skip(in.varint32()), in.position());
    raw(NAME).escaped(rowKey, in.position() + 1, rowKey.length);
  }

  private void value(byte @Nullable [] value) {
    byte[] json = value == null ? null : JsonLine.of(value);
    if (json != null) {
      raw(VALUE).raw(json);
    } else if (value != null) {
      raw("\",\"base64\":\"").raw(Base64.getEncoder().encode(value)).raw("\"");
    } else {
      raw("\",\"deleted\":true");
    }
  }

  private static byte[] expiry(long millis) {
    return ("\",\"expires\":\"" + timeOf(millis)).getBytes(UTF_8);
  }

  private static String timeOf(long millis) {
    return Instant.ofEpochSecond(Math.min(millis / 1000, LATEST_SECONDS)).toString();
  }

  private void escaped(byte[] text, int from, int to) {
    for (int at = from; at < to; at++) {
      if (text[at] < ' ' || text[at] == '"' || text[at] == '\\') {
        raw(JsonStringEncoder.getInstance().quoteAsUTF8(new String(text, from, to - from, UTF_8)));
        return;
      }
    }
    out.raw(text, from, to - from);
  }

  private RecordJson raw(String text) {
    return raw(text.getBytes(UTF_8));
  }

  private RecordJson raw(byte[] bytes) {
    out.raw(bytes, 0, bytes.length);
    return this;
  }
}
