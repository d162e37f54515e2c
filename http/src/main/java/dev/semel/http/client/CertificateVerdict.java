package dev.semel.http.client;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.handler.ssl.SslProtocols;
import io.netty.util.AttributeKey;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import javax.net.ssl.ExtendedSSLSession;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Holds back the end of a handshake while the server judges the client's certificate. In TLS 1.3
 * the client finishes first, and nothing tells it that it was accepted. Some servers reject it by
 * closing with no alert, which would leave a request that was already written in doubt.
 */
final class CertificateVerdict extends ChannelInboundHandlerAdapter {
  /** The wait is as long as the handshake took, which covers a round trip, and this much more. */
  private static final long CHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final long LONGEST_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** The JDK tells which alert it received only in its exception's message. */
  private static final Pattern REJECTION =
      Pattern.compile(
          "Received fatal alert: (bad_certificate|unsupported_certificate|unknown_ca"
              + "|certificate_(required|revoked|expired|unknown))$");

  private static final AttributeKey<Boolean> JUDGED_LATE =
      AttributeKey.valueOf(CertificateVerdict.class, "judgedLate");

  private long connectedNanos;

  /**
   * Whether a failure proves that the server read no request on this connection. The JDK does not
   * offer authentication after a TLS 1.3 handshake, so an alert about a certificate can only end
   * the handshake. In TLS 1.2 it could end a renegotiation that followed a request.
   */
  static boolean isRejection(ChannelHandlerContext context, Throwable failure) {
    return failure.getCause() instanceof SSLException alert
        && REJECTION.matcher(String.valueOf(alert.getMessage())).find()
        && context.channel().hasAttr(JUDGED_LATE);
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    connectedNanos = System.nanoTime();
    context.fireChannelActive();
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof SslHandshakeCompletionEvent handshake
        && handshake.isSuccess()
        && isJudgedLate(context.pipeline().get(SslHandler.class))) {
      context.channel().attr(JUDGED_LATE).set(true);
      long nanos = Math.min(System.nanoTime() - connectedNanos + CHECK_NANOS, LONGEST_WAIT_NANOS);
      context
          .executor()
          .schedule(() -> context.fireUserEventTriggered(event), nanos, TimeUnit.NANOSECONDS);
    } else {
      context.fireUserEventTriggered(event);
    }
  }

  /** A server names its signature algorithms only when it asks for a certificate. */
  private static boolean isJudgedLate(@Nullable SslHandler tls) {
    return tls != null
        && tls.engine().getSession() instanceof ExtendedSSLSession session
        && session.getProtocol().equals(SslProtocols.TLS_v1_3)
        && session.getPeerSupportedSignatureAlgorithms().length > 0;
  }
}
