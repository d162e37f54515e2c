package dev.semel.cli;

import dev.semel.server.config.FreePorts;
import java.io.IOException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;

/** The same with a worker, which {@code npm test} in typescript/ builds. */
@Tag("external")
class TypeScriptLibrariesTest extends LibrariesTest {
  private Process worker;

  @Override
  String application() throws IOException {
    int port = FreePorts.next();
    worker =
        new ProcessBuilder("node", "../typescript/dist/test/bazaar.js", "" + port, "secret")
            .redirectErrorStream(true)
            .redirectOutput(folder.resolve("worker.log").toFile())
            .start();
    return "remote.bazaar = { url = 'http://127.0.0.1:%d', token = 'secret', timeout = '10s' }"
        .formatted(port);
  }

  @AfterEach
  void stopWorker() {
    worker.destroyForcibly();
  }
}
