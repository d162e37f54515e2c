package dev.semel.lab.services;

import dev.semel.http.HttpResponse;
import dev.semel.http.LentText;
import dev.semel.http.server.Responder;
import java.util.Arrays;

/**
 * Replies that leave together. They are kept in arrays, since a collector must copy every object
 * that a waiting reply has, and each has left the processor's cache by the time that it is sent.
 */
final class ReplyBatch {
  /** Takes one reply. The arguments are those of {@link #add}. */
  interface Visitor {
    void visit(Responder responder, HttpResponse response, LentText effectId, long turn);
  }

  private Responder[] responders = new Responder[16];
  private HttpResponse[] responses = new HttpResponse[16];
  private long[] turns = new long[16];

  /** Each effect ID in ASCII, after its length in one byte. */
  private byte[] ids = new byte[512];

  private int idBytes;
  private int size;

  /**
   * Adds a reply.
   *
   * @param effectId is to be added to the response as a header, unless it is empty
   * @param turn the turn of its loop that must be durable before it leaves; 0 if it rests on
   *     nothing
   */
  void add(Responder responder, HttpResponse response, CharSequence effectId, long turn) {
    if (size == responders.length) {
      responders = Arrays.copyOf(responders, 2 * size);
      responses = Arrays.copyOf(responses, 2 * size);
      turns = Arrays.copyOf(turns, 2 * size);
    }
    responders[size] = responder;
    responses[size] = response;
    turns[size++] = turn;
    if (ids.length - idBytes <= effectId.length()) {
      ids = Arrays.copyOf(ids, 2 * ids.length);
    }
    ids[idBytes++] = (byte) effectId.length();
    if (effectId instanceof LentText lent) {
      lent.copyTo(ids, idBytes);
    } else {
      for (int i = 0; i < effectId.length(); i++) {
        ids[idBytes + i] = (byte) effectId.charAt(i);
      }
    }
    idBytes += effectId.length();
  }

  int size() {
    return size;
  }

  void clear() {
    Arrays.fill(responders, 0, size, null);
    size = 0;
    idBytes = 0;
  }

  void forEach(Visitor visitor) {
    // This fetches the responders into the cache, many at once. Sending would wait for each in
    // turn.
    for (int i = 0; i < size; i++) {
      responders[i].loop();
    }
    LentText id = new LentText();
    for (int i = 0, at = 0; i < size; i++, at += 1 + ids[at]) {
      visitor.visit(responders[i], responses[i], id.pointAt(ids, at + 1, ids[at]), turns[i]);
    }
  }
}
