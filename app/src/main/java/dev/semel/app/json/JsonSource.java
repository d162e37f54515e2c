package dev.semel.app.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.ObjectReader;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Where JSON comes from, which decides how strictly it is read. */
enum JsonSource {
  /** A client can mend its input, so nothing in it is guessed. */
  INPUT(
      new JsonFactoryBuilder()
          .disable(JsonFactory.Feature.CHARSET_DETECTION)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .streamReadConstraints(
              StreamReadConstraints.builder().maxNestingDepth(JsonSource.MAX_INPUT_DEPTH).build())),

  /** An input that its provider extends without notice, and spells as it does its answers. */
  EVENT(new JsonFactoryBuilder()),

  /**
   * The input of a timer or a message. A handler wrote it, and only a later jar can mend a misfit.
   */
  CARRIED(new JsonFactoryBuilder()),

  /** What a message's command has returned. */
  REPLY(new JsonFactoryBuilder()),

  /** A provider may write whatever has one meaning. */
  ANSWER(new JsonFactoryBuilder()),

  /**
   * A record was confirmed to a client, so it must open even if it is over the limits that a write
   * is held to. Earlier releases stored such records.
   */
  RECORD(
      new JsonFactoryBuilder()
          .enable(StreamReadFeature.USE_FAST_BIG_NUMBER_PARSER)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNumberLength(Integer.MAX_VALUE)
                  .maxNameLength(Integer.MAX_VALUE)
                  .build()));

  static final int MAX_INPUT_DEPTH = 32;
  static final int BYTES_PER_FACTORY = 64 << 10;

  private static final class Shared {
    final JsonFactory factory;
    int bytesLeft = BYTES_PER_FACTORY;

    Shared(JsonFactory factory) {
      this.factory = factory;
    }
  }

  @SuppressWarnings({"ImmutableEnumChecker", "ThreadLocalUsage"}) // One for each constant.
  private final ThreadLocal<@Nullable Shared> shared = new ThreadLocal<>();

  @SuppressWarnings("ImmutableEnumChecker") // It is only ever copied.
  private final JsonFactory template;

  JsonSource(JsonFactoryBuilder builder) {
    template = builder.disable(JsonFactory.Feature.INTERN_FIELD_NAMES).build();
  }

  /** Whether a field that is not {@code @Nullable} must be there. */
  boolean requiresFields() {
    return this == INPUT || this == EVENT || this == CARRIED;
  }

  /** Whether a field that the class lacks fails the binding. */
  boolean refusesUndeclared() {
    return this == INPUT || this == CARRIED;
  }

  /** Whether "20" or 20.0 may stand for 20, and a number for an instant. */
  boolean converts() {
    return this != INPUT && this != CARRIED;
  }

  /** Whether a class is meant to pick from it, so that unknown fields and constants pass. */
  boolean isPickedFrom() {
    return this == EVENT || this == REPLY || this == ANSWER;
  }

  /** Whether Semel wrote it from an object, so that all which its writers produce must be read. */
  boolean isOwn() {
    return this == CARRIED || this == REPLY || this == RECORD;
  }

  /**
   * A factory for a document of this size. A factory keeps thousands of the field names that it has
   * parsed, however long, so one that was shared for good would let clients fill the heap.
   */
  JsonFactory factoryFor(int bytes) {
    Shared own = shared.get();
    if (bytes > BYTES_PER_FACTORY) {
      return template.copy();
    } else if (own == null || own.bytesLeft < bytes) {
      own = new Shared(template.copy());
      shared.set(own);
    }
    own.bytesLeft -= bytes;
    return own.factory;
  }

  @SuppressWarnings("TypeParameterUnusedInFormals") // The reader has the type.
  <T> T bind(byte[] json, ObjectReader reader) throws IOException {
    try (JsonParser parser = factoryFor(json.length).createParser(json)) {
      return reader.readValue(parser);
    }
  }
}
