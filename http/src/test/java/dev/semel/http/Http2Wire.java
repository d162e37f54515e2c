package dev.semel.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;

/** Lets a test play one end of an HTTP/2 connection frame by frame. */
abstract class Http2Wire extends Loopback {
  static final int DATA = 0;
  static final int HEADERS = 1;
  static final int RST_STREAM = 3;
  static final int SETTINGS = 4;
  static final int PING = 6;
  static final int GOAWAY = 7;
  static final int WINDOW_UPDATE = 8;
  static final int MAX_CONCURRENT_STREAMS = 3;
  static final int INITIAL_WINDOW_SIZE = 4;
  static final int ACK = 1;
  static final int END_STREAM = 1;
  static final int END_HEADERS = 4;
  static final int REFUSED_STREAM = 7;
  static final byte[] PREFACE = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".getBytes(UTF_8);

  // From HPACK's static table.
  static final byte[] STATUS_200 = {(byte) 0x88};
  static final byte ACCEPT_ENCODING = (byte) 0x90;
  static final byte[] GET_ROOT = {(byte) 0x82, (byte) 0x86, (byte) 0x84};

  static HttpRequest get() {
    return HttpRequest.get("/", new Headers());
  }

  static byte[] ints(int... values) {
    ByteBuffer bytes = ByteBuffer.allocate(4 * values.length);
    bytes.asIntBuffer().put(values);
    return bytes.array();
  }

  /** A header block from short pairs, such as "a=1,b=2". */
  static byte[] block(String fields) {
    StringBuilder block = new StringBuilder();
    for (String field : fields.split(",", -1)) {
      block.append('\0');
      for (String text : field.split("=", 2)) {
        block.append((char) text.length()).append(text);
      }
    }
    return block.toString().getBytes(UTF_8);
  }

  static byte[] setting(int id, int value) {
    return ByteBuffer.allocate(6).putShort((short) id).putInt(value).array();
  }

  record Frame(int type, int flags, int stream, byte[] payload) {}

  static final class Peer implements AutoCloseable {
    final Socket socket;
    final DataInputStream in;
    final DataOutputStream out;

    Peer(Socket socket) throws IOException {
      this.socket = socket;
      socket.setSoTimeout((int) WAIT);
      in = new DataInputStream(socket.getInputStream());
      out = new DataOutputStream(socket.getOutputStream());
    }

    static Peer accept(ServerSocket listener) throws IOException {
      return accept(listener, new byte[0]);
    }

    static Peer accept(ServerSocket listener, byte[] settings) throws IOException {
      Peer peer = new Peer(listener.accept());
      assertThat(peer.in.readNBytes(PREFACE.length)).isEqualTo(PREFACE);
      peer.write(SETTINGS, 0, 0, settings);
      return peer;
    }

    static Peer connect(URI url) throws IOException {
      Peer peer = new Peer(new Socket(InetAddress.getLoopbackAddress(), url.getPort()));
      peer.out.write(PREFACE);
      peer.write(SETTINGS, 0, 0, new byte[0]);
      return peer;
    }

    void write(int type, int flags, int stream, byte[] payload) throws IOException {
      ByteBuffer frame = ByteBuffer.allocate(9 + payload.length);
      frame.putInt(payload.length << 8 | type).put((byte) flags).putInt(stream).put(payload);
      out.write(frame.array());
    }

    Frame read() throws IOException {
      int lengthAndType = in.readInt();
      return new Frame(
          lengthAndType & 0xff, in.readByte(), in.readInt(), in.readNBytes(lengthAndType >>> 8));
    }

    byte[] await(int type, int stream) throws IOException {
      while (true) {
        Frame frame = read();
        if (frame.type == type && frame.stream == stream) {
          return frame.payload;
        }
      }
    }

    void answer(int stream) throws IOException {
      write(HEADERS, END_HEADERS | END_STREAM, stream, STATUS_200);
    }

    void answerPings() {
      try {
        while (true) {
          write(PING, ACK, 0, await(PING, 0));
        }
      } catch (IOException closed) {
        // The test has ended.
      }
    }

    /**
     * Counts all that the frames so far let the other end send. Bodies go on at the end of a read,
     * which may be after the first pong.
     */
    int dataBeforePong() throws IOException {
      return dataBeforeOnePong() + dataBeforeOnePong();
    }

    private int dataBeforeOnePong() throws IOException {
      write(PING, 0, 0, new byte[8]);
      int bytes = 0;
      for (Frame frame = read(); frame.type != PING || frame.flags != ACK; frame = read()) {
        bytes += frame.type == DATA ? frame.payload.length : 0;
      }
      return bytes;
    }

    @Override
    public void close() throws IOException {
      socket.close();
    }
  }
}
