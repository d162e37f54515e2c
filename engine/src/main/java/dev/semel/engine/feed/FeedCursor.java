package dev.semel.engine.feed;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.base.Digests;
import dev.semel.primary.port.GroupId;
import dev.semel.rows.BucketPage;
import dev.semel.rows.Row;
import dev.semel.vsr.port.PrimaryLog;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/**
 * How far one reader of one group has come.
 *
 * @param op it has every change through this entry
 * @param sent how many changes of the next entry it has too
 * @param bucket the one whose rows it is copying, with the permanent rows first; or {@link
 *     BucketPage#END}
 * @param position in that bucket: a permanent row's key, or what only one store can read
 */
record FeedCursor(long op, int sent, long bucket, byte[] position) {
  static final byte[] START = new byte[0];

  private static final int VERSION = 1;
  private static final int SIGNATURE_BYTES = 12;

  /** The cursor was good once, and its reader must start again. */
  static final class Gone extends Exception {
    private static final long serialVersionUID = 1;

    Gone(String why) {
      super(why + "; start again without a cursor", null, false, false);
    }
  }

  /**
   * Turns cursors into text and back. The text is signed, because a store would take a wrong
   * position for damage, and a cursor of another application would skip records.
   */
  record Codec(GroupId group, long secret, PrimaryLog log, String app) {
    String write(FeedCursor cursor) {
      ByteWriter out = new ByteWriter().int8(VERSION).varint(group.cluster());
      out.varint(cursor.op).int64(log.hashAt(cursor.op)).varint(cursor.sent);
      if (cursor.isCopying()) {
        out.varint(cursor.bucket).bytes(cursor.position).varint(log.view());
      }
      out.raw(signatureOf(out.toArray()), 0, SIGNATURE_BYTES);
      return Base64.getUrlEncoder().withoutPadding().encodeToString(out.toArray());
    }

    /** Null if the text is no cursor of this group and application. */
    @Nullable FeedCursor read(String text) throws Gone {
      try {
        byte[] all = Base64.getUrlDecoder().decode(text);
        byte[] body = Arrays.copyOf(all, Math.max(0, all.length - SIGNATURE_BYTES));
        ByteReader in = new ByteReader(body);
        if (in.int8() != VERSION) {
          return null;
        } else if (in.varint() != group.cluster()) {
          throw new Gone("the cursor is from another cluster, or from before a restore");
        }
        byte[] signature = Arrays.copyOfRange(all, body.length, all.length);
        return MessageDigest.isEqual(signature, signatureOf(body)) ? readSigned(in) : null;
      } catch (IllegalArgumentException | ByteReader.Malformed e) {
        return null;
      }
    }

    private FeedCursor readSigned(ByteReader in) throws Gone {
      long op = in.varint();
      if (op < log.baseOp()) {
        throw new Gone("the primary no longer has the changes that follow the cursor");
      } else if (op > log.commit() || in.int64() != log.hashAt(op)) {
        throw new Gone("the cursor is from a part of the log that the group has lost");
      }
      int sent = in.varint32();
      if (!in.hasMore()) {
        return new FeedCursor(op, sent, BucketPage.END, START);
      }
      long bucket = in.varint();
      byte[] position = in.bytes();
      boolean holdsHere = bucket == Row.PERMANENT || in.varint() == log.view();
      return new FeedCursor(op, sent, bucket, holdsHere ? position : START);
    }

    private byte[] signatureOf(byte[] body) {
      byte[] signed =
          new ByteWriter().int64(secret).varint(group.group()).text(app).bytes(body).toArray();
      return Arrays.copyOf(Digests.sha256().digest(signed), SIGNATURE_BYTES);
    }
  }

  boolean isCopying() {
    return bucket != BucketPage.END;
  }
}
