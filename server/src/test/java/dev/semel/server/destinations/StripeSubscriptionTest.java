package dev.semel.server.destinations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.http.HttpResponse;
import dev.semel.primary.port.CallListener;
import dev.semel.primary.port.CallStop;
import dev.semel.primary.port.EffectCall;
import dev.semel.primary.port.ReplyRules.Meaning;
import dev.semel.primary.port.Result;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The Stripe preset against a service that shows a subscription's invoice only when asked for it.
 */
class StripeSubscriptionTest {
  private static final String NO_INVOICE = "";
  private static final String PAID = "{\"status\":\"paid\"}";

  @TempDir Path folder;
  private int invoiceReply = 200;
  private boolean isReplay;
  private boolean isBilledAgain;
  private boolean hasMoreInvoices;
  private String path = "/subscriptions";
  private String status = "active";
  private final AtomicInteger furtherRequests = new AtomicInteger();
  private String collection = "charge_automatically";
  private long createdSeconds = System.currentTimeMillis() / 1000;
  private long keySinceMillis = System.currentTimeMillis();

  @Test
  void aPaidSubscriptionIsDone() throws IOException {
    assertThat(subscribe("customer=1", "paid")).isEqualTo(Meaning.DONE);
  }

  @Test
  void aPendingDebitIsUnknownIfTheCallExpandsTheInvoice() throws IOException {
    assertThat(subscribe("customer=1&expand[]=latest_invoice", "open")).isEqualTo(Meaning.UNKNOWN);
  }

  @Test
  void aPendingDebitIsUnknownByDefault() throws IOException {
    assertThat(subscribe("customer=1", "open")).isEqualTo(Meaning.UNKNOWN);
  }

  @Test
  void anInvoiceThatIsSentToTheCustomerIsNoPendingDebit() throws IOException {
    collection = "send_invoice";
    assertThat(subscribe("customer=1", "open")).isEqualTo(Meaning.DONE);
  }

  @Test
  void anInvoiceFromLongBeforeTheCallIsNotItsOwn() throws IOException {
    createdSeconds -= 2 * 86_400;
    assertThat(subscribe("customer=1", "open")).isEqualTo(Meaning.DONE);
  }

  @Test
  void anInvoiceOfThisMorningIsNotAFirstAttempts() throws IOException {
    createdSeconds -= 6 * 3600;
    assertThat(subscribe("customer=1", "open")).isEqualTo(Meaning.DONE);
  }

  @Test
  void anInvoiceOfThisMorningMayBeAReplayedCalls() throws IOException {
    createdSeconds -= 6 * 3600;
    isReplay = true;
    assertThat(subscribe("customer=1", "open")).isEqualTo(Meaning.UNKNOWN);
  }

  @Test
  void soMayItBeARetrysWhoseMarkAGatewayHasStripped() throws IOException {
    createdSeconds -= 6 * 3600;
    keySinceMillis = createdSeconds * 1000;
    assertThat(subscribe("customer=1", "open")).isEqualTo(Meaning.UNKNOWN);
  }

  @Test
  void anInvoiceMayBeTheCallsOwnThoughStripesClockIsBehind() throws IOException {
    createdSeconds -= 1800;
    assertThat(subscribe("customer=1", "open")).isEqualTo(Meaning.UNKNOWN);
  }

  @Test
  void aDraftInvoiceIsNoPendingDebit() throws IOException {
    assertThat(subscribe("customer=1", "draft")).isEqualTo(Meaning.DONE);
  }

  @Test
  void aDebitThatHasFailedMeanwhileIsNoSuccess() throws IOException {
    assertThat(subscribe("customer=1", "void")).isEqualTo(Meaning.UNKNOWN);
  }

  @Test
  void anInvoiceThatCannotBeReadLeavesTheCallInDoubt() throws IOException {
    invoiceReply = 403;
    assertThat(subscribe("customer=1", "paid")).isEqualTo(Meaning.DOUBT);
  }

  @Test
  void aTrialsPendingFeeIsUnknown() throws IOException {
    status = "trialing";
    assertThat(subscribe("customer=1", "open")).isEqualTo(Meaning.UNKNOWN);
    assertThat(subscribe("customer=1", "paid")).isEqualTo(Meaning.DONE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"/customers/cus_1/subscriptions", "/customers/cus_1/subscriptions/sub_1"})
  void theInvoiceOfACustomersSubscriptionIsFound(String below) throws IOException {
    path = below;
    assertThat(subscribe("a=1", "paid")).isEqualTo(Meaning.DONE);
    assertThat(subscribe("a=1", "open")).isEqualTo(Meaning.UNKNOWN);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/subscription_items",
        "/subscription_items/si_1",
        "/subscription_schedules",
        "/subscription_schedules/ss_1",
        "/subscription_schedules/ss_1?expand%5B%5D=subscription"
      })
  void aChangeToAnItemOrAScheduleIsJudgedByItsSubscriptionsInvoice(String item) throws IOException {
    path = item;
    assertThat(subscribe("proration_behavior=always_invoice", "open")).isEqualTo(Meaning.UNKNOWN);
    assertThat(subscribe("proration_behavior=always_invoice", "paid")).isEqualTo(Meaning.DONE);
    createdSeconds -= 6 * 3600;
    assertThat(subscribe("quantity=2", "open")).isEqualTo(Meaning.DONE);
    assertThat(subscribe("quantity=2", NO_INVOICE)).isEqualTo(Meaning.DONE);
    invoiceReply = 403;
    assertThat(subscribe("quantity=2", NO_INVOICE)).isEqualTo(Meaning.DOUBT);
  }

  @Test
  void aLaterInvoiceDoesNotHideThatOfAChangeToAnItem() throws IOException {
    path = "/subscription_items/si_1";
    isBilledAgain = true;
    assertThat(subscribe("quantity=2", "open")).isEqualTo(Meaning.UNKNOWN);
    assertThat(subscribe("quantity=2", "paid")).isEqualTo(Meaning.DONE);
    hasMoreInvoices = true;
    assertThat(subscribe("quantity=2", "paid")).isEqualTo(Meaning.UNKNOWN);
  }

  @Test
  void theReadOfAnInvoiceIsCounted() throws IOException {
    subscribe("customer=1", "paid");
    assertThat(furtherRequests).hasValue(1);
  }

  private record Counting(AtomicInteger requests, Consumer<Result> then) implements CallListener {
    @Override
    public void accept(long sequence, Result.OfSend result) {
      then.accept(result);
    }

    @Override
    public void onFurtherRequest() {
      requests.incrementAndGet();
    }
  }

  private Meaning subscribe(String form, String invoiceStatus) throws IOException {
    try (Rig rig = new Rig(folder)) {
      String url =
          rig.serve(
              (request, responder) -> {
                boolean isList = request.target().startsWith("/v1/invoices?subscription=sub_1&");
                if (isList || request.target().equals("/v1/invoices/in_1")) {
                  String invoice =
                      "{'status':'%s','collection_method':'%s','created':%d}"
                          .formatted(invoiceStatus, collection, createdSeconds)
                          .replace('\'', '"');
                  if (isList) {
                    invoice =
                        "{\"has_more\":%b,\"data\":[%s%s]}"
                            .formatted(
                                hasMoreInvoices,
                                isBilledAgain ? PAID + "," : "",
                                invoiceStatus.equals(NO_INVOICE) ? "" : invoice);
                  }
                  boolean isAllowed = "Bearer k".equals(request.headers().get("authorization"));
                  responder.respond(
                      HttpResponse.json(isAllowed ? invoiceReply : 401, invoice.getBytes(UTF_8)));
                  return;
                }
                String asked = request.target() + new String(request.body(), UTF_8);
                String invoice =
                    asked.contains("latest_invoice")
                        ? "{'status':'" + invoiceStatus + "'}"
                        : "'in_1'";
                String body =
                    (path.startsWith("/subscription_items")
                            ? "{'id':'si_1','object':'subscription_item','subscription':'sub_1'}"
                            : path.startsWith("/subscription_schedules")
                                ? "{'id':'ss_1','object':'subscription_schedule','status':'active','subscription':%s}"
                                    .formatted(
                                        path.contains("expand") ? "{'id':'sub_1'}" : "'sub_1'")
                                : "{'id':'1','object':'subscription','status':'%s','latest_invoice':%s}"
                                    .formatted(status, invoice))
                        .replace('\'', '"');
                responder.respond(
                    HttpResponse.json(200, body.getBytes(UTF_8))
                        .with("stripe-version", "1")
                        .with("idempotent-replayed", String.valueOf(isReplay)));
              });
      rig.start(
          "provider = 'stripe'", "headers.authorization = 'Bearer k'", "url = '" + url + "/v1'");
      var channel = rig.channel(0, 1, "");
      var call =
          new EffectCall.ThirdParty(
              1,
              path,
              form.getBytes(UTF_8),
              null,
              "k",
              () -> false,
              CallStop.NEVER,
              System::currentTimeMillis,
              keySinceMillis);
      Result result =
          rig.<Result>call(
              (sender, then) -> sender.send(channel, call, new Counting(furtherRequests, then)));
      if (!(result instanceof Result.Response reply)) {
        return ((Result.Failed) result).maybeTaken() ? Meaning.DOUBT : Meaning.RETRY;
      }
      return channel.destination().replies().read(path, null, reply).meaning();
    }
  }
}
