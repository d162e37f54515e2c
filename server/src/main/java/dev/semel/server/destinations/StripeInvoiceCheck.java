package dev.semel.server.destinations;

import dev.semel.http.Headers;
import dev.semel.http.HttpRequest;
import dev.semel.http.HttpResponse;
import dev.semel.http.client.HttpClient;
import dev.semel.primary.port.CallListener;
import dev.semel.primary.port.EffectCall;
import dev.semel.primary.port.ReplyRules;
import dev.semel.primary.port.Result;
import dev.semel.server.template.JsonDocument;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Reads the invoice of a Stripe subscription, which is active or in its trial whether its bank
 * debit is paid or pending. The reply to a change of its items or its schedule does not even show a
 * decline. Expanding the invoice would change the call's parameters, which its key forbids, and the
 * reply that handlers read. So the finding is added as a header, for the preset's rules.
 *
 * @param api the call's target up to {@code /subscription}, or to the customer before that
 */
record StripeInvoiceCheck(
    Endpoint endpoint, HttpClient client, String api, EffectCall.ThirdParty call, CallListener next)
    implements CallListener {
  private static final String HEADER = "semel-invoice";

  private static final Pattern SUBSCRIPTION =
      Pattern.compile(
          "([^?]*?)(/customers/[^/?]+)?/subscription(s|_items|_schedules)(/[^/?]+(/resume)?)?/?(\\?.*)?");

  /** The listener for a call to Stripe. */
  static CallListener around(
      Endpoint endpoint,
      HttpClient client,
      String target,
      EffectCall.ThirdParty call,
      CallListener next) {
    Matcher path = SUBSCRIPTION.matcher(target);
    return path.matches() && endpoint.settings.methodOf(call).equals("POST")
        ? new StripeInvoiceCheck(endpoint, client, path.group(1), call, next)
        : next;
  }

  @Override
  public void accept(long sequence, Result.OfSend result) {
    if (result instanceof Result.Response reply && reply.status() == 200) {
      JsonDocument object = new JsonDocument(reply.body());
      String invoice = field(object, "latest_invoice");
      // The call may have expanded it.
      String owner = field(object, "subscription") + field(object, "subscription.id");
      if (field(object, "status").matches("active|trialing") && invoice.matches("\\w+")) {
        read(sequence, "/invoices/" + invoice, reply, it -> isPending(it, "", reply));
        return;
      } else if (field(object, "object").matches("subscription_(item|schedule)")
          && owner.matches("\\w+")) {
        // The reply names no invoice, and the subscription's latest may be another change's.
        String query =
            "?subscription=" + owner + "&limit=100&created%5Bgte%5D=" + sinceSeconds(reply);
        read(sequence, "/invoices" + query, reply, list -> isAnyPending(list, reply));
        return;
      }
    }
    next.accept(sequence, result);
  }

  private void read(
      long sequence, String target, Result.Response reply, Predicate<JsonDocument> isPending) {
    next.onFurtherRequest();
    client.send(
        HttpRequest.get(api + target, headers()),
        endpoint.settings.timeoutMillis,
        new HttpAttempt<Result.OfSend>(
            endpoint.maxReplyBytes(),
            found -> withFinding(reply, found, isPending),
            judged -> next.accept(sequence, judged),
            failed -> next.accept(sequence, unread(failed.why()))));
  }

  /** Those of the call, since they select its account. */
  private Headers headers() {
    Headers headers = new Headers().addAll(endpoint.headers());
    if (call.shape() != null) {
      call.shape().headers().forEach(headers::add);
    }
    AccessTokens.Token token = endpoint.tokens == null ? null : endpoint.tokens.latest();
    return token == null ? headers : headers.add("authorization", token.authorization);
  }

  /** A page that is not the whole list may leave an unpaid invoice out. */
  private boolean isAnyPending(JsonDocument list, Result.Response reply) {
    return !list.text("has_more").equals("false")
        || IntStream.range(0, list.value("data").size())
            .anyMatch(index -> isPending(list, "data." + index + ".", reply));
  }

  /** The names of the invoice's fields begin with {@code within}. */
  private boolean isPending(JsonDocument json, String within, Result.Response reply) {
    return !json.text(within + "status").matches("paid|draft")
        && !field(json, within + "collection_method").equals("send_invoice")
        && Long.parseLong(json.text(within + "created")) >= sinceSeconds(reply);
  }

  /** An invoice from before Stripe acted is not this call's. The hour is for clock error. */
  private long sinceSeconds(Result.Response reply) {
    long sinceMillis = call.keySinceMillis();
    if (ReplyRules.isSureReplay(reply)) { // A history that a restore has lost may have begun it.
      long lifetimeMillis = endpoint.settings.destination.keyLifetime().toMillis();
      sinceMillis = Math.min(sinceMillis, call.wallMillis().getAsLong() - lifetimeMillis);
    }
    return Math.max(0, sinceMillis / 1000 - 3600);
  }

  /** If a field is missing, {@link HttpAttempt} leaves the call in doubt. */
  private static Result.OfSend withFinding(
      Result.Response reply, HttpResponse found, Predicate<JsonDocument> isPending) {
    if (found.status() != 200) {
      return unread("HTTP " + found.status());
    } else if (!isPending.test(new JsonDocument(found.body()))) {
      return reply;
    }
    return new Result.Response(
        reply.status(),
        name -> name.equals(HEADER) ? "pending" : reply.headers().apply(name),
        reply.body(),
        reply.truncated(),
        0);
  }

  private static Result.Failed unread(String why) {
    return new Result.Failed("the subscription's invoice cannot be read: " + why, true, 0);
  }

  /** Empty if it is absent or unreadable. A call must get its result whatever the reply holds. */
  private static String field(JsonDocument json, String name) {
    try {
      return json.text(name);
    } catch (IllegalArgumentException absent) {
      return "";
    }
  }
}
