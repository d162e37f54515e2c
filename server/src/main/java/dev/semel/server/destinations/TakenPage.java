package dev.semel.server.destinations;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.primary.port.Result;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads a reply to {@code taken}. A receiver may list more than the sender will receive, so a reply
 * that was cut off counts as a shorter page, and the engine asks again for the rest.
 */
final class TakenPage {
  private static final JsonFactory JSON = new JsonFactory();

  /** Base64 text of this length decodes to more than an outcome keeps. */
  private static final int ENOUGH_CHARACTERS = 4 * (ServiceAnswer.MAX_BODY_BYTES / 3 + 1);

  /** An escape such as {@code \/} spells one character of a JSON string in at most six bytes. */
  private static final int ENOUGH_BYTES = 6 * ENOUGH_CHARACTERS;

  private final byte[] body;
  private final boolean truncated;
  private final long through;
  private final List<Result.Taken> effects = new ArrayList<>();
  private long last;

  private TakenPage(byte[] body, boolean truncated, long after, long through) {
    this.body = body;
    this.truncated = truncated;
    this.last = after;
    this.through = through;
  }

  /** Throws an {@link IOException} or {@link IllegalArgumentException} if it is malformed. */
  static Result.Page read(byte[] body, boolean truncated, long after, long through)
      throws IOException {
    TakenPage page = new TakenPage(body, truncated, after, through);
    boolean more;
    try (JsonParser json = JSON.createParser(body)) {
      more = page.readReply(json) < through;
    } catch (JsonProcessingException e) {
      if (!truncated) {
        throw e;
      }
      more = page.last < through;
    }
    require(!more || !page.effects.isEmpty(), "a page that makes no progress");
    return new Result.Page(page.effects, more);
  }

  /** Returns the sequence up to which the page is complete. */
  private long readReply(JsonParser json) throws IOException {
    require(json.nextToken() == JsonToken.START_OBJECT, "no object");
    boolean listed = false;
    long complete = -1;
    while (json.nextToken() == JsonToken.FIELD_NAME) {
      String name = json.currentName();
      JsonToken value = json.nextToken();
      if (name.equals("taken")) {
        require(value == JsonToken.START_ARRAY, "no list");
        listed = true;
        while (json.nextToken() != JsonToken.END_ARRAY) {
          readItem(json);
        }
      } else if (name.equals("through")) {
        complete = number(json);
      } else {
        json.skipChildren();
      }
    }
    require(listed && complete >= last && complete <= through, "no list, or a wrong end");
    return complete;
  }

  /** A number is checked only after the token that follows it, since the cut may be inside it. */
  private void readItem(JsonParser json) throws IOException {
    require(json.currentToken() == JsonToken.START_ARRAY, "no item");
    json.nextToken();
    long sequence = number(json);
    if (json.nextToken() == JsonToken.END_ARRAY) {
      add(sequence, null);
      return;
    }
    long status = number(json);
    require(json.nextToken() == JsonToken.VALUE_STRING, "no body");
    require(status >= 200 && status <= 599, "a status out of range");
    byte[] outcome = Base64.getDecoder().decode(outcomeText(json));
    add(sequence, ServiceAnswer.ofStatus((int) status, outcome, false));
    while (json.nextToken() != JsonToken.END_ARRAY) {
      json.skipChildren();
    }
  }

  /**
   * Reads an outcome's Base64 text. One that is longer than a whole reply can never arrive
   * complete, so only its start is kept.
   */
  private String outcomeText(JsonParser json) throws IOException {
    int start = (int) json.currentTokenLocation().getByteOffset();
    try {
      return json.getText();
    } catch (JsonProcessingException cutInside) {
      if (!truncated || body.length - start < ENOUGH_BYTES + 1) {
        throw cutInside;
      }
      String text = new String(body, start, ENOUGH_BYTES + 1, ISO_8859_1);
      String closed = text.replaceFirst("\\\\(u\\p{XDigit}{0,3})?$", "") + '"';
      try (JsonParser part = JSON.createParser(closed)) {
        part.nextToken();
        require(part.getTextLength() >= ENOUGH_CHARACTERS, "a bad outcome");
        return part.getText().substring(0, ENOUGH_CHARACTERS);
      }
    }
  }

  private void add(long sequence, @Nullable ServiceAnswer answer) throws IOException {
    require(sequence > last && sequence <= through, "a sequence out of order");
    last = sequence;
    effects.add(new Result.Taken(sequence, answer));
  }

  private static long number(JsonParser json) throws IOException {
    require(json.currentToken() == JsonToken.VALUE_NUMBER_INT, "no number");
    return json.getLongValue();
  }

  private static void require(boolean holds, String otherwise) throws IOException {
    if (!holds) {
      throw new IOException(otherwise);
    }
  }
}
