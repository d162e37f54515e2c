package dev.semel.peers.aeron;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.peers.app.Work;
import dev.semel.primary.request.GroupRequest;
import java.util.HashMap;
import java.util.Map;

/** Work as it travels in Aeron's log. A message holds any number of these. */
final class WorkCodec {
  private static final int COMMAND = 1;
  private static final int QUERY = 2;
  private static final int ACKNOWLEDGE = 3;
  private static final String APP = "larkfield";

  private WorkCodec() {}

  static void write(Work work, ByteWriter out) {
    switch (work) {
      case Work.Acknowledge(long effect, ServiceAnswer answer) ->
          out.int8(ACKNOWLEDGE).varint(effect).varint(answer.status()).bytes(answer.body());
      case Work.Ask(GroupRequest.Command command) -> {
        out.int8(COMMAND).text(command.key()).text(command.name());
        out.text(command.idempotencyKey()).bytes(command.body());
      }
      case Work.Ask(GroupRequest.Query query) -> {
        out.int8(QUERY).text(query.key()).text(query.name()).varint(query.parameters().size());
        query.parameters().forEach((name, value) -> out.text(name).text(value));
      }
      case Work.Ask _ -> out.int8(QUERY).text("").text("").varint(0); // Answered with 404.
    }
  }

  static Work read(ByteReader in) {
    int type = in.int8();
    if (type == ACKNOWLEDGE) {
      long effect = in.varint();
      int status = in.varint32();
      return new Work.Acknowledge(effect, new ServiceAnswer(status / 100 == 2, status, in.bytes()));
    }
    if (type == COMMAND) {
      return new Work.Ask(
          new GroupRequest.Command(APP, in.text(), in.text(), in.text(), in.bytes(), 0));
    }
    String key = in.text();
    String name = in.text();
    Map<String, String> parameters = new HashMap<>();
    for (int left = in.varint32(); left > 0; left--) {
      parameters.put(in.text(), in.text());
    }
    return new Work.Ask(new GroupRequest.Query(APP, key, name, parameters));
  }
}
