package dev.semel.format.effect;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.format.AppKey;
import dev.semel.format.CommandId;
import dev.semel.format.Fields;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The effect rows in one block's tail. Each starts with a byte of flags, and leaves out what it
 * shares with the row before it, so that there is less to compress.
 */
public final class EffectTail {
  private static final int NEW_APP_KEY = 1;
  private static final int NEW_COMMAND_ID = 2;
  private static final int NEW_BODY = 4;
  private static final int HAS_NONCE = 8;
  private static final int HAS_PROGRESS = 16;
  private static final int HAS_OPTIONS = 32;
  private static final int HAS_FIELDS = 64;

  private EffectTail() {}

  private static long zigzag(long value) {
    return value << 1 ^ value >> 63;
  }

  public static long unzigzag(long coded) {
    return coded >>> 1 ^ -(coded & 1);
  }

  /** Writes one tail after another. */
  public static final class Writer {
    private final ByteWriter out = new ByteWriter(4096);
    private byte @Nullable [] appKey;
    private long commandId;
    private byte @Nullable [] body;
    private int count;

    /** Returns the row's size, counting a repeated body, which a reader may hold many times. */
    public int add(EffectRow row) {
      int start = out.size();
      Intent intent = row.intent();
      boolean newAppKey = !Arrays.equals(row.appKey().prefix(), appKey);
      boolean newBody = !Arrays.equals(intent.body(), body);
      boolean hasProgress = !row.progress().equals(EffectProgress.PLAIN) || row.repeats() > 0;
      out.int8(
          (newAppKey ? NEW_APP_KEY : 0)
              | (row.commandId() != commandId ? NEW_COMMAND_ID : 0)
              | (newBody ? NEW_BODY : 0)
              | (row.nonce() != Nonce.NONE ? HAS_NONCE : 0)
              | (hasProgress ? HAS_PROGRESS : 0)
              | (intent.hasOptions() ? HAS_OPTIONS : 0)
              | (row.fields().isEmpty() ? 0 : HAS_FIELDS));
      if (newAppKey) {
        appKey = row.appKey().prefix();
        out.bytes(appKey);
      }
      if (row.commandId() != commandId) {
        out.varint(zigzag(row.commandId() - commandId));
        commandId = row.commandId();
      }
      intent.writeHead(out);
      if (newBody) {
        body = intent.body();
        out.bytes(body);
      }
      if (row.nonce() != Nonce.NONE) {
        out.int64(row.nonce());
      }
      if (hasProgress) {
        EffectProgress.write(row.progress(), out);
        out.varint(row.repeats());
      }
      if (intent.hasOptions()) {
        intent.writeOptions(out);
      }
      if (!row.fields().isEmpty()) {
        row.fields().writeTo(out);
      }
      count++;
      return out.size() - start + (newBody ? 0 : intent.body().length);
    }

    public ByteWriter plain() {
      return out;
    }

    public int count() {
      return count;
    }

    public void clear() {
      out.truncate(0);
      appKey = null;
      commandId = CommandId.NONE;
      body = null;
      count = 0;
    }
  }

  /** Reads one tail from its start, and builds only the rows that are asked for. */
  public static final class Reader {
    private static final int NOWHERE = -1;

    private final byte[] bytes;
    private ByteReader in;
    private int next;

    // The last row that was passed.
    private int appKeyOffset = NOWHERE;
    private long commandId = CommandId.NONE;
    private int headOffset;
    private int bodyOffset = NOWHERE;
    private long nonce;
    private EffectProgress progress = EffectProgress.PLAIN;
    private int repeats;
    private int optionsOffset = NOWHERE;
    private int fieldsOffset = NOWHERE;

    public Reader(byte[] bytes) {
      this.bytes = bytes;
      this.in = new ByteReader(bytes);
    }

    /** The row at an index. One below the last that was read makes it start again. */
    public EffectRow read(int index) {
      passThrough(index);
      AppKey appKey = AppKey.parse(from(appKeyOffset).bytes());
      Intent intent = Intent.readFrom(from(headOffset), from(bodyOffset));
      if (optionsOffset != NOWHERE) {
        intent = intent.withOptionsFrom(from(optionsOffset));
      }
      Fields<EffectField> fields =
          fieldsOffset == NOWHERE ? Fields.none() : Fields.readFrom(from(fieldsOffset));
      return new EffectRow(commandId, appKey, intent, progress, nonce, repeats, fields);
    }

    private void passThrough(int index) {
      if (index < next - 1) {
        in = new ByteReader(bytes);
        next = 0;
        commandId = CommandId.NONE;
      }
      for (; next <= index; next++) {
        pass();
      }
    }

    private void pass() {
      int flags = in.int8();
      if ((flags & NEW_APP_KEY) != 0) {
        appKeyOffset = skipBytes();
      }
      if ((flags & NEW_COMMAND_ID) != 0) {
        commandId += unzigzag(in.varint());
      }
      headOffset = in.position();
      Intent.skipHead(in);
      if ((flags & NEW_BODY) != 0) {
        bodyOffset = skipBytes();
      }
      nonce = (flags & HAS_NONCE) != 0 ? in.int64() : Nonce.NONE;
      boolean hasProgress = (flags & HAS_PROGRESS) != 0;
      progress = hasProgress ? EffectProgress.readFrom(in) : EffectProgress.PLAIN;
      repeats = hasProgress ? in.varint32() : 0;
      optionsOffset = (flags & HAS_OPTIONS) != 0 ? in.position() : NOWHERE;
      if (optionsOffset != NOWHERE) {
        Intent.skipOptions(in);
      }
      fieldsOffset = (flags & HAS_FIELDS) != 0 ? skipBytes() : NOWHERE;
    }

    private int skipBytes() {
      int offset = in.position();
      in.skip(in.varint32());
      return offset;
    }

    private ByteReader from(int offset) {
      if (offset == NOWHERE) {
        throw new ByteReader.Malformed("a block's first effect lacks its app key or its body");
      }
      return new ByteReader(bytes, offset, bytes.length - offset);
    }
  }
}
