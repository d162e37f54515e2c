package dev.semel.server.config;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Finds loopback ports for child processes. They lie below the range from which the kernel picks
 * for outgoing connections, so that a port is still free when its process starts, or starts again.
 */
public final class FreePorts {
  private static final int FIRST = 10_000;

  /** Linux's range starts at 32,768 by default, and at 16,384 on some hosts. */
  private static final int COUNT = 6_000;

  private static final AtomicInteger NEXT =
      new AtomicInteger(ThreadLocalRandom.current().nextInt(COUNT));

  /** Byte N of this file is locked by the process that gave port N out, until it ends. */
  private static final FileChannel CLAIMS = openClaims();

  private static final Map<Integer, FileLock> CLAIMED = new ConcurrentHashMap<>();

  private FreePorts() {}

  /** A port that nothing listens on, and that neither this process nor another has given out. */
  public static int next() throws IOException {
    for (int tried = 0; tried < COUNT; tried++) {
      int port = FIRST + NEXT.getAndIncrement() % COUNT;
      if (claim(port) && isFree(port)) {
        return port;
      }
    }
    throw new BindException("no port is free on the loopback address");
  }

  /**
   * Reserves the port with a file lock. Binding is not enough, because the port is unbound until
   * its process starts and whenever that is down.
   */
  private static boolean claim(int port) throws IOException {
    FileLock lock = CLAIMED.containsKey(port) ? null : CLAIMS.tryLock(port, 1, false);
    return lock != null && CLAIMED.put(port, lock) == null;
  }

  private static FileChannel openClaims() {
    String name = "semel-ports-" + System.getProperty("user.name");
    try {
      return FileChannel.open(
          Path.of(System.getProperty("java.io.tmpdir"), name), CREATE, WRITE, NOFOLLOW_LINKS);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static boolean isFree(int port) throws IOException {
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (BindException taken) {
      return false;
    }
  }
}
