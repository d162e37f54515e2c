package dev.semel.receiver.http;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.semel.receiver.Answer;
import dev.semel.receiver.Call;
import dev.semel.receiver.ClockTime;
import dev.semel.receiver.Outcome;
import dev.semel.receiver.Ranges;
import dev.semel.receiver.Source;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/** The JSON of the fence, taken and closed calls. */
final class ControlBodies {
  private static final int MAX_RANGES = 10_000;
  private static final ObjectMapper JSON =
      new ObjectMapper().enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  private interface Fields {
    void writeTo(JsonGenerator out) throws IOException;
  }

  private ControlBodies() {}

  static Call taken(Source source, long view, String store, byte[] body) throws BadRequest {
    JsonNode json = parse(body);
    long after = integer(json.path("after"), "after");
    long through = integer(json.path("through"), "through");
    long limit = Math.min(integer(json.path("limit"), "limit"), Integer.MAX_VALUE);
    try {
      return new Call.Taken(source, view, store, after, through, (int) limit);
    } catch (IllegalArgumentException e) {
      throw BadRequest.malformed("taken " + e.getMessage());
    }
  }

  static Call closed(Source source, long view, String store, @Nullable ClockTime lease, byte[] body)
      throws BadRequest {
    JsonNode json = parse(body);
    JsonNode above = json.path("acceptedAbove");
    long acceptedAbove = above.isMissingNode() ? Long.MAX_VALUE : integer(above, "acceptedAbove");
    JsonNode ranges = json.path("closed");
    if (!ranges.isArray() || ranges.size() > MAX_RANGES) {
      throw BadRequest.malformed("closed must be an array of at most " + MAX_RANGES + " ranges");
    }
    long[] bounds = new long[2 * ranges.size()];
    for (int i = 0; i < bounds.length; i++) {
      JsonNode range = ranges.get(i / 2);
      if (range.size() != 2) {
        throw BadRequest.malformed("a range must be [first, last]");
      }
      bounds[i] = integer(range.path(i % 2), "each end of a range");
    }
    try {
      return new Call.Closed(source, view, store, Ranges.of(bounds), lease, acceptedAbove);
    } catch (IllegalArgumentException e) {
      throw BadRequest.malformed("closed " + e.getMessage());
    }
  }

  static byte[] write(Answer.Position position) {
    return object(
        out -> {
          out.writeStringField("store", position.store());
          out.writeNumberField("highest", position.highest());
          if (position.reservations() > 0) {
            out.writeNumberField("reservations", position.reservations());
          }
        });
  }

  static byte[] write(Answer.Page page) {
    return object(
        out -> {
          out.writeArrayFieldStart("taken");
          for (Answer.Page.Item item : page.items()) {
            out.writeStartArray();
            out.writeNumber(item.sequence());
            Outcome outcome = item.outcome();
            if (outcome != null) {
              out.writeNumber(outcome.status());
              out.writeBinary(outcome.body());
            }
            out.writeEndArray();
          }
          out.writeEndArray();
          out.writeNumberField("through", page.through());
        });
  }

  static JsonNode parse(byte[] body) throws BadRequest {
    try {
      return JSON.readTree(body);
    } catch (IOException e) {
      throw BadRequest.malformed("the body is not JSON");
    }
  }

  private static long integer(JsonNode value, String name) throws BadRequest {
    if (!value.isIntegralNumber() || !value.canConvertToLong() || value.longValue() < 0) {
      throw BadRequest.malformed(name + " must be a whole number, 0 or more");
    }
    return value.longValue();
  }

  private static byte[] object(Fields fields) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (JsonGenerator out = JSON.createGenerator(bytes)) {
      out.writeStartObject();
      fields.writeTo(out);
      out.writeEndObject();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }
}
