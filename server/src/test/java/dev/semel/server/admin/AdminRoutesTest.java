package dev.semel.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.http.Headers;
import dev.semel.http.HttpRequest;
import dev.semel.server.api.Router;
import dev.semel.server.api.Tokens;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class AdminRoutesTest {
  @Test
  void aFloodQueuesOneTaskForEachRoute() {
    List<Runnable> background = new ArrayList<>();
    Router router = new Router(Tokens.NONE);
    new AdminRoutes(null, () -> null, background::add).addTo(router);
    new Readiness(null, null, null).addTo(router, background::add);

    for (int request = 0; request < 1000; request++) {
      for (String path : List.of(AdminRoutes.HEALTH, AdminRoutes.READY, AdminRoutes.STATUS)) {
        router.handle(HttpRequest.get(path, new Headers()), null);
      }
    }

    assertThat(background).hasSize(3);
  }
}
