package dev.semel.app.codec;

import org.jspecify.annotations.Nullable;

/** A type or a value would not read back as it is. The message names its place and the cure. */
final class NotStorable extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  private final String fault;
  private final String cure;
  private @Nullable String place;

  /**
   * Makes one with no place yet.
   *
   * @param fault continues a sentence that begins with the place
   */
  NotStorable(String fault, String cure) {
    this.fault = fault;
    this.cure = cure;
  }

  NotStorable copy() {
    NotStorable copy = new NotStorable(fault, cure);
    copy.place = place;
    return copy;
  }

  /** Names the class or the field at fault, unless one further in has been named. */
  NotStorable at(String classOrField) {
    place = place == null ? classOrField : place;
    return this;
  }

  @Override
  public String getMessage() {
    return "%s cannot be stored, because it %s. %s".formatted(place, fault, cure);
  }
}
