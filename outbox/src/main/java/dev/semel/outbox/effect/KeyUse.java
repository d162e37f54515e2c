package dev.semel.outbox.effect;

import dev.semel.base.ByteWriter;
import dev.semel.base.Digests;
import dev.semel.format.effect.EffectField;
import dev.semel.format.effect.EffectProgress;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.Intent;
import dev.semel.format.effect.Nonce;
import dev.semel.primary.port.Destination;
import dev.semel.primary.port.DestinationChannel;
import dev.semel.primary.request.GroupRequest.ClaimKey;
import dev.semel.primary.request.GroupRequest.ClaimKey.Purpose;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * Describes an effect to the groups that keep its chosen key. Its emission fixes where and since
 * when other uses of the key concern it, so no wait and no change of settings hides one.
 */
record KeyUse(DestinationState state, DestinationChannel channel, long sequence, EffectRow row) {
  /** One for each host that the destination has, or had at the emission. */
  List<ClaimKey> claims(Purpose purpose) {
    String emittedAt = row.fields().text(EffectField.KEY_ORIGIN);
    if (emittedAt.isEmpty()) { // An earlier release emitted it.
      emittedAt = state.record().calls().address().split(" ", 2)[0];
    }
    Stream<String> former = emittedAt.isEmpty() ? Stream.empty() : Stream.of(emittedAt);
    return Stream.concat(former, channel.destination().origins().stream())
        .distinct()
        .sorted()
        .map(origin -> claim(origin, purpose))
        .toList();
  }

  private ClaimKey claim(String origin, Purpose purpose) {
    Destination destination = channel.destination();
    Intent intent = row.intent();
    ByteBuffer key = hash(new ByteWriter().text(origin).text(intent.idempotencyKey()));
    ByteBuffer call =
        hash(new ByteWriter().text(channel.address()).text(intent.head()).bytes(intent.body()));
    long request = hash(new ByteWriter().text(intent.head()).bytes(intent.body())).getLong();
    // It is short, so that a copy of the log cannot confirm a guess at a strong secret.
    int account =
        hash(new ByteWriter().text(channel.address()).int64(destination.account().getAsLong()))
                .getInt()
            | 1;
    long markMillis = row.progress() instanceof EffectProgress.Marked mark ? mark.wallMillis() : 0;
    long sinceMillis = purpose == Purpose.REPEAT ? state.time().earliestMillis() : markMillis;
    return new ClaimKey(
        new UUID(key.getLong(), key.getLong()),
        call.getLong(),
        channel.effectId(sequence).toString(),
        destination.keyMemory().toSeconds() + ageSeconds(),
        new ClaimKey.Use(
            purpose, request, account, sinceMillis, destination.keyLifetime().toMillis()));
  }

  /** While clocks disagree it errs towards old, but one wrong clock does not make it too old. */
  private long ageSeconds() {
    long longest = ClaimKey.LONGEST_WAIT.toSeconds();
    long nowMillis = state.time().likelyMillis();
    long sharedEndMillis = row.fields().number(EffectField.SHARED_KEY_END);
    if (sharedEndMillis != 0 && sharedEndMillis <= nowMillis) {
      return longest + 1; // The release that noted this has not kept the row.
    }
    long emitted = Nonce.wallMillis(row.nonce()) / 1000;
    return Math.max(
        state.time().earliestMillis() / 1000 - emitted,
        Math.clamp(nowMillis / 1000 - emitted, 0, longest));
  }

  private static ByteBuffer hash(ByteWriter text) {
    return ByteBuffer.wrap(Digests.sha256().digest(text.toArray()));
  }
}
