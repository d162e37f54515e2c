package dev.semel.cli.check;

/** A reading of the receiver's clock, or a lease that ends at that reading. */
record Time(String clock, long millis) {
  Time plusMillis(long more) {
    return new Time(clock, millis + more);
  }

  /** The form that the time has in a header. */
  @Override
  public String toString() {
    return clock + "." + millis;
  }
}
