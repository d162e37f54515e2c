package dev.semel.server.restore;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.semel.engine.restore.Finding;
import dev.semel.format.Fields;
import dev.semel.format.effect.EffectField;
import dev.semel.format.effect.EffectProgress;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.format.effect.Shape;
import dev.semel.server.map.StatusJson;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.Map;

/** Lists a restore's findings for an operator, one JSON object a line. Thread-safe. */
final class FindingsFile implements Closeable {
  private final OutputStream out;
  private long count;

  FindingsFile(Path file) throws IOException {
    out = new BufferedOutputStream(Files.newOutputStream(file), 1 << 20);
  }

  void add(Finding finding) {
    Map<String, Object> line = new LinkedHashMap<>();
    Fields<EffectField> fields = finding.row().fields();
    String dropped =
        fields.number(EffectField.HOPS) > 0
            ? "dropped-message"
            : fields.number(EffectField.TIMED) > 0 ? "dropped-timer" : "dropped";
    line.put(
        "why",
        switch (finding.kind()) {
          case DROPPED -> dropped;
          case UNPROVED_OUTCOME -> "unproved-outcome";
          case WITHDRAWN_LATER -> "withdrawn-later";
          case FOLLOW_ON -> "follow-on";
          case IN_A_GAP -> "in-a-gap";
        });
    line.put("id", finding.id().toString());
    line.put("destination", finding.destination());
    line.put("app", finding.row().appKey().app());
    line.put("key", finding.row().appKey().key());
    line.put("path", finding.row().intent().path());
    if (finding.row().intent().hasChosenKey()) {
      line.put("idempotencyKey", finding.row().intent().idempotencyKey());
    }
    Shape shape = finding.row().intent().shape();
    if (shape != null) {
      line.put("method", shape.method());
      line.put("headers", shape.headers());
    }
    putBody(line, "body", finding.row().intent().body());
    switch (finding.fate()) {
      case null -> line.put("state", "closed");
      case EffectProgress.Answered(ServiceAnswer answer) when answer.isWithdrawn() ->
          line.put("state", "withdrawn");
      case EffectProgress.Answered(ServiceAnswer answer) -> {
        line.put("state", answer.succeeded() ? "succeeded" : "refused");
        line.put("status", answer.status());
        putBody(line, "answer", answer.body());
        if (answer.truncated()) {
          line.put("answerTruncated", true);
        }
      }
      default -> line.put("state", "open");
    }
    write(StatusJson.write(line));
  }

  synchronized long count() {
    return count;
  }

  @Override
  public void close() throws IOException {
    out.close();
  }

  private synchronized void write(byte[] json) {
    try {
      out.write(json);
      out.write('\n');
      count++;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void putBody(Map<String, Object> line, String name, byte[] body) {
    String text = new String(body, UTF_8);
    if (Arrays.equals(text.getBytes(UTF_8), body)) {
      line.put(name, text);
    } else {
      line.put(name + "Base64", Base64.getEncoder().encodeToString(body));
    }
  }
}
