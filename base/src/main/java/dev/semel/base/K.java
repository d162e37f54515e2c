package dev.semel.base;

import java.nio.file.*;

/** The knobs and timings of an experiment with the loops' pace. */
public final class K {
  public static int arm, turn = 2000, gap = 5000, slice, beat = 75;
  public static boolean acks, callsLast;
  static final String[] NAMES = {"queue", "commit", "sync", "turn", "seals"};
  static final int[][][] H = new int[16][5][1000];

  public static void add(int what, long nanos, int weight) {
    H[arm][what][(int) Math.max(0, Math.min(nanos / 50_000, 999))] += weight;
  }

  static {
    Thread t = new Thread(() -> {
      try {
        while (System.getenv("HOPS") != null) {
          Thread.sleep(3000);
          StringBuilder out = new StringBuilder();
          for (int a = 1; a < 16; a++) for (int w = 0; w < 5; w++) {
            long n = 0, c = 0; int p50 = -1, p99 = -1;
            for (int v : H[a][w]) n += v;
            for (int i = 0; i < 1000; i++) { c += H[a][w][i]; if (p50 < 0 && c >= n * .5) p50 = i; if (p99 < 0 && c >= n * .99) p99 = i; }
            if (n > 0) out.append(a + " " + NAMES[w] + " " + p50 * .05 + " " + p99 * .05 + "\n");
          }
          Files.writeString(Path.of(System.getenv("HOPS"), "" + ProcessHandle.current().pid()), out);
        }
      } catch (Exception e) { throw new IllegalStateException(e); }
    }); t.setDaemon(true); t.start();
  }
}
