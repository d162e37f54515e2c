package dev.semel.lab.faults;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.semel.backup.store.ObjectStore;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** An archive that each write takes a while to reach. */
record FaultyArchive(ObjectStore real, FaultInjector injector) implements ObjectStore {
  @Override
  public boolean putIfAbsent(String name, byte[] contents) throws IOException {
    LockSupport.parkNanos(MILLISECONDS.toNanos(injector.faults().archiveMillis));
    return real.putIfAbsent(name, contents);
  }

  @Override
  public byte @Nullable [] get(String name) throws IOException {
    return real.get(name);
  }

  @Override
  public boolean has(String name) throws IOException {
    return real.has(name);
  }

  @Override
  public List<String> list(String folder) throws IOException {
    return real.list(folder);
  }

  @Override
  public int requestsAtOnce() {
    return real.requestsAtOnce();
  }

  @Override
  public String origin(String name) throws IOException {
    return real.origin(name);
  }

  @Override
  public String lastingSign(String name) throws IOException {
    return real.lastingSign(name);
  }

  @Override
  public void makeLastingSign() throws IOException {
    real.makeLastingSign();
  }

  @Override
  public void delete(String name) throws IOException {
    real.delete(name);
  }

  @Override
  public void deleteAll(String folder, List<String> names) throws IOException {
    real.deleteAll(folder, names);
  }
}
