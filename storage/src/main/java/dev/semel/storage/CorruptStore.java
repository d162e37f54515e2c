package dev.semel.storage;

/** {@link DamagedDisk}, found by a state store after it has opened. */
public final class CorruptStore extends RuntimeException {
  private static final long serialVersionUID = 1;

  public CorruptStore(String what) {
    super(what);
  }

  public CorruptStore(String what, Throwable cause) {
    super(what, cause);
  }
}
