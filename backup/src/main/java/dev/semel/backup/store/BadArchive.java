package dev.semel.backup.store;

import java.io.IOException;

/** The store answered, but an object is missing, damaged or foreign, so a retry will not help. */
public final class BadArchive extends IOException {
  private static final long serialVersionUID = 1;

  public BadArchive(String why) {
    super(why);
  }

  /** The fault continues a sentence: "is missing". */
  public static BadArchive object(String name, String fault) {
    return new BadArchive("the archive's object " + name + " " + fault);
  }
}
