package dev.semel.cli;

import java.io.File;
import java.nio.file.Path;
import java.util.List;

/** Notices that some files have changed, once a build has finished writing them. */
final class FileChanges {
  private record Stamp(long modifiedMillis, long bytes) {}

  private final List<File> files;
  private List<Stamp> reported;
  private List<Stamp> lastSeen;

  FileChanges(List<Path> paths) {
    files = paths.stream().map(Path::toFile).toList();
    reported = stamps();
    lastSeen = reported;
  }

  /** True once for each change, when all the files exist and are as the call before saw them. */
  boolean haveChanged() {
    List<Stamp> now = stamps();
    boolean stands = now.equals(lastSeen) && now.stream().allMatch(it -> it.bytes > 0);
    lastSeen = now;
    if (!stands || now.equals(reported)) {
      return false;
    }
    reported = now;
    return true;
  }

  private List<Stamp> stamps() {
    return files.stream().map(it -> new Stamp(it.lastModified(), it.length())).toList();
  }
}
