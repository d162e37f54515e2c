package dev.semel.app.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.ObjectReader;
import java.io.IOException;

/** Where JSON comes from, which decides how strictly it is read. */
enum JsonSource {
  /** A client can mend its input, so nothing in it is guessed. */
  INPUT(
      new JsonFactoryBuilder()
          .disable(JsonFactory.Feature.CHARSET_DETECTION)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .streamReadConstraints(
              StreamReadConstraints.builder().maxNestingDepth(JsonSource.MAX_INPUT_DEPTH).build())),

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

  @SuppressWarnings("ImmutableEnumChecker") // It is only ever copied.
  private final JsonFactory template;

  JsonSource(JsonFactoryBuilder builder) {
    template = builder.disable(JsonFactory.Feature.INTERN_FIELD_NAMES).build();
  }

  /**
   * A factory for one document. A factory keeps thousands of the field names that it has parsed,
   * however long they are, so a shared one would let clients fill the heap.
   */
  JsonFactory newFactory() {
    return template.copy();
  }

  @SuppressWarnings("TypeParameterUnusedInFormals") // The reader has the type.
  <T> T bind(byte[] json, ObjectReader reader) throws IOException {
    try (JsonParser parser = newFactory().createParser(json)) {
      return reader.readValue(parser);
    }
  }
}
