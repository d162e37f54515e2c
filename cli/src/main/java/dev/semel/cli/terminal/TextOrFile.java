package dev.semel.cli.terminal;

import dev.semel.server.settings.BadSetting;
import dev.semel.server.settings.TextFile;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** An option's text, or as with curl, that of the file which {@code @FILE} names. */
public final class TextOrFile implements ITypeConverter<String> {
  @Override
  public String convert(String argument) throws IOException {
    try {
      return argument.startsWith("@") ? TextFile.read(Path.of(argument.substring(1))) : argument;
    } catch (BadSetting e) {
      throw new TypeConversionException(e.getMessage());
    }
  }
}
