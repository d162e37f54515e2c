package dev.semel.format;

import dev.semel.format.entry.FullRestart;
import dev.semel.format.entry.GroupMetadata;
import dev.semel.format.entry.RestoreDoubts;

/** The optional fields of the {@link GroupMetadata}, which every checkpoint rewrites. */
public enum GroupField implements Fields.Field {
  /** The last {@link FullRestart}. */
  FULL_RESTART(5),
  /** The {@link Deployment} whose jars the group runs. */
  DEPLOYMENT(3),

  /** The group time in seconds before which no new lifetime starts. */
  LIFETIMES_START(20),
  /** See {@link Attachment}. */
  ATTACHMENT(12),
  /** The {@link RestoreDoubts}. */
  RESTORE_DOUBTS(8),
  ;

  private final int tag;

  GroupField(int tag) {
    this.tag = tag;
  }

  @Override
  public int tag() {
    return tag;
  }
}
