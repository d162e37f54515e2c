package dev.semel.http.client;

import dev.semel.http.HttpResponse;

/**
 * Hears how requests ended, and tells them apart by the tags that they were sent with. One handler
 * can serve any number of requests, so a request in flight needs no object. Each gets exactly one
 * call, on the client's loop, never from within send.
 */
public interface TaggedHandler {
  void onResponse(long tag, HttpResponse response);

  void onFailure(long tag, HttpFailure failure);
}
