package dev.semel.lab.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.semel.lab.record.WallClock;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.util.List;

/** A process that serves records, and how its clock relates to ours. */
public final class RecordSource {
  private static final int TIMEOUT_MILLIS = 5000;
  private static final int CLOCK_PROBES = 8;

  private final URI address;
  private volatile long aheadMicros;
  private volatile long clockErrorMicros;

  public RecordSource(URI address) {
    this.address = address;
  }

  public byte[] request(String method, String path) throws IOException {
    return request(method, path, "");
  }

  public byte[] request(String method, String path, String content) throws IOException {
    var http = (HttpURLConnection) address.resolve(path).toURL().openConnection(Proxy.NO_PROXY);
    http.setRequestMethod(method);
    http.setConnectTimeout(TIMEOUT_MILLIS);
    http.setReadTimeout(TIMEOUT_MILLIS);
    int status;
    byte[] body;
    try {
      if (!content.isEmpty()) {
        http.setDoOutput(true);
        http.getOutputStream().write(content.getBytes(UTF_8));
      }
      status = http.getResponseCode();
      try (InputStream in = status == 200 ? http.getInputStream() : http.getErrorStream()) {
        body = in == null ? new byte[0] : in.readAllBytes();
      }
    } catch (IOException e) {
      throw new IOException(address + path + " does not answer: " + e.getMessage(), e);
    }
    if (status != 200) {
      throw new IOException(address + path + " answers " + status + ": " + new String(body, UTF_8));
    }
    return body;
  }

  public String text(String path) throws IOException {
    return new String(request("GET", path), UTF_8);
  }

  public List<String> streams() throws IOException {
    return text("/v1/streams").lines().toList();
  }

  /** Reads its clock a few times, and goes by the quickest round trip, which bounds the error. */
  void compareClocks() throws IOException {
    long quickest = Long.MAX_VALUE;
    long ahead = 0;
    for (int i = 0; i < CLOCK_PROBES; i++) {
      long before = WallClock.micros();
      long theirs = Long.parseLong(text("/v1/clock"));
      long roundTrip = WallClock.micros() - before;
      if (roundTrip < quickest) {
        quickest = roundTrip;
        ahead = theirs - before - roundTrip / 2;
      }
    }
    long error = quickest / 2 + 1;
    // A slower probe replaces the estimate only if it contradicts it.
    if (clockErrorMicros == 0
        || error < clockErrorMicros
        || Math.abs(ahead - aheadMicros) > error) {
      aheadMicros = ahead;
      clockErrorMicros = error;
    }
  }

  long aheadMicros() {
    return aheadMicros;
  }

  long clockErrorMicros() {
    return clockErrorMicros;
  }

  @Override
  public String toString() {
    return address.getAuthority();
  }
}
