package dev.semel.app.json;

import com.fasterxml.jackson.databind.util.StdConverter;
import java.util.function.Consumer;

/** Has Jackson show a value to a check, which may throw, before it writes that value as it is. */
final class CheckOnly extends StdConverter<Object, Object> {
  private final Consumer<Object> check;

  CheckOnly(Consumer<Object> check) {
    this.check = check;
  }

  @Override
  public Object convert(Object value) {
    check.accept(value);
    return value;
  }
}
