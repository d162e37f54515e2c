package dev.semel.engine.log;

import dev.semel.engine.port.Answer;
import dev.semel.vsr.ByteReader;
import dev.semel.vsr.ByteWriter;

/**
 * An effect from its emission until its outcome has been handled, which deletes the row.
 *
 * @param nonce see {@link Nonce}
 * @param repeats how often an operator has had it sent again while it was unknown
 */
public record EffectRow(
    long origin, Subject subject, Intent intent, Progress progress, long nonce, int repeats) {
  public EffectRow(long origin, Subject subject, Intent intent, Progress progress) {
    this(origin, subject, intent, progress, Nonce.NONE, 0);
  }

  public EffectRow with(Progress next) {
    return new EffectRow(origin, subject, intent, next, nonce, repeats);
  }

  public EffectRow withNonce(long drawn) {
    return new EffectRow(origin, subject, intent, progress, drawn, repeats);
  }

  /** The row of an unknown effect that an operator wants sent once more. */
  public EffectRow repeated() {
    return new EffectRow(origin, subject, intent, Progress.PLAIN, nonce, repeats + 1);
  }

  /** The row that is kept of a refused effect with no handler. It holds neither body. */
  public EffectRow refused(int status) {
    byte[] none = new byte[0];
    Intent call = new Intent("", "", intent.path(), none);
    Progress refusal = new Progress.Answered(new Answer(false, status, none));
    return new EffectRow(origin, subject, call, refusal, nonce, repeats);
  }

  /** Whether this is such a row: closed, and kept only for an operator to see. */
  public boolean isKeptRefusal() {
    return !intent.hasHandler()
        && progress instanceof Progress.Answered(Answer answer)
        && !answer.succeeded();
  }

  byte[] encode() {
    ByteWriter out = new ByteWriter(128 + intent.body().length);
    intent.writeHead(out.varint(origin).bytes(subject.prefix()));
    Progress.write(progress, out.bytes(intent.body()));
    if (nonce != Nonce.NONE || repeats > 0) {
      out.int64(nonce).varint(repeats);
    }
    return out.toArray();
  }

  public static EffectRow decode(byte[] value) {
    ByteReader in = new ByteReader(value);
    long origin = in.varint();
    Subject subject = Subject.parse(in.bytes());
    Intent intent = Intent.readFrom(in, in);
    Progress progress = Progress.readFrom(in);
    return in.hasMore()
        ? new EffectRow(origin, subject, intent, progress, in.int64(), in.varint32())
        : new EffectRow(origin, subject, intent, progress);
  }
}
