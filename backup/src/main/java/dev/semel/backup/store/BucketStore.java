package dev.semel.backup.store;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.ResponseBytes;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.exception.SdkServiceException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.http.apache5.ProxyConfiguration;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.utils.BinaryUtils;
import software.amazon.awssdk.utils.Md5Utils;

/**
 * Objects in an S3-compatible bucket that has conditional writes. A gateway may answer any request
 * with 200, so a success counts only with the bucket's own proof, and is otherwise a failure.
 */
public final class BucketStore implements ObjectStore {
  /** A connection that is silent for this long is given up, and the request is tried again. */
  private static final Duration SILENCE = Duration.ofSeconds(10);

  /** This also ends a write that the server has stopped reading. */
  private static final Duration LONGEST_ATTEMPT = Duration.ofSeconds(60);

  /** Pauses are random, and three attempts may all fall within another's write. */
  private static final int ATTEMPTS = 5;

  /** Fewer than the client has connections, so that uploads go on. */
  private static final int REQUESTS_AT_ONCE = 32;

  /**
   * How to reach a bucket. The keys are asked for with each request, so they can be rotated.
   *
   * @param endpoint null for Amazon's own in that region
   * @param authority a PEM file of the certificates to trust, or null for the JDK's
   */
  public record Access(
      @Nullable URI endpoint,
      String region,
      Supplier<String> accessKey,
      Supplier<String> secretKey,
      @Nullable Path authority) {
    /** It takes no profile, proxy or choice of endpoints from the machine. */
    public S3Client connect() {
      return NoProfiles.during(this::build);
    }

    private S3Client build() {
      return S3Client.builder()
          .defaultsMode(DefaultsMode.STANDARD)
          .region(Region.of(region()))
          .dualstackEnabled(false)
          .fipsEnabled(false)
          .endpointOverride(endpoint())
          .forcePathStyle(endpoint() != null)
          .credentialsProvider(
              () -> AwsBasicCredentials.create(accessKey().get(), secretKey().get()))
          // Objects carry their own checksums, and many compatible servers refuse the SDK's.
          .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
          .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
          .serviceConfiguration(it -> it.chunkedEncodingEnabled(false).expectContinueEnabled(false))
          .httpClientBuilder(httpClient())
          .overrideConfiguration(
              it ->
                  it.defaultProfileFile(ProfileFile.aggregator().build())
                      .apiCallAttemptTimeout(LONGEST_ATTEMPT)
                      .retryStrategy(
                          retries ->
                              retries
                                  .maxAttempts(ATTEMPTS)
                                  .retryOnException(Access::isConflict)
                                  .treatAsThrottling(
                                      failure ->
                                          failure instanceof SdkServiceException refusal
                                              && (refusal.isThrottlingException()
                                                  || isConflict(refusal)))))
          .build();
    }

    private Apache5HttpClient.Builder httpClient() {
      Apache5HttpClient.Builder builder =
          Apache5HttpClient.builder()
              .socketTimeout(SILENCE)
              .proxyConfiguration(
                  ProxyConfiguration.builder().useEnvironmentVariableValues(false).build());
      if (authority != null) {
        TrustManager[] trusting = trusting(authority);
        builder.tlsTrustManagersProvider(() -> trusting);
      }
      return builder;
    }

    private static TrustManager[] trusting(Path file) {
      try (InputStream pem = Files.newInputStream(file)) {
        KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
        trusted.load(null, null);
        for (Certificate each : CertificateFactory.getInstance("X.509").generateCertificates(pem)) {
          trusted.setCertificateEntry("authority " + trusted.size(), each);
        }
        if (trusted.size() == 0) {
          throw new CertificateException("it has none");
        }
        TrustManagerFactory factory =
            TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        factory.init(trusted);
        return factory.getTrustManagers();
      } catch (IOException | GeneralSecurityException e) {
        throw new IllegalArgumentException(
            "backup.tls.authority must be a PEM file of certificates, and "
                + file
                + " is not: "
                + e,
            e);
      }
    }

    /** Two conditional writes of one name overlapped. The pause must outlast the other write. */
    private static boolean isConflict(Throwable failure) {
      return failure instanceof S3Exception refusal && refusal.statusCode() == 409;
    }
  }

  private final S3Client client;
  private final String bucket;
  private final String prefix;

  /** The prefix is empty, or ends with a slash. */
  public BucketStore(Access access, String bucket, String prefix) {
    this.bucket = bucket;
    this.prefix = prefix;
    client = access.connect();
  }

  @Override
  public boolean putIfAbsent(String name, byte[] contents) throws IOException {
    byte[] md5 = Md5Utils.computeMD5Hash(contents);
    SdkHttpResponse reply;
    try {
      // A bucket with Object Lock needs a checksum, and every compatible server knows this one.
      reply =
          client
              .putObject(
                  it ->
                      it.bucket(bucket)
                          .key(prefix + name)
                          .ifNoneMatch("*")
                          .contentMD5(BinaryUtils.toBase64(md5)),
                  RequestBody.fromBytes(contents))
              .sdkHttpResponse();
    } catch (SdkException e) {
      if (e instanceof S3Exception refusal && refusal.statusCode() == 412) {
        return false;
      }
      throw failure(e);
    }
    // A bucket that encrypts objects with a key of its own gives them other tags.
    if (!BucketReplies.names(reply, md5) && !Arrays.equals(get(name), contents)) {
      throw foreignReply("the write of " + name);
    }
    return true;
  }

  @Override
  public byte @Nullable [] get(String name) throws IOException {
    try {
      return read(name).asByteArrayUnsafe();
    } catch (NoSuchKeyException absent) {
      return null;
    } catch (SdkException e) {
      throw failure(e);
    }
  }

  /**
   * A sound object is its own proof. A page must not pass for a damaged one, which may be deleted.
   */
  private ResponseBytes<GetObjectResponse> read(String name) throws IOException {
    ResponseBytes<GetObjectResponse> object =
        client.getObjectAsBytes(it -> it.bucket(bucket).key(prefix + name));
    if (!BucketReplies.isBuckets(object.response().sdkHttpResponse())
        && ArchiveKey.damageOf(object.asByteArrayUnsafe()) != null) {
      throw foreignReply("the request for " + name);
    }
    return object;
  }

  @Override
  public boolean has(String name) throws IOException {
    try {
      return BucketReplies.isBuckets(head(name).sdkHttpResponse()) || get(name) != null;
    } catch (NoSuchKeyException absent) {
      return false;
    } catch (SdkException e) {
      throw failure(e);
    }
  }

  private HeadObjectResponse head(String name) {
    return client.headObject(it -> it.bucket(bucket).key(prefix + name));
  }

  @Override
  public int requestsAtOnce() {
    return REQUESTS_AT_ONCE;
  }

  @Override
  public List<String> list(String folder) throws IOException {
    String start = prefix + folder + "/";
    List<String> keys = new ArrayList<>();
    try {
      for (ListObjectsV2Response page :
          client.listObjectsV2Paginator(it -> it.bucket(bucket).prefix(start).delimiter("/"))) {
        if (page.isTruncated() == null && page.name() == null) {
          throw foreignReply("the listing of " + start);
        }
        // The SDK's pager takes a page with no token for the last.
        if (Boolean.TRUE.equals(page.isTruncated())
            && Objects.toString(page.nextContinuationToken(), "").isEmpty()) {
          throw new IOException(
              "the bucket %s cut its listing of %s short and gave no continuation token; use a store that pages ListObjectsV2, or that lists 1,000 names at once"
                  .formatted(bucket, start));
        }
        page.contents().forEach(object -> keys.add(object.key()));
        page.commonPrefixes().forEach(inner -> keys.add(inner.prefix()));
      }
    } catch (SdkException e) {
      throw failure(e);
    }
    return keys.stream()
        .map(key -> key.substring(start.length()).replace("/", ""))
        .filter(name -> !name.isEmpty())
        .sorted()
        .toList();
  }

  /** A replica at another server may have the same bucket name and times. */
  @Override
  public String origin(String name) throws IOException {
    try {
      HeadObjectResponse head = head(name);
      return "made "
          + (BucketReplies.isBuckets(head.sdkHttpResponse())
              ? head.lastModified()
              : read(name).response().lastModified())
          + " in bucket "
          + URLEncoder.encode(bucket + "/" + prefix, StandardCharsets.UTF_8)
          + client
              .serviceClientConfiguration()
              .endpointOverride()
              .map(it -> " by port " + portAndPath(it) + " at " + it.getHost())
              .orElse("");
    } catch (SdkException e) {
      throw failure(e);
    }
  }

  private static String portAndPath(URI endpoint) {
    int usual = "https".equalsIgnoreCase(endpoint.getScheme()) ? 443 : 80;
    return (endpoint.getPort() < 0 ? usual : endpoint.getPort())
        + endpoint.getRawPath().replaceFirst("/+$", "");
  }

  @Override
  public void delete(String name) throws IOException {
    deleteAll("", List.of(name));
  }

  /** One node deletes what all have written, so it cannot wait for each round trip. */
  @Override
  public void deleteAll(String folder, List<String> names) throws IOException {
    try {
      List<SdkHttpResponse> replies =
          names.stream()
              .gather(
                  Gatherers.mapConcurrent(
                      REQUESTS_AT_ONCE,
                      name ->
                          client
                              .deleteObject(it -> it.bucket(bucket).key(prefix + name))
                              .sdkHttpResponse()))
              .toList();
      if (!replies.stream().allMatch(it -> it.statusCode() == 204 || BucketReplies.isBuckets(it))) {
        throw foreignReply("a deletion");
      }
    } catch (SdkException e) {
      throw failure(e);
    }
  }

  private IOException foreignReply(String request) {
    return new IOException(
        "the bucket %s did not confirm %s; a gateway may have answered in its place"
            .formatted(bucket, request));
  }

  private IOException failure(SdkException cause) {
    return new IOException("the bucket " + bucket + ": " + cause.getMessage(), cause);
  }
}
