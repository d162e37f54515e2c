package dev.semel.http.client;

import dev.semel.http.HttpResponse;

/** Hears how one request ended: exactly one call, on the client's loop, never from within send. */
public interface ResponseHandler extends TaggedHandler {
  void onResponse(HttpResponse response);

  void onFailure(HttpFailure failure);

  @Override
  default void onResponse(long tag, HttpResponse response) {
    onResponse(response);
  }

  @Override
  default void onFailure(long tag, HttpFailure failure) {
    onFailure(failure);
  }
}
