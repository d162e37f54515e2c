package dev.semel.processes;

import dev.semel.backup.store.BucketStore;
import dev.semel.server.config.FreePorts;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.S3Client;

/** SeaweedFS's S3-compatible server, {@code weed} on the path, on loopback and with one bucket. */
public final class BucketServer implements AutoCloseable {
  public static final String BUCKET = "semel";

  private static final String REGION = "us-east-1";
  private static final String ACCESS_KEY = "test-access-key";
  private static final String SECRET_KEY = "test-secret-key";

  private final URI endpoint;
  private final Process process;

  /** Returns once the bucket exists. The server's data and log are in the folder. */
  public BucketServer(Path folder) throws IOException, InterruptedException {
    Path identities =
        Files.writeString(
            Files.createDirectories(folder).resolve("identities.json"),
            """
            {"identities": [{"name": "test", "actions": ["Admin"],
              "credentials": [{"accessKey": "%s", "secretKey": "%s"}]}]}
            """
                .formatted(ACCESS_KEY, SECRET_KEY));
    endpoint = URI.create("http://127.0.0.1:" + FreePorts.next());
    List<String> command =
        new ArrayList<>(
            List.of(
                "weed",
                "server",
                "-ip=127.0.0.1",
                "-ip.bind=127.0.0.1",
                "-master.telemetry=false",
                "-dir=" + folder,
                "-master.volumeSizeLimitMB=1024",
                "-volume.max=1000",
                "-s3",
                "-s3.ip.bind=127.0.0.1",
                "-s3.config=" + identities,
                "-s3.port=" + endpoint.getPort(),
                "-s3.port.iceberg=0"));
    for (String port :
        List.of(
            "master.port",
            "master.port.grpc",
            "volume.port",
            "volume.port.grpc",
            "filer.port",
            "filer.port.grpc",
            "s3.port.grpc")) {
      command.add("-" + port + "=" + FreePorts.next());
    }
    process =
        new ProcessBuilder(command)
            .directory(folder.toFile())
            .redirectErrorStream(true)
            .redirectOutput(folder.resolve("weed.log").toFile())
            .start();
    try {
      makeBucket();
      // The first write waits until the server has made its volumes.
      new BucketStore(access(), BUCKET, "").putIfAbsent("first", new byte[1]);
    } catch (IOException | SdkException | InterruptedException failure) {
      close();
      throw failure;
    }
  }

  public BucketStore.Access access() {
    return new BucketStore.Access(endpoint, REGION, () -> ACCESS_KEY, () -> SECRET_KEY, null);
  }

  /** The lines of a {@code [backup]} table that name the bucket. */
  public String settings() {
    return """
        url = "s3://%s/archive"
        endpoint = "%s"
        region = "%s"
        access-key = "%s"
        secret-key = "%s"
        """
        .formatted(BUCKET, endpoint, REGION, ACCESS_KEY, SECRET_KEY);
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }

  private void makeBucket() throws InterruptedException {
    long deadline = System.nanoTime() + LocalCluster.PATIENCE.toNanos();
    try (S3Client client = access().connect()) {
      while (true) {
        try {
          client.createBucket(it -> it.bucket(BUCKET));
          return;
        } catch (SdkException notYet) {
          if (!process.isAlive() || System.nanoTime() - deadline > 0) {
            throw notYet;
          }
          Thread.sleep(200);
        }
      }
    }
  }
}
