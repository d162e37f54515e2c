package dev.semel.primary.report;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The start of a body or a value, for an operator to read.
 *
 * @param text null unless the bytes are UTF-8 with no control character but white space
 * @param base64 null if there is text
 * @param cut whether more follows
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Excerpt(@Nullable String text, @Nullable String base64, boolean cut) {
  public static Excerpt of(byte[] bytes, int mostBytes, boolean wasCut) {
    byte[] start = Arrays.copyOf(bytes, Math.min(bytes.length, mostBytes));
    boolean cut = wasCut || start.length < bytes.length;
    CharBuffer text = CharBuffer.allocate(start.length);
    boolean isText =
        !UTF_8.newDecoder().decode(ByteBuffer.wrap(start), text, !cut).isError()
            && text.flip()
                .chars()
                .allMatch(it -> it >= ' ' || it == '\t' || it == '\n' || it == '\r');
    return isText
        ? new Excerpt(text.toString(), null, cut)
        : new Excerpt(null, Base64.getEncoder().encodeToString(start), cut);
  }

  Excerpt map(UnaryOperator<byte[]> change) {
    return of(
        change.apply(text == null ? Base64.getDecoder().decode(base64) : text.getBytes(UTF_8)),
        Integer.MAX_VALUE,
        cut);
  }
}
