package dev.semel.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.semel.app.json.ValueJson;

/** What a handler returned, as a client would receive it. */
public final class Reply {
  private final byte[] json;

  Reply(byte[] json) {
    this.json = json;
  }

  /** Binds it, ignoring the fields that {@code type} lacks. */
  public <T> T as(Class<T> type) {
    return ValueJson.read(json, type);
  }

  public String json() {
    return new String(json, UTF_8);
  }

  @Override
  public String toString() {
    return json();
  }
}
