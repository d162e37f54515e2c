package dev.semel.server.config;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.server.settings.BadSetting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AccessTablesTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          access.ann.may = ['rnu shop/pay']        | access.ann.may has "rnu shop/pay", which is no right; there are run APP/COMMAND
          access.ann.may = ['run shop']            | which must have the form "run APP/COMMAND"
          access.ann.may = ['show']                | which must have the form "show APP"
          access.ann.may = ['repair shop']         | which must have the form "repair"
          access.ann.may = ['run shop/pay*']       | each name must be * or one whole name
          access.ann.may = ['show shop, mail']     | each name must be * or one whole name
          access.ann.may = ['query shop/']         | each name must be * or one whole name
          access.ann.may = []                      | must list at least one right
          access.ann.can = ['deploy']              | access.ann.can is not a setting
          access.node.may = ['deploy']             | the name of a built-in token
          access.'../ann'.may = ['deploy']         | must be named with
          remote.shop = { url = 'http://127.0.0.1:9', token = 't', destinations = ['mial'] } | has mial, which is no destination
          remote.shop = { url = 'http://127.0.0.1:9', token = 't', sends-to = ['mail'] }     | remote.shop.destinations is missing
          """)
  void aMistakeIsRefusedWithItsCause(String line, String cause, @TempDir Path folder)
      throws IOException {
    Path file =
        Files.writeString(
            folder.resolve("cluster.toml"),
            line
                + """

                security.directory = 'certs'
                nodes = [{ id = 1, http = '127.0.0.1:7001', peer = '127.0.0.1:7101' }]
                """);

    assertThatThrownBy(() -> ClusterFile.read(file))
        .isInstanceOf(BadSetting.class)
        .hasMessageContaining(cause);
  }
}
