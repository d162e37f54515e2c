package dev.semel.base;

/** Checks that are always on. A broken invariant halts the node. */
public final class Invariant {
  private Invariant() {}

  /** Throws {@link Broken}, naming what should have held, unless it holds. */
  public static void check(boolean holds, String what) {
    if (!holds) {
      throw new Broken(what);
    }
  }

  /** The node's state can no longer be trusted. Only the code that halts the node catches this. */
  public static final class Broken extends Error {
    private static final long serialVersionUID = 1;

    public Broken(String what) {
      super("broken invariant: " + what);
    }
  }
}
