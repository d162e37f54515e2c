package dev.semel.server.apps;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Ends a stopped run's read of a socket, which an interrupt does not. Public only because the
 * rewritten classes of application jars call it.
 */
public final class StoppableSockets {
  private static final Map<Thread, Socket> READING = new ConcurrentHashMap<>();

  private StoppableSockets() {}

  /**
   * Replaces {@link Socket#getInputStream}. A read is ended as on a virtual thread: by closing the
   * socket.
   */
  public static InputStream getInputStream(Socket socket) throws IOException {
    return new FilterInputStream(socket.getInputStream()) {
      @Override
      public int read() throws IOException {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
      }

      @Override
      public int read(byte[] into, int offset, int length) throws IOException {
        READING.put(Thread.currentThread(), socket);
        try {
          return in.read(into, offset, length);
        } finally {
          READING.remove(Thread.currentThread());
        }
      }
    };
  }

  /** Interrupts the thread, and closes the socket that it reads. */
  static void interrupt(Thread thread) {
    thread.interrupt();
    Socket socket = READING.remove(thread);
    if (socket != null) {
      // Closing can wait too, or be the application's code.
      Thread.startVirtualThread(() -> close(socket));
    }
  }

  private static void close(Socket socket) {
    try {
      socket.close();
    } catch (IOException ignored) {
      // If the read goes on, the run is stuck, and is logged as that.
    }
  }
}
