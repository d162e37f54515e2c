package dev.semel.server.destinations;

import java.util.List;
import java.util.Map;

/** What the payment presets read otherwise than those of feature level 11, for an upgrade. */
public final class DestinationFindings {
  private static final String ALL =
      "A read, and a call that moves no money, now succeeds though nothing is paid, so let no"
          + " handler or `then` take that for a payment. A reply that the preset does not list for"
          + " its operation is now unknown, so give replies rules for any other operation, and for"
          + " a url that hides the provider's paths.";

  private static final Map<String, String> CHANGES =
      Map.of(
          "stripe",
          "Give each POST to a subscription expand[]=latest_invoice, and each to a schedule"
              + " expand[]=subscription.latest_invoice, and change items through their"
              + " subscription; otherwise those calls are unknown. So is any error from paying or"
              + " finalizing an invoice, and making one that Stripe has yet to collect.",
          "adyen",
          "A capture, cancel or refund that is \"received\" now succeeds, so wait for its webhook"
              + " before you count it as made. To keep it unknown, add replies.unknown ="
              + " [{ status = 201, field = \"status\", is = \"received\" }].",
          "paypal",
          "An order that awaits its payer now succeeds. An order is judged only by its payment, so"
              + " keep the header prefer at return=representation.");

  private DestinationFindings() {}

  /** One finding, with its cure, for each destination that has a payment preset. */
  public static List<String> of(List<DestinationSettings> destinations) {
    return destinations.stream()
        .filter(it -> CHANGES.containsKey(it.provider))
        .map(it -> "destinations." + it.name() + ": " + CHANGES.get(it.provider) + " " + ALL)
        .toList();
  }
}
