package dev.semel.server.destinations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.http.HttpResponse;
import dev.semel.primary.port.ReplyRules.Meaning;
import dev.semel.primary.port.Result;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The Stripe preset against a service that shows a subscription's invoice only when asked. */
class StripeSubscriptionTest {
  @TempDir Path folder;

  @Test
  void aPaidSubscriptionIsDone() throws IOException {
    assertThat(subscribe("customer=1", "paid")).isEqualTo(Meaning.DONE);
  }

  @Test
  void aPendingDebitIsUnknownIfTheCallExpandsTheInvoice() throws IOException {
    assertThat(subscribe("customer=1&expand[]=latest_invoice", "open")).isEqualTo(Meaning.UNKNOWN);
  }

  @Test
  @ExpectedToFail("Known issue: stripe-pending-debit-reads-as-paid")
  void aPendingDebitIsUnknownByDefault() throws IOException {
    assertThat(subscribe("customer=1", "open")).isEqualTo(Meaning.UNKNOWN);
  }

  private Meaning subscribe(String form, String invoiceStatus) throws IOException {
    try (Rig rig = new Rig(folder)) {
      String url =
          rig.serve(
              (request, responder) -> {
                String asked = request.target() + new String(request.body(), UTF_8);
                String invoice =
                    asked.contains("latest_invoice")
                        ? "{'status':'" + invoiceStatus + "'}"
                        : "'in_1'";
                String body =
                    "{'id':'1','object':'subscription','status':'active','latest_invoice':%s}"
                        .formatted(invoice)
                        .replace('\'', '"');
                responder.respond(
                    HttpResponse.json(200, body.getBytes(UTF_8)).with("stripe-version", "1"));
              });
      rig.start("provider = 'stripe'", "url = '" + url + "/v1'");
      var channel = rig.channel(0, 1, "");
      var reply = (Result.Response) rig.send(channel, 1, "/subscriptions", form);
      return channel.destination().replies().read("/subscriptions", null, reply).meaning();
    }
  }
}
