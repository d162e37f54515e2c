package dev.semel.cli.backup;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import dev.semel.format.Attachment;
import dev.semel.server.config.ClusterFile;
import dev.semel.server.settings.TextFile;
import dev.semel.storage.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;

/** The line by which a cluster file tells a restore of a detachment that the archive never saw. */
public record DetachmentLine(String name) {
  public static DetachmentLine newIn(String history) {
    return new DetachmentLine(
        history
            + "-"
            + HexFormat.of().toHexDigits(new SecureRandom().nextLong())
            + Attachment.LOGGED_NAME_SUFFIX);
  }

  public String text() {
    return ClusterFile.DETACHED + " = \"" + name + "\"";
  }

  /** Puts it first in the file, in place of any earlier one. The file keeps its owner and mode. */
  public void writeTo(Path clusterFile) throws IOException {
    Path file = clusterFile.toRealPath();
    String rest =
        TextFile.read(file)
            .replaceAll(
                "(?m)^\\h*" + ClusterFile.DETACHED + "\\h*=\\h*.\\p{XDigit}{12}-.*\\R?", "");
    Path next = file.resolveSibling(file.getFileName() + "." + name);
    try {
      Files.copy(file, next, COPY_ATTRIBUTES);
      Files.writeString(
          next,
          text()
              + " # Keep this line: a restore reads it."
              + (rest.contains("\r\n") ? "\r\n" : "\n")
              + rest);
      Folders.sync(next);
      Files.move(next, file, ATOMIC_MOVE, REPLACE_EXISTING);
      Folders.sync(file.resolveSibling(""));
    } finally {
      Files.deleteIfExists(next);
    }
  }
}
