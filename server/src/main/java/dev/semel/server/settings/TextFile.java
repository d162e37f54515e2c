package dev.semel.server.settings;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads a file that a person may have saved from an editor. */
public final class TextFile {
  private TextFile() {}

  /** Its UTF-8 text, without the byte-order mark that Windows programs put first. */
  public static String read(Path file) throws IOException {
    if (Files.notExists(file) || Files.isDirectory(file)) {
      throw new BadSetting(file + ": there is no such file");
    }
    try {
      return Files.readString(file).replaceFirst("^\uFEFF", "");
    } catch (CharacterCodingException e) {
      throw new BadSetting(file + ": this is not UTF-8 text; save it as UTF-8");
    }
  }
}
