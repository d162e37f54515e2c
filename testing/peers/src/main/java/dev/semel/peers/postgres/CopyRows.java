package dev.semel.peers.postgres;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/** New rows for one table, in the binary form of COPY: PostgreSQL's cheapest way to insert. */
final class CopyRows {
  private static final byte[] HEADER = "PGCOPY\n\377\r\n\0\0\0\0\0\0\0\0\0".getBytes(ISO_8859_1);
  private static final int ROOM_FOR_COUNTS = 16;

  private final String sql;
  private ByteBuffer bytes = ByteBuffer.allocate(1 << 16).put(HEADER);

  CopyRows(String table) {
    sql = "COPY " + table + " FROM STDIN (FORMAT binary)";
  }

  CopyRows row(int columns) {
    room(0).putShort((short) columns);
    return this;
  }

  CopyRows add(long bigint) {
    room(Long.BYTES).putInt(Long.BYTES).putLong(bigint);
    return this;
  }

  CopyRows add(String text) {
    return add(text.getBytes(UTF_8));
  }

  CopyRows add(byte[] bytea) {
    room(bytea.length).putInt(bytea.length).put(bytea);
    return this;
  }

  /** Sends the rows, if there are any, and forgets them. */
  void send(Connection connection) throws SQLException {
    if (bytes.position() > HEADER.length) {
      row(-1);
      CopyIn copy = connection.unwrap(PGConnection.class).getCopyAPI().copyIn(sql);
      copy.writeToCopy(bytes.array(), 0, bytes.position());
      copy.endCopy();
      bytes.position(HEADER.length);
    }
  }

  private ByteBuffer room(int length) {
    if (bytes.remaining() < length + ROOM_FOR_COUNTS) {
      bytes = ByteBuffer.allocate(2 * bytes.capacity() + length).put(bytes.flip());
    }
    return bytes;
  }
}
