package dev.semel.simulator.service;

import dev.semel.primary.port.SpoolFile;
import dev.semel.simulator.world.Rare;
import dev.semel.simulator.world.World;
import java.io.ByteArrayOutputStream;
import org.jspecify.annotations.Nullable;

/** A spool file on a disk that fails one write in four, and as many reads. */
final class FakeSpoolFile implements SpoolFile {
  private static final int USES_A_FAILURE = 4;

  private final World world;
  private final ByteArrayOutputStream held = new ByteArrayOutputStream();

  FakeSpoolFile(World world) {
    this.world = world;
  }

  @Override
  public boolean append(byte[] bytes) {
    if (fails()) {
      return false;
    }
    world.reached(Rare.ANSWER_SPOOLED);
    held.writeBytes(bytes);
    return true;
  }

  @Override
  public byte @Nullable [] take() {
    return fails() ? null : held.toByteArray();
  }

  @Override
  public void discard() {
    held.reset();
  }

  private boolean fails() {
    return world.prng().nextInt(USES_A_FAILURE) == 0;
  }
}
