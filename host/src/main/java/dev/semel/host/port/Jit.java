package dev.semel.host.port;

/** The JVM's compilers, as a host sees them. No call waits. */
public interface Jit {
  /** For code that is as fast at its first run as at any later one. */
  Jit NONE =
      new Jit() {
        @Override
        public long compilingNanos() {
          return 0;
        }

        @Override
        public boolean hasRehearsed() {
          return true;
        }
      };

  /** The time that the compilers have worked since the process began. */
  long compilingNanos();

  /** Whether the process has run a primary's code and a fault's on made-up work, or never will. */
  boolean hasRehearsed();
}
