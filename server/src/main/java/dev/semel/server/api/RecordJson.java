package dev.semel.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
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
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import java.io.IOException;
import java.time.Instant;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * Writes records as JSON. A value that is JSON goes out as it was stored, so no digit of it
 * changes.
 */
final class RecordJson {
  private static final JsonFactory JSON =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.CHARSET_DETECTION)
          .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
          .build();

  /** A later time would have five digits in its year, which few programs can read. */
  private static final long LATEST_SECONDS = Instant.parse("9999-12-31T00:00:00Z").getEpochSecond();

  private final ByteWriter out;
  private final Map<Long, String> times = new HashMap<>();

  private RecordJson(List<RecordReport> records) {
    out =
        new ByteWriter(
            256
                + records.stream()
                    .mapToInt(
                        it ->
                            112 + it.rowKey().length + (it.value() == null ? 0 : it.value().length))
                    .sum());
  }

  /** A page of a feed, as lines. The last one has the cursor. */
  static HttpResponse lines(GroupReply.Changes page) {
    RecordJson json = new RecordJson(page.records());
    if (page.resets()) {
      json.raw("{\"reset\":true,\"group\":" + page.group() + "}\n");
    }
    for (RecordReport record : page.records()) {
      json.raw("{\"group\":" + page.group() + ",\"op\":" + record.op() + ",")
          .fields(record)
          .raw("}\n");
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

  private RecordJson fields(RecordReport record) {
    ByteReader key = new ByteReader(record.rowKey());
    key.skip(1);
    raw("\"app\":\"").escaped(key.text()).raw("\",\"key\":\"").escaped(key.text());
    raw("\",\"name\":\"").escaped(AppKey.nameOf(record.rowKey()));
    if (record.expiresMillis() != 0) {
      raw("\",\"expires\":\"")
          .raw(times.computeIfAbsent(record.expiresMillis(), RecordJson::timeOf));
    }
    byte[] value = record.value();
    if (value == null) {
      return raw("\",\"deleted\":true");
    } else if (!isJson(value)) {
      return raw("\",\"base64\":\"").raw(Base64.getEncoder().encode(value)).raw("\"");
    }
    raw("\",\"value\":").raw(value);
    // In JSON a line break can only stand between tokens.
    byte[] written = out.array();
    for (int at = out.size() - value.length; at < out.size(); at++) {
      if (written[at] == '\n' || written[at] == '\r') {
        written[at] = ' ';
      }
    }
    return this;
  }

  private static String timeOf(long millis) {
    return Instant.ofEpochSecond(Math.min(millis / 1000, LATEST_SECONDS)).toString();
  }

  private static boolean isJson(byte[] value) {
    // Most binary values show at once, which saves the parser's exception.
    if (value.length == 0 || "{[\"-0123456789tfn \t\r\n".indexOf(value[0]) < 0) {
      return false;
    }
    try (JsonParser json = JSON.createParser(value)) {
      return json.nextToken() != null
          && json.skipChildren().nextToken() == null
          && ByteBufUtil.isText(Unpooled.wrappedBuffer(value), UTF_8);
    } catch (IOException notJson) {
      return false;
    }
  }

  private RecordJson escaped(String text) {
    return raw(JsonStringEncoder.getInstance().quoteAsUTF8(text));
  }

  private RecordJson raw(String text) {
    return raw(text.getBytes(UTF_8));
  }

  private RecordJson raw(byte[] bytes) {
    out.raw(bytes, 0, bytes.length);
    return this;
  }
}
