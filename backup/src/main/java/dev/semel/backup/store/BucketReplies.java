package dev.semel.backup.store;

import java.util.Locale;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.utils.BinaryUtils;

/** Tells a bucket's successes from those of a gateway that answers in its place. */
final class BucketReplies {
  /**
   * An MD5 or its likeness, with a count if it has parts. Web servers tag their pages otherwise.
   */
  private static final Predicate<String> IS_OBJECT_TAG =
      Pattern.compile("\"?\\p{XDigit}{32}(-[0-9]+)?\"?").asMatchPredicate();

  private BucketReplies() {}

  /** A page may be served from another bucket, and have its marks. */
  static boolean isBuckets(SdkHttpResponse reply) {
    return !header(reply, "content-type").toLowerCase(Locale.ROOT).contains("html")
        && (IS_OBJECT_TAG.test(header(reply, "etag"))
            || !header(reply, "x-amz-request-id").isEmpty());
  }

  /** Whether the reply to a write names the contents that have this MD5. */
  static boolean names(SdkHttpResponse reply, byte[] md5) {
    return header(reply, "etag").replace("\"", "").equalsIgnoreCase(BinaryUtils.toHex(md5));
  }

  private static String header(SdkHttpResponse reply, String name) {
    return reply.firstMatchingHeader(name).orElse("");
  }
}
