package dev.semel.http.client;

import dev.semel.http.HttpResponse;
import dev.semel.http.client.HttpFailure.Kind;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Who waits for a request. A handler that throws does not break the connection that called it. */
record Caller(TaggedHandler handler, long tag) {
  private static final Logger LOG = LoggerFactory.getLogger(Caller.class);

  /** A response that was cut at the limit is a failure, unless the options allow that. */
  void respond(HttpResponse response, ClientOptions options) {
    if (response.truncated() && !options.truncateBodies) {
      String why = "the response is over the limit of " + options.maxBodyBytes + " bytes";
      fail(new HttpFailure(Kind.INVALID, true, why));
      return;
    }
    try {
      handler.onResponse(tag, response);
    } catch (RuntimeException e) {
      LOG.error("A response's handler failed", e);
    }
  }

  void fail(HttpFailure failure) {
    try {
      handler.onFailure(tag, failure);
    } catch (RuntimeException e) {
      LOG.error("A response's handler failed", e);
    }
  }
}
