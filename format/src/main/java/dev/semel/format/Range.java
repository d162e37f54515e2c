package dev.semel.format;

/** The sequences from {@code first} to {@code last}, both included. */
public record Range(long first, long last) {
  public long size() {
    return last - first + 1;
  }
}
